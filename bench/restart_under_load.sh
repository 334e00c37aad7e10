#!/usr/bin/env bash
# Runs the shop workload through bench/run_cached.sh. 30 s before the end it kills a follower with SIGKILL and restarts
# it, and 15 s before the end the primary. Prints the JSON result on stdout, and progress and restart times on stderr.
# Usage: bench/restart_under_load.sh [DURATION_SECONDS (300)]
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/../scripts/common.sh"

readonly DURATION_SECONDS=${1:-300} RESTART_TIMEOUT_MS=30000
if [[ ! $DURATION_SECONDS =~ ^[1-9][0-9]*$ ]] || ((DURATION_SECONDS <= 30)); then
  exit_with_error "DURATION_SECONDS='$DURATION_SECONDS' is not an integer above 30"
fi

work_directory=$(mktemp -d -t fstore-restart.XXXXXX)
child_pids=()
stop_children() {
  local exit_code=$?
  kill "${child_pids[@]}" 2>/dev/null || true
  wait
  if ((exit_code == 0)); then rm -rf "$work_directory"; else echo "Logs: $work_directory" >&2; fi
}
trap stop_children EXIT

get_time_ms() { date +%s%3N; }

# request_info HOST:PORT: prints the raw INFO reply.
request_info() (
  exec 3<>"/dev/tcp/${1%:*}/${1##*:}" || exit
  printf '%s\r\n' '*1' "\$4" INFO '*1' "\$4" QUIT >&3
  timeout 1 cat <&3
)

# restart_node NAME ROLE: kills the node, restarts it with the same arguments and waits until it serves as ROLE.
restart_node() {
  local name=$1 role=$2 data_directory pid cpu_list arguments address kill_time_ms info=
  data_directory=$(echo "$work_directory"/fstore-run.*)
  pid=$(<"$data_directory/$name.pid")
  # The page store pins no thread, so it has the CPU affinity that every node inherited.
  cpu_list=$(taskset -cp "$(<"$data_directory/page-store.pid")")
  mapfile -d '' arguments <"/proc/$pid/cmdline"
  [[ ${arguments[*]} =~ --listen\ ([^ ]+) ]] || exit_with_error "the command line of $name has no --listen"
  address=${BASH_REMATCH[1]}

  kill_time_ms=$(get_time_ms)
  kill -KILL "$pid"
  while [[ -e /proc/$pid ]]; do sleep 0.01; done
  taskset -c "${cpu_list##* }" "${arguments[@]}" >>"$work_directory/$name.log" 2>&1 </dev/null &
  child_pids+=($!)
  until [[ $info == *$'\n'state:serving* && $info == *$'\n'role:$role* ]]; do
    if (($(get_time_ms) - kill_time_ms > RESTART_TIMEOUT_MS)); then
      echo "restart: $name is not serving as $role $RESTART_TIMEOUT_MS ms after SIGKILL" >&2
      return 1
    fi
    sleep 0.02
    info=$(request_info "$address" 2>/dev/null) || true
  done
  echo "restart: $name is serving as $role $(($(get_time_ms) - kill_time_ms)) ms after SIGKILL" >&2
}

# The progress lines are read from a regular file, so that a slow restart cannot block the load generator's stderr.
touch "$work_directory/progress"
TMPDIR=$work_directory bench/run_cached.sh --duration "${DURATION_SECONDS}s" --json 2>>"$work_directory/progress" &
run_pid=$!
child_pids+=("$run_pid")

exit_code=0
while IFS= read -r line; do
  echo "$line" >&2
  [[ $line =~ ^\ *([0-9]+)\ s\ +reads ]] || continue
  case $((DURATION_SECONDS - BASH_REMATCH[1])) in
    30) restart_node follower-0 follower || exit_code=1 ;;
    15) restart_node primary primary || exit_code=1 ;;
  esac
done < <(tail -n +1 -f -s 0.1 --pid "$run_pid" "$work_directory/progress")
wait "$run_pid"
((exit_code == 0))

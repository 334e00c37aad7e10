#!/usr/bin/env bash
# Builds, starts a local cluster sized to this machine, runs the shop workload on cached data and prints the result.
# Usage: bench/run_cached.sh [fstore bench options]
# Environment: FSTORE_FOLLOWERS, FSTORE_BASE_PORT (7400), FSTORE_LATENCY_PROFILE (s3), FSTORE_PIN (1), TMPDIR.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/../scripts/common.sh"

readonly FULL_FOLLOWER_COUNT=8 FULL_DATA_MIB=2048 CORES_PER_FOLLOWER=4
readonly FSTORE=build/release/bin/fstore

scripts/build.sh

# A follower and its share of the load generator need 4 cores. Each node caches all the data, which with its page
# overhead and recent versions takes twice the size of the rows; a quarter of the memory stays free.
core_count=$(nproc)
usable_mib=$(($(get_memory_mib) * 3 / 4))
follower_count=$((core_count / CORES_PER_FOLLOWER))
((follower_count <= FULL_FOLLOWER_COUNT)) || follower_count=$FULL_FOLLOWER_COUNT
while ((follower_count > 1 && (follower_count + 1) * 2 * FULL_DATA_MIB > usable_mib)); do ((follower_count--)); done
follower_count=${FSTORE_FOLLOWERS:-$((follower_count < 1 ? 1 : follower_count))}
[[ $follower_count =~ ^[1-9][0-9]*$ ]] || exit_with_error "FSTORE_FOLLOWERS='$follower_count' is not a positive integer"
cache_mib=$((usable_mib / (follower_count + 1)))
((cache_mib <= 2 * FULL_DATA_MIB)) || cache_mib=$((2 * FULL_DATA_MIB))
data_mib=$((cache_mib / 2))

bench_options=("$@")
[[ " $* " == *" --data-size"* ]] || bench_options+=(--data-size "${data_mib}MiB")
[[ " $* " == *" --duration"* ]] || bench_options+=(--duration 60s)

# With enough cores, each thread that serves or sends reads gets its own, and everything else shares the rest.
export FSTORE_CREATE_HISTORY=${FSTORE_CREATE_HISTORY:-0} # Bounds the store.
cluster_options=(--router-port 0)
generator_cpu=$((2 * follower_count))
shared_cpu=$((generator_cpu + (11 * follower_count + 7) / 8))
if ((core_count - shared_cpu >= 4)) && [[ ${FSTORE_PIN:-1} == 1 && $(taskset -cp $$) == *" 0-$((core_count - 1))" ]]; then
  cluster_options+=(--reader-cpus "0-$((generator_cpu - 1))")
  [[ " $* " == *" --reader-cpus"* ]] || bench_options+=(--reader-cpus "$generator_cpu-$((shared_cpu - 1))")
  [[ " $* " == *" --spin"* ]] || bench_options+=(--spin 1ms)
  taskset -cp "$shared_cpu-$((core_count - 1))" $$ >/dev/null
fi

data_directory=$(mktemp -d -t fstore-run.XXXXXX)
cluster_pid=
stop_cluster() {
  local exit_code=$?
  if [[ -n $cluster_pid ]] && kill "$cluster_pid" 2>/dev/null; then wait "$cluster_pid" || true; fi
  rm -rf "$data_directory/store"
  if ((exit_code == 0 || exit_code > 128)); then rm -rf "$data_directory"; else echo "Logs: $data_directory" >&2; fi
}
trap stop_cluster EXIT
trap 'exit 130' INT TERM

print_step "Starting a page store, a primary and $follower_count follower(s)"
exec {cluster_output}< <(exec "$FSTORE" cluster --data-dir "$data_directory" --followers "$follower_count" \
  --base-port "${FSTORE_BASE_PORT:-7400}" --latency-profile "${FSTORE_LATENCY_PROFILE:-s3}" \
  --memory-cache "${cache_mib}MiB" "${cluster_options[@]}")
cluster_pid=$!
read -r -u "$cluster_output" _ store primary followers || exit_with_error "the cluster did not start"
echo "$store $primary $followers" >&2

print_step "Running the shop workload"
"$FSTORE" bench --primary "${primary#*=}" --followers "${followers#*=}" "${bench_options[@]}"

if ((follower_count < FULL_FOLLOWER_COUNT || data_mib < FULL_DATA_MIB)); then
  echo "Scaled down for $core_count cores and $(get_memory_mib) MiB: $follower_count follower(s) at the same rate each," \
    "with $cache_mib MiB of cache per node. The full workload has $FULL_FOLLOWER_COUNT followers and needs 32 cores" \
    "and 48 GiB." >&2
fi

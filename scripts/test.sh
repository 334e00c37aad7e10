#!/usr/bin/env bash
# Installs missing packages, builds and runs every test. Reports all failed stages before exiting.
# Usage: scripts/test.sh [release|history|log-nodes|heavy|minio|upgrade|asan|tsan|lint|seaweedfs ...]    By default all but seaweedfs.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

(($# > 0)) || set -- release heavy upgrade history log-nodes minio asan tsan lint
for stage; do
  [[ $stage =~ ^(release|history|log-nodes|heavy|minio|upgrade|asan|tsan|lint|seaweedfs)$ ]] ||
    exit_with_error "unknown stage '$stage'; the stages are release, history, log-nodes, heavy, minio, upgrade, asan, tsan, lint and seaweedfs"
done

job_count=$(get_job_count)
# A fault scenario runs several servers and a load generator.
pytest_worker_count=$((job_count < 4 ? 2 : job_count * 3 / 4))
failed_steps=()
declare -A background_pids=()
concurrent_step=

run_step() {
  print_step "$1"
  "${@:2}" || failed_steps+=("$1")
}

# start_in_background STAGE COMMAND...: runs the command after the previous one, on CPU time that nothing else uses.
# Tests on real processes mostly wait, so the builds of later stages and the linters fit beside them.
start_in_background() {
  local previous_pid=${!:-}
  set -m # Gives the job a process group, which the exit trap ends.
  (
    chrt --idle --pid 0 "$BASHPID" || true
    [[ -z $previous_pid ]] || tail --pid="$previous_pid" --sleep-interval=0.2 --follow /dev/null
    "${@:2}"
  ) </dev/null >"build/$1.log" 2>&1 &
  set +m
  background_pids[$1]=$!
}

# wait_for_background STAGE: prints the command's output and returns its status.
wait_for_background() {
  local status=0
  wait "${background_pids[$1]}" || status=$?
  unset "background_pids[$1]"
  grep -vE '^\[[0-9]+/[0-9]+\] ' "build/$1.log" >&2 || true
  return "$status"
}

# start_concurrent_step NAME PYTEST_ARGUMENT...: runs tests of the release build beside the following steps, with a few
# workers. It suits a step that would otherwise leave most cores idle while it waits for its longest test.
start_concurrent_step() {
  finish_concurrent_step
  if ((job_count < 16)); then
    run_step "$1" run_pytest release "${@:2}"
    return
  fi
  concurrent_step=$1
  set -m
  pytest_worker_count=$((job_count / 8)) run_pytest release "${@:2}" </dev/null >build/concurrent.log 2>&1 &
  set +m
  background_pids[concurrent]=$!
}

finish_concurrent_step() {
  [[ -z $concurrent_step ]] || run_step "$concurrent_step" wait_for_background concurrent
  concurrent_step=
}

stop_background_jobs() {
  local pid
  for pid in "${background_pids[@]}"; do kill -- "-$pid" 2>/dev/null || true; done
}

# run_pytest PRESET ARGUMENT...
run_pytest() {
  # loadgroup assigns single tests. The default assigns consecutive ranges, so one worker would run a file's long tests in sequence.
  /usr/bin/python3 -m pytest --numprocesses "$pytest_worker_count" --dist loadgroup --fstore="build/$1/bin/fstore" \
    --durations=5 "${@:2}" | tee --append build/pytest.log
}

# run_ctest PRESET ARGUMENT...
run_ctest() { ctest --preset "$1" --parallel "$job_count" --timeout 600 --no-tests=error "${@:2}"; }

test_release_preset() {
  local simulation_pattern='^simulation\.SimulationTest\.Seeds'
  run_step "Unit tests (release)" run_ctest release --exclude-regex "$simulation_pattern"
  # Each of these keeps one core busy for minutes, in virtual time.
  set -m
  run_ctest release --tests-regex "$simulation_pattern" </dev/null >build/simulation.log 2>&1 &
  set +m
  background_pids[simulation]=$!
  ((job_count >= 16)) || run_step "Simulation (release)" wait_for_background simulation
  run_step "Tests on real processes (release)" run_pytest release tests -m 'not released and not heavy'
  ((job_count < 16)) || run_step "Simulation (release)" wait_for_background simulation
}

test_sanitizer_preset() {
  run_step "Unit tests ($1)" run_ctest "$1"
  # An instrumented cluster needs about two cores for its workload. With less, its nodes refuse reads as overloaded.
  pytest_worker_count=$((job_count < 4 ? 1 : job_count * 3 / 8)) \
    run_step "Tests on real processes ($1)" run_pytest "$1" -m sanitizer
}

install_packages build package test
[[ " $* " != *" lint "* ]] || install_packages lint
declare -A installed_stores=()
if [[ " $* " =~ \ (release|heavy|minio)\  ]] && install_conda_tool minio minio-server; then installed_stores[minio]=1; fi
if [[ " $* " == *" seaweedfs "* ]] && install_conda_tool weed seaweedfs=4.18; then installed_stores[seaweedfs]=1; fi

export ASAN_SYMBOLIZER_PATH=/usr/bin/llvm-symbolizer-19 UBSAN_OPTIONS=print_stacktrace=1
export TSAN_OPTIONS="halt_on_error=1 external_symbolizer_path=$ASAN_SYMBOLIZER_PATH"
# The user's own FSTORE_* variables would be options of every process under test.
unset "${!FSTORE_@}"
export FSTORE_JOBS=$job_count

trap stop_background_jobs EXIT
trap 'exit 130' INT TERM
mkdir -p build
: >build/pytest.log
if [[ " $* " == *" release "* ]]; then
  install_client_tools &
  build_preset release
  wait $!
fi
# Writing back a fresh build stalls the page stores' syncs for seconds.
sync
for stage; do
  [[ ! -v background_pids[$stage] ]] || exit_with_error "stage '$stage' is given twice"
  case $stage in
    asan | tsan) start_in_background "$stage" build_preset "$stage" ;;
    upgrade) start_in_background upgrade scripts/build_released.sh ;;
    lint) start_in_background lint scripts/lint.sh ;;
  esac
done

for stage; do
  case $stage in
    release) test_release_preset ;;
    history)
      build_preset release fstore
      run_step "Fault tests with a history" run_pytest release --history -m 'not released and not heavy'
      ;;
    log-nodes)
      build_preset release fstore
      run_step "Fault tests with log nodes" run_pytest release --log-nodes -m log_nodes
      ;;
    heavy)
      build_preset release fstore
      pytest_worker_count=$(((job_count + 3) / 4)) start_concurrent_step "Heavy tests with a history" --history -m heavy
      pytest_worker_count=$(((job_count + 3) / 4)) run_step "Heavy tests" run_pytest release tests -m 'heavy and not released'
      finish_concurrent_step
      ;;
    asan | tsan)
      finish_concurrent_step
      print_step "Waiting for the build ($stage)"
      if wait_for_background "$stage"; then test_sanitizer_preset "$stage"; else failed_steps+=("Build ($stage)"); fi
      ;;
    minio | seaweedfs)
      [[ -v installed_stores[$stage] ]] || continue
      build_preset release fstore
      # The store alone needs about a core per scenario.
      pytest_worker_count=$(((job_count + 2) / 3)) \
        run_step "Fault tests on $stage" run_pytest release --store="$stage" tests/faults -m 'not page_store and not heavy'
      pytest_worker_count=$(((job_count + 2) / 3)) run_step "Fault tests on $stage with log nodes" \
        run_pytest release --store="$stage" --log-nodes tests/faults/test_{failover,process_faults}.py -m 'log_nodes and not page_store'
      ;;
    upgrade)
      build_preset release fstore
      print_step "Waiting for the build of the last release"
      if wait_for_background upgrade; then
        start_concurrent_step "Tests with the last release" -m released
      else
        failed_steps+=("Build of the last release")
      fi
      ;;
    lint) run_step Linters wait_for_background lint ;;
  esac
done
finish_concurrent_step

print_step "Skipped tests"
grep -E '^SKIPPED|^XFAIL .*NOTRUN' build/pytest.log >&2 || echo none >&2
print_step "Failed tests"
grep -E '^(FAILED|ERROR|INTERNALERROR)' build/pytest.log >&2 || echo none >&2
((${#failed_steps[@]} == 0)) || exit_with_error "failed steps:$(printf '\n  %s' "${failed_steps[@]}")"
print_step "Passed: $*"

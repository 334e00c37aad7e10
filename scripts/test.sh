#!/usr/bin/env bash
# Installs missing packages, builds and runs every test. Reports all failed stages before exiting.
# Usage: scripts/test.sh [release|asan|tsan|minio|lint ...]    By default all stages.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

job_count=$(get_job_count)
# A fault scenario runs several servers and a load generator.
pytest_worker_count=$((job_count < 4 ? 2 : job_count / 2))
failed_steps=()

run_step() {
  print_step "$1"
  "${@:2}" || failed_steps+=("$1")
}

# run_pytest PRESET ARGUMENT...
run_pytest() {
  /usr/bin/python3 -m pytest --numprocesses "$pytest_worker_count" --fstore="build/$1/bin/fstore" "${@:2}"
}

# test_preset PRESET PYTEST_ARGUMENT...
test_preset() {
  build_preset "$1"
  run_step "Unit tests ($1)" ctest --preset "$1" --parallel "$job_count" --timeout 600 --no-tests=error
  run_step "Integration and fault tests ($1)" run_pytest "$@"
}

install_packages build package test
export ASAN_SYMBOLIZER_PATH=/usr/bin/llvm-symbolizer-19 UBSAN_OPTIONS=print_stacktrace=1
export TSAN_OPTIONS="halt_on_error=1 external_symbolizer_path=$ASAN_SYMBOLIZER_PATH"

(($# > 0)) || set -- release asan tsan minio lint
for stage; do
  case $stage in
    release) test_preset release tests ;;
    asan | tsan) test_preset "$stage" -m sanitizer ;;
    minio)
      install_conda_tool minio minio-server || continue
      build_preset release fstore
      # MinIO alone needs about a core per scenario.
      pytest_worker_count=$(((job_count + 3) / 4)) \
        run_step "Fault tests on MinIO" run_pytest release --store=minio tests/faults
      ;;
    lint) run_step Linters scripts/lint.sh ;;
    *) exit_with_error "unknown stage '$stage'; the stages are release, asan, tsan, minio and lint" ;;
  esac
done

((${#failed_steps[@]} == 0)) || exit_with_error "failed steps:$(printf '\n  %s' "${failed_steps[@]}")"
print_step "Passed: $*"

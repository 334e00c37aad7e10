#!/usr/bin/env bash
# Runs the formatters in check mode and every linter. Reports all failures before exiting.
# Usage: scripts/lint.sh [FILE.cc ...]    With arguments, clang-tidy checks only those files.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

# list_files PATTERN: prints the matching files of the project, largest first.
list_files() {
  find . \( -name build -o -name node_modules -o -name venv -o -path ./data -o -name '.?*' \) -prune -o \
    -type f -name "$1" -printf '%s %P\n' | sort -rn | cut -d ' ' -f 2-
}

# run_clang_tidy FILE...: checks the files that the build compiles, and through them the headers. It has its own build
# directory, so that it can run during a build.
run_clang_tidy() {
  configure_preset release -B build/lint -DFSTORE_PROFILE=ignore &&
    scripts/run_clang_tidy.py --build-directory build/lint --jobs "$(get_job_count)" "$@"
}

# The thread-safety analysis does not see the standard mutexes.
check_mutexes() {
  if grep -rnE 'std::(\w+_)?mutex\b' src tools | grep -v '^src/runtime/base/mutex\.h:'; then
    echo "use Mutex from runtime/base/mutex.h, and annotate the members that it guards" >&2
    return 1
  fi
}

failed_linters=()
run_linter() {
  print_step "$1"
  "${@:2}" || failed_linters+=("$1")
}

install_packages build test lint
mapfile -t sources < <(list_files '*.cc')
mapfile -t headers < <(list_files '*.h')
mapfile -t shell_scripts < <(list_files '*.sh')
mapfile -t python_files < <(list_files '*.py' | grep -vE '/test_[^/]*$')

run_linter layout scripts/check_layout.py
run_linter mutexes check_mutexes
run_linter clang-format clang-format-19 --dry-run --Werror "${sources[@]}" "${headers[@]}"
run_linter shellcheck shellcheck --external-sources "${shell_scripts[@]}" .ci/run packaging/debian/p*
if install_conda_tool ruff 'ruff=0.16'; then
  run_linter 'ruff check' ruff check
  run_linter 'ruff format' ruff format --check
fi
run_linter mypy /usr/bin/python3 -m mypy "${python_files[@]}"
(($# == 0)) || sources=("$@")
run_linter clang-tidy run_clang_tidy "${sources[@]}"

((${#failed_linters[@]} == 0)) || exit_with_error "failed: ${failed_linters[*]}"

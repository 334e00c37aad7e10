#!/usr/bin/env bash
# Installs missing packages and builds build/release/bin/fstore.
# Usage: scripts/build.sh [--all]    With --all, also the tests and experiments.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

if [[ $* == --all ]]; then
  install_packages build test
  build_preset release
  exit
fi
(($# == 0)) || exit_with_error "unknown arguments '$*'; the only option is --all"

install_packages build
# The tests need further packages, so they stay configured only where they already are.
builds_tests=OFF
if grep -qsx 'FSTORE_BUILD_TESTS:BOOL=ON' build/release/CMakeCache.txt; then builds_tests=ON; fi
build_preset release fstore "-DFSTORE_BUILD_TESTS:BOOL=$builds_tests"

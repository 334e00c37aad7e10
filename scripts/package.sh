#!/usr/bin/env bash
# Installs missing packages and builds the Debian package build/release/fstore_VERSION_ARCHITECTURE.deb.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_packages build package
scripts/build.sh
print_step "Building the Debian package"
cpack --config build/release/CPackConfig.cmake -B build/release >&2

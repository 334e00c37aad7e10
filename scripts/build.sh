#!/usr/bin/env bash
# Installs missing packages and builds build/release/bin/fstore.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_packages build
build_preset release fstore

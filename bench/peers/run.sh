#!/usr/bin/env bash
# Installs the peers, builds fstore, and measures them side by side. See docs/benchmarking.md, or pass --help.
# Relative paths in the arguments start at the repository root.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/../../scripts/common.sh"

# install_peer NAME PACKAGE: installs into .tools/peer-NAME, whichever other version is on PATH.
install_peer() { [[ -L .tools/bin/peer-$1 ]] || install_conda_tool "peer-$1" "$2"; }

# RocksDB is not a dependency of the CMake build, so this program is linked manually with the build's libraries.
build_rocksdb_peer() {
  local prefix=$PWD/.tools/peer-rocksdb output=build/release/bin/rocksdb_peer source=bench/peers/rocksdb_peer.cc
  local libraries=(build/release/{src/admin/cli/libfstore_cli.a,tools/load_generator/libfstore_load_generator.a,src/runtime/base/libfstore_base.a})
  [[ -e $output && -z $(find "$source" "${libraries[@]}" -newer "$output") ]] && return 0
  print_step "Building $output"
  # shellcheck disable=SC2046  # pkg-config prints several words.
  clang++-19 -std=c++20 -O2 -DNDEBUG -fuse-ld=lld-19 -Isrc -I. -idirafter "$prefix/include" "$source" -o "$output" \
    "${libraries[@]}" $(pkg-config --cflags --libs absl_strings jemalloc libxxhash spdlog) \
    "$prefix/lib/librocksdb.so" -Wl,-rpath,"$prefix/lib"
}

install_packages build test
build_preset release fstore
build_preset release io_uring_null_server
install_peer valkey 'valkey-server=9.1' || true
install_peer postgresql 'postgresql=18' || true
if install_peer rocksdb 'rocksdb=11.8'; then build_rocksdb_peer; fi

exec /usr/bin/python3 -m bench.peers "$@"

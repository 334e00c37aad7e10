#!/usr/bin/env bash
# Builds the first and the last release, and the last one that writes the formats 1 to 3, from the repository's history into
# build/released/VERSION, for the upgrade tests. It also builds experiments/adoption_designs, which replaces private functions of version 0.1.0.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

declare -A commits=([0.1.0]=0a95955 [0.4.0]=b3c4af9 [0.5.0]=d15ec16)

# extract_source VERSION
extract_source() {
  local commit=${commits[$1]}
  local directory=build/released/$commit
  [[ ! -d $directory ]] || return 0
  if [[ ! -e .git ]] || ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
    local message="commit $commit not found; it needs a Git checkout with the full history"
    [[ ${CI:-} != true ]] || exit_with_error "$message"
    echo "warning: $message. Skipping the tests that need it." >&2
    exit 0
  fi
  mkdir -p "$directory.partial"
  git archive "$commit" | tar -x -C "$directory.partial"
  mv "$directory.partial" "$directory"
}

# build_version VERSION TARGET...
build_version() (
  cd "build/released/${commits[$1]}"
  export CCACHE_BASEDIR=$PWD
  print_step "Building version $1"
  configure_preset release "-DCMAKE_CXX_FLAGS_RELEASE=-O2 -DNDEBUG"
  cmake --build --preset release --parallel "$(get_job_count)" --target "${@:2}" >&2
  ln -sfn "${commits[$1]}/build/release/bin" "../$1"
)

for version in "${!commits[@]}"; do extract_source "$version"; done
install_packages build test
build_version 0.5.0 fstore
build_version 0.4.0 fstore
rm -r "build/released/${commits[0.1.0]}/experiments/adoption_designs"
cp -a experiments/adoption_designs "build/released/${commits[0.1.0]}/experiments/"
build_version 0.1.0 fstore fstore-{locked-walk,invalidate-all,retry-walk,retry-diff}

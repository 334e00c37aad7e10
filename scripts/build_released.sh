#!/usr/bin/env bash
# Builds the last release from the repository's history into build/released/bin, for the upgrade tests. It also builds
# experiments/adoption_designs there, which replaces private functions of that release.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

released_commit=0a95955 # Version 0.1.0.
source_directory=build/released/$released_commit

if [[ ! -d $source_directory ]]; then
  if [[ ! -e .git ]] || ! git cat-file -e "$released_commit^{commit}" 2>/dev/null; then
    message="commit $released_commit not found; it needs a Git checkout with the full history"
    [[ ${CI:-} != true ]] || exit_with_error "$message"
    echo "warning: $message. Skipping the tests that need it." >&2
    exit 0
  fi
  rm -rf build/released
  mkdir -p "$source_directory.partial"
  git archive "$released_commit" | tar -x -C "$source_directory.partial"
  mv "$source_directory.partial" "$source_directory"
fi

install_packages build test
rm -r "$source_directory/experiments/adoption_designs"
cp -a experiments/adoption_designs "$source_directory/experiments/"
(
  cd "$source_directory"
  export CCACHE_BASEDIR=$PWD
  print_step "Building commit $released_commit"
  configure_preset release
  cmake --build --preset release --parallel "$(get_job_count)" \
    --target fstore fstore-{locked-walk,invalidate-all,retry-walk,retry-diff} >&2
)
ln -sfn "$released_commit/build/release/bin" build/released/bin

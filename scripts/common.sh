# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.

set -euo pipefail
# The comment at the top of each script is its help.
if [[ ${1:-} =~ ^(-h|--help)$ ]]; then
  sed -n '/^# shellcheck/q; s/^# //p' "$0"
  exit
fi
cd "$(dirname "${BASH_SOURCE[0]}")/.."

export PATH="$PATH:$PWD/.tools/bin"
# Checkouts in different directories share compiler cache entries.
export CCACHE_BASEDIR="$PWD" CCACHE_NOHASHDIR=true

print_step() { printf '\n==> [%d:%02d] %s\n' $((SECONDS / 60)) $((SECONDS % 60)) "$*" >&2; }

exit_with_error() {
  echo "error: $*" >&2
  exit 1
}

# Prints the physical memory, or the container's limit if that is lower.
get_memory_mib() {
  local physical_mib limit
  physical_mib=$(awk '$1 == "MemTotal:" { print int($2 / 1024) }' /proc/meminfo)
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit >> 20 < physical_mib)); then echo $((limit >> 20)); else echo "$physical_mib"; fi
}

# Prints FSTORE_JOBS, or one job per core with at least 1 GiB of memory each.
get_job_count() {
  local core_count memory_gib
  core_count=$(nproc)
  memory_gib=$((($(get_memory_mib) + 1023) / 1024))
  echo "${FSTORE_JOBS:-$((core_count < memory_gib ? core_count : memory_gib))}"
}

# install_packages GROUP...: installs the missing Debian packages of these groups of scripts/packages.txt.
install_packages() {
  local group names package packages missing=() apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
  while read -r group names; do
    [[ -n $group && " $* " == *" $group "* ]] || continue
    read -ra packages <<<"$names"
    for package in "${packages[@]}"; do
      [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
    done
  done <scripts/packages.txt
  ((${#missing[@]} > 0)) || return 0

  if ! command -v apt-get >/dev/null; then
    echo "warning: apt-get not found; continuing with the installed equivalents of: ${missing[*]}" >&2
    return 0
  fi
  if ((EUID != 0)); then
    command -v sudo >/dev/null || exit_with_error "sudo not found; as root, run: apt-get install ${missing[*]}"
    apt_get=(sudo "${apt_get[@]}")
  fi
  print_step "Installing ${missing[*]}"
  "${apt_get[@]}" update >&2 || echo "warning: apt-get update failed; using the existing package lists" >&2
  "${apt_get[@]}" -o DPkg::Lock::Timeout=300 install -y --no-install-recommends "${missing[@]}" >&2
}

# install_conda_tool PROGRAM PACKAGE...: puts PROGRAM, which Debian 12 lacks, on PATH, from conda-forge's packages.
# Without a conda client it returns 1, so that the caller skips a step; in CI, where nothing may be skipped, it exits.
install_conda_tool() {
  local program=$1 client
  command -v "$program" >/dev/null && return 0
  for client in micromamba mamba conda; do
    command -v "$client" >/dev/null || continue
    print_step "Installing ${*:2} into .tools/"
    rm -rf ".tools/$program"
    "$client" create --quiet --yes --prefix "$PWD/.tools/$program" --override-channels --channel conda-forge \
      "${@:2}" >&2 || exit_with_error "$client could not install ${*:2}"
    mkdir -p .tools/bin
    ln -sf "../$program/bin/$program" .tools/bin/
    return 0
  done
  local message="$program not found; put it, micromamba or conda on PATH"
  [[ ${CI:-} != true ]] || exit_with_error "$message"
  echo "warning: $message. Skipping the steps that need it." >&2
  return 1
}

# unpack_debian_tool PACKAGE PATH: puts one program on PATH from a package whose installation would start a server.
unpack_debian_tool() {
  local package=$1 path=$2 program=${2##*/}
  command -v "$program" >/dev/null && return 0
  print_step "Unpacking $program into .tools/"
  mkdir -p .tools/bin
  if (cd .tools && apt-get -q download "$package" >&2 &&
    dpkg-deb --fsys-tarfile "$package"_*.deb | tar -x -C bin --strip-components 3 ".$path"); then
    rm ".tools/$package"_*.deb
    return 0
  fi
  [[ ${CI:-} != true ]] || exit_with_error "$program could not be unpacked"
  echo "warning: $program not found. Skipping the tests that need it." >&2
}

# Installs what only the tests on real processes of the stage `release` run.
install_client_tools() {
  install_packages clients
  # Some Node.js packages include npm and conflict with Debian's.
  command -v npm >/dev/null || install_packages node
  unpack_debian_tool prometheus /usr/bin/promtool
  unpack_debian_tool prometheus /usr/bin/prometheus
  install_conda_tool helm kubernetes-helm=4.2 || true
  unpack_debian_tool haproxy /usr/sbin/haproxy
  install_conda_tool valkey-server valkey-server=9.1 || true
  # Debian's Django has no Redis backend. The tests find this environment's Python beside django-admin.
  install_conda_tool django-admin python=3.12 django=6.0.3 flask-caching=2.3.1 flask-session=0.8.0 redis-py=7.4.0 || true
}

# configure_preset PRESET [CMAKE_ARGUMENT...]
configure_preset() { cmake --preset "$@" --log-level=WARNING >/dev/null; }

# build_preset PRESET [TARGET [CMAKE_ARGUMENT...]]: builds into build/PRESET.
build_preset() {
  print_step "Building ${2:-all targets} ($1)"
  configure_preset "$1" "${@:3}"
  cmake --build --preset "$1" --parallel "$(get_job_count)" --target "${2:-all}" >&2
}

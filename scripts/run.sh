#!/usr/bin/env bash
# Builds, runs the shop workload on a local cluster sized to this machine, and prints the result.
# Usage: scripts/run.sh [--ssd [options of bench/run.py ssd]]    The data is 12 times the follower's memory.
#        scripts/run.sh --cached [options of fstore bench]           Every follower has the data in memory.
# Options of fstore bench, or FSTORE_FOLLOWERS, imply --cached.
# Environment: FSTORE_BASE_PORT (7400), FSTORE_LATENCY_PROFILE (s3), FSTORE_LOG_NODES (3), TMPDIR,
#              FSTORE_FOLLOWERS, FSTORE_PIN (1).
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

readonly FULL_CORE_COUNT=8 FULL_READ_RATE=40000 FULL_WRITE_RATE=10000 DATA_TO_MEMORY_RATIO=12
readonly MIN_DATA_MIB=1536 SMALL_DATA_MIB=3072 FULL_DATA_MIB=6144
# The store, the follower's disk cache and the null server's file, per MiB of rows; and the retained garbage.
readonly DISK_MIB_PER_DATA_MIB=4 GARBAGE_MIB=3072
readonly MAX_FOLLOWER_COUNT=8 CORES_PER_FOLLOWER=4 FULL_CACHED_DATA_MIB=2048

scripts/build.sh
install_packages run

core_count=$(nproc)
# Without a history, the size of the store is bounded.
options=(--rounds 1 --no-history --base-port "${FSTORE_BASE_PORT:-7400}" --latency-profile "${FSTORE_LATENCY_PROFILE:-s3}")
options+=(--log-nodes "${FSTORE_LOG_NODES:-3}")

# Each node caches all the data, which takes twice the size of the rows. A quarter of the memory stays free.
run_cached_workload() {
  local usable_mib=$(($(get_memory_mib) * 3 / 4)) follower_count=$((core_count / CORES_PER_FOLLOWER)) data_mib word
  ((follower_count <= MAX_FOLLOWER_COUNT)) || follower_count=$MAX_FOLLOWER_COUNT
  while ((follower_count > 1 && (follower_count + 1) * 2 * FULL_CACHED_DATA_MIB > usable_mib)); do ((follower_count--)); done
  follower_count=${FSTORE_FOLLOWERS:-$((follower_count < 1 ? 1 : follower_count))}
  [[ $follower_count =~ ^[1-9][0-9]*$ ]] || exit_with_error "FSTORE_FOLLOWERS='$follower_count' is not a positive integer"
  data_mib=$((usable_mib / (follower_count + 1) / 2))
  ((data_mib <= FULL_CACHED_DATA_MIB)) || data_mib=$FULL_CACHED_DATA_MIB
  [[ ${FSTORE_PIN:-1} == 1 ]] && ((core_count >= FULL_CORE_COUNT)) || options+=(--no-pinned)
  for word in "$@"; do
    if [[ $word == --* ]]; then options+=(--bench-option "${word#--}"); else options[-1]+="=$word"; fi
  done
  print_step "Running the shop workload from memory on $follower_count follower(s); the full workload has $MAX_FOLLOWER_COUNT"
  unset FSTORE_FOLLOWERS # fstore bench would read it as --followers.
  exec bench/run.py cached --systems fstore --seconds 60 --followers "$follower_count" --data-mib "$data_mib" "${options[@]}"
}

if [[ ${1:-} == --ssd ]]; then
  shift
elif (($# > 0)) || [[ -n ${FSTORE_FOLLOWERS:-} ]]; then
  [[ ${1:-} != --cached ]] || shift
  run_cached_workload "$@"
fi

# Unlike /tmp, /var/tmp is rarely a tmpfs.
directory=${TMPDIR:-/var/tmp}
free_disk_mib=$(df --output=avail --block-size=1M "$directory" | tail -n 1)
data_mib=$((core_count < FULL_CORE_COUNT ? SMALL_DATA_MIB : FULL_DATA_MIB))
# The follower gets at most an eighth of the memory.
for limit_mib in $(((free_disk_mib - GARBAGE_MIB) / DISK_MIB_PER_DATA_MIB)) $((DATA_TO_MEMORY_RATIO * $(get_memory_mib) / 8)); do
  ((data_mib <= limit_mib)) || data_mib=$limit_mib
done
((data_mib >= MIN_DATA_MIB)) || [[ " $* " == *" --data-mib"* ]] ||
  exit_with_error "the SSD workload needs $((MIN_DATA_MIB * DISK_MIB_PER_DATA_MIB + GARBAGE_MIB)) MiB in $directory," \
    "which has $((free_disk_mib)), and 1 GiB of memory; set TMPDIR, or pass --cached"

options+=(--phases shop saturated --data-mib "$data_mib" --directory "$directory")
if ((core_count < FULL_CORE_COUNT)); then
  # The follower has at most half of the cores, and shares the machine with the primary, the store and the generator.
  read_rate=$((FULL_READ_RATE * core_count / FULL_CORE_COUNT / 2))
  write_rate=$((FULL_WRITE_RATE * core_count / FULL_CORE_COUNT / 2))
  options+=(--bench-option "read-rate=$read_rate" "write-rate=$write_rate")
  echo "Scaled down for $core_count cores: $read_rate reads/s and $write_rate writes/s. The full workload has" \
    "$FULL_READ_RATE and $FULL_WRITE_RATE, and needs $FULL_CORE_COUNT cores." >&2
fi

[[ " $* " == *" --data-mib"* ]] ||
  echo "$data_mib MiB of rows take up to $((data_mib * DISK_MIB_PER_DATA_MIB + GARBAGE_MIB)) MiB in $directory, which has" \
    "$((free_disk_mib)) MiB free. They are deleted afterwards." >&2
print_step "Running the SSD workload on one follower, and on a null server that shows the device's limit"
exec bench/run.py ssd "${options[@]}" "$@"

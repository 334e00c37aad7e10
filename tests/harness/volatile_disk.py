"""Makes SIGKILL a power loss for log nodes, with a library for LD_PRELOAD that keeps unsynced writes in memory."""

import subprocess
from pathlib import Path
from typing import NamedTuple

from harness.cluster import Cluster
from harness.requirements import require_program

# A sync covers only the writes of its own thread. It writes their blocks in reverse order, so a kill tears a frame.
# Asynchronous operations count as one further thread. Each is completed by a read with the same result.
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { kBlockBytes = 4096, kPartCount = 4, kPartDelayUs = 1000 };
struct Write { struct Write* previous; int descriptor; off_t offset; size_t size; char* bytes; };
static __thread struct Write* last_write;
static int is_log_file(int descriptor) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strcmp(basename(path), "fstore-log") == 0;
}
ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (!is_log_file(descriptor)) return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  struct Write* entry = malloc(sizeof *entry);
  *entry = (struct Write){last_write, descriptor, offset, size, memcpy(aligned_alloc(kBlockBytes, size), bytes, size)};
  last_write = entry;
  return size;
}
ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) __attribute__((alias("pwrite")));
int fdatasync(int descriptor) {
  if (access(getenv("SKIP_SYNC_PATH"), F_OK) == 0) return 0;
  while (access(getenv("HOLD_SYNC_PATH"), F_OK) == 0) usleep(kPartDelayUs);
  for (struct Write* entry; (entry = last_write) != NULL; free(entry->bytes), free(entry)) {
    last_write = entry->previous;
    const size_t part_bytes = (entry->size / kBlockBytes / kPartCount + 1) * kBlockBytes;
    for (size_t end = entry->size, start; end > 0; end = start) {
      start = end > part_bytes ? end - part_bytes : 0;
      usleep(kPartDelayUs);
      const off_t offset = entry->offset + start;
      if (syscall(SYS_pwrite64, entry->descriptor, entry->bytes + start, end - start, offset) < 0) abort();
    }
  }
  return 0;
}
struct Submission { aio_context_t context; struct iocb control; };
static struct Write* _Atomic last_asynchronous_write;
static void* run_submission(void* argument) {
  struct Submission* submission = argument;
  struct iocb* control = &submission->control;
  last_write = last_asynchronous_write;
  if (control->aio_lio_opcode == IOCB_CMD_FDSYNC) fdatasync(control->aio_fildes);
  else pwrite(control->aio_fildes, (void*)control->aio_buf, control->aio_nbytes, control->aio_offset);
  last_asynchronous_write = last_write;
  control->aio_lio_opcode = IOCB_CMD_PREAD;
  control->aio_rw_flags = 0;
  if (syscall(SYS_io_submit, submission->context, 1, &control) != 1) abort();
  free(submission);
  return NULL;
}
int io_submit(aio_context_t context, long count, struct iocb** controls) {
  struct Submission* submission = malloc(sizeof *submission);
  *submission = (struct Submission){context, *controls[0]};
  pthread_t thread;
  if (pthread_create(&thread, NULL, run_submission, submission) != 0) abort();
  pthread_detach(thread);
  return 1;
}
"""


class SyncControls(NamedTuple):
    skip_path: Path  # While it exists, a sync returns at once and has no effect.
    hold_path: Path  # While it exists, a sync waits.


def preload_volatile_disk(cluster: Cluster) -> SyncControls:
    """Applies to the log nodes that start afterwards."""
    require_program("cc")
    library_path = cluster.directory / "volatile-disk.so"
    arguments = ["cc", "-shared", "-fPIC", "-pthread", "-xc", "-", "-o", str(library_path)]
    subprocess.run(arguments, input=LIBRARY_SOURCE, text=True, check=True)
    controls = SyncControls(cluster.directory / "skip-sync", cluster.directory / "hold-sync")
    cluster.log_node_environment = {
        "LD_PRELOAD": str(library_path),
        "SKIP_SYNC_PATH": str(controls.skip_path),
        "HOLD_SYNC_PATH": str(controls.hold_path),
    }
    return controls

"""The C source of a library for LD_PRELOAD that gives each process its own boot id."""

REBOOT_LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
void* fopen64(const char* path, const char* mode) {
  void* (*open_file)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  return open_file(strstr(path, "random/boot_id") ? "/proc/sys/kernel/random/uuid" : path, mode);
}
"""

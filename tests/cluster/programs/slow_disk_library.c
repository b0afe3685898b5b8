// An LD_PRELOAD library that limits spill files to $SPILL_READ_RATE and $SPILL_WRITE_RATE MB/s.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// Limits all threads together to the rate, in MB/s, in the environment variable `rate_variable`.
static void ThrottleSpillFile(int descriptor, size_t size, const char* rate_variable) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  char link[64];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  const char* rate = getenv(rate_variable);
  if (!rate || readlink(link, path, sizeof(path) - 1) <= 0 || !strstr(path, "/spill/")) return;
  pthread_mutex_lock(&mutex);
  usleep(size / atof(rate));
  pthread_mutex_unlock(&mutex);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  ssize_t (*next)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  ThrottleSpillFile(descriptor, size, "SPILL_READ_RATE");
  return next(descriptor, buffer, size, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  ssize_t (*next)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  ThrottleSpillFile(descriptor, size, "SPILL_WRITE_RATE");
  return next(descriptor, data, size, offset);
}

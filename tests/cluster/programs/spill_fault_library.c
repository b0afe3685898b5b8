// An LD_PRELOAD library that injects disk faults into the files of a node's spill directory, or
// into those whose path contains $SPILL_FAULT_PATH. The first letter in the file $SPILL_FAULT_FILE
// selects the fault: "hang", "read error", "write error" or "full".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char ReadFault(void) {
  char fault = 0;
  const int descriptor = open(secure_getenv("SPILL_FAULT_FILE"), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  if (read(descriptor, &fault, 1) != 1) fault = 0;
  close(descriptor);
  return fault;
}

static bool IsSpillFile(int descriptor) {
  char link[64];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  const char* selected_path = secure_getenv("SPILL_FAULT_PATH");
  return readlink(link, path, sizeof(path) - 1) > 0 &&
         strstr(path, selected_path != NULL ? selected_path : "/spill/") != NULL;
}

// Blocks while the disk hangs. Returns true, with errno set to `error`, if `fault` is selected.
static bool InjectFault(int descriptor, char fault, int error) {
  if (!IsSpillFile(descriptor)) return false;
  while (ReadFault() == 'h') usleep(50000);
  if (ReadFault() != fault) return false;
  errno = error;
  return true;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  ssize_t (*next)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  return InjectFault(descriptor, 'r', EIO) ? -1 : next(descriptor, buffer, size, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  ssize_t (*next)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  if (InjectFault(descriptor, 'w', EROFS) || InjectFault(descriptor, 'f', ENOSPC)) return -1;
  return next(descriptor, data, size, offset);
}

// An LD_PRELOAD library that makes a small filesystem behave as a quota on a large one, for kernels
// without quota support. With REPORT_QUOTA=1, quotactl_fd reports that quota, as from Linux 5.14.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/quota.h>
#include <sys/statvfs.h>

#define QUOTACTL_FD_CALL 443

static int ReadRealCounters(int descriptor, struct statvfs* counters) {
  int (*next)(int, struct statvfs*) = dlsym(RTLD_NEXT, "fstatvfs");
  return next(descriptor, counters);
}

int fstatvfs(int descriptor, struct statvfs* counters) {
  const int result = ReadRealCounters(descriptor, counters);
  counters->f_blocks = counters->f_bfree = counters->f_bavail = 1 << 24;
  return result;
}

long syscall(long number, ...) {
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; ++index) arguments[index] = va_arg(list, long);
  va_end(list);

  struct statvfs counters;
  if (number == QUOTACTL_FD_CALL && *secure_getenv("REPORT_QUOTA") == '1' &&
      ReadRealCounters((int)arguments[0], &counters) == 0) {
    *(struct dqblk*)arguments[3] =
        (struct dqblk){.dqb_bhardlimit = counters.f_blocks * counters.f_frsize / QIF_DQBLKSIZE,
                       .dqb_curspace = (counters.f_blocks - counters.f_bavail) * counters.f_frsize};
    return 0;
  }
  long (*next)(long, ...) = dlsym(RTLD_NEXT, "syscall");
  return next(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
              arguments[5]);
}

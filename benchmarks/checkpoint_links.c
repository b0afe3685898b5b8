// An LD_PRELOAD library that makes a checkpoint's directory behave like a network filesystem
// without a write cache: each write to a pack first sends its bytes over the host's link to
// $CHECKPOINT_SINK_ADDRESS:$CHECKPOINT_SINK_PORT, and waits for one byte in reply.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <limits.h>
#include <linux/magic.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool IsPackFile(int descriptor) {
  char link[64];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "rostrum-pack-") != NULL;
}

static int ConnectToSink(void) {
  const struct sockaddr_in address = {
      .sin_family = AF_INET,
      .sin_port = htons(strtol(secure_getenv("CHECKPOINT_SINK_PORT"), NULL, 10)),
      .sin_addr = {inet_addr(secure_getenv("CHECKPOINT_SINK_ADDRESS"))}};
  const int connection = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  if (connect(connection, (const struct sockaddr*)&address, sizeof(address)) != 0) abort();
  return connection;
}

int statfs(const char* path, struct statfs* filesystem) {
  const int result = (int)syscall(SYS_statfs, path, filesystem);
  if (result == 0 && strstr(path, "/checkpoint") != NULL) filesystem->f_type = NFS_SUPER_MAGIC;
  return result;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (IsPackFile(descriptor)) {
    static _Thread_local int connection = -1;
    if (connection < 0) connection = ConnectToSink();
    const uint64_t header = size;
    char reply = 0;
    if (write(connection, &header, sizeof(header)) != sizeof(header) ||
        write(connection, data, size) != (ssize_t)size || read(connection, &reply, 1) != 1) {
      abort();
    }
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

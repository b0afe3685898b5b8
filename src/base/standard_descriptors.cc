#include "base/standard_descriptors.h"

#include <fcntl.h>
#include <unistd.h>

#include <initializer_list>

namespace rostrum {

void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    // Unlike dup2, open cannot replace a descriptor that another thread has opened meanwhile.
    const int access_mode = descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY;
    const int placeholder = open("/dev/null", access_mode | O_CLOEXEC);
    if (placeholder > STDERR_FILENO) close(placeholder);
  }
}

}  // namespace rostrum

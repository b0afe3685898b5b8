#include "net/descriptor_budget.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "base/ids.h"
#include "base/shortage.h"
#include "net/socket.h"

namespace rostrum {
namespace {

constexpr rlim_t kMinDescriptorLimit = 128;
constexpr rlim_t kMaxInitialTableSize = 16384;  // 128 KiB of kernel memory.

// Both are written only before the first thread starts.
rlim_t descriptor_limit = 0;
std::array<int, ToInteger(DescriptorUse::kClientSession) + 1> min_numbers{};

FileDescriptor Duplicate(int descriptor, int min_number) {
  return FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, min_number));
}

}  // namespace

Status InitializeDescriptorBudget() {
  RaiseDescriptorLimit();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  descriptor_limit = limit.rlim_cur;
  if (descriptor_limit < kMinDescriptorLimit) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the limit on open files (`ulimit -Hn`) is {}; a node needs at least {}",
                     descriptor_limit, kMinDescriptorLimit);
  }
  const int table_size = static_cast<int>(std::min(descriptor_limit, kMaxInitialTableSize));
  Duplicate(STDERR_FILENO, table_size - 1);
  const int file_count = std::max(table_size / 8, 64);
  const int unit = (table_size - file_count) / 32;
  min_numbers = {file_count, file_count + 3 * unit, file_count + 4 * unit, file_count + 6 * unit,
                 file_count + 9 * unit};
  return {};
}

Status ChargeDescriptor(FileDescriptor& descriptor, DescriptorUse use) {
  const int min_number = min_numbers[ToInteger(use)];
  if (!descriptor.IsOpen() || descriptor.get() >= min_number) return {};
  if (FileDescriptor duplicate = Duplicate(descriptor.get(), min_number); duplicate.IsOpen()) {
    descriptor = std::move(duplicate);
    return {};
  }
  const std::string description = fmt::format(
      "refuses connections near its limit of {} open files; raise `ulimit -Hn`", descriptor_limit);
  RecordShortage(Resource::kDescriptors, description);
  return {ErrorCode::kUnavailable, "the node " + description};
}

bool IsShortOfDescriptors(DescriptorUse use) {
  return !Duplicate(STDERR_FILENO, min_numbers[ToInteger(use)]).IsOpen();
}

}  // namespace rostrum

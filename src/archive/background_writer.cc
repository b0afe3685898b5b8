#include "archive/background_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/errors.h"

namespace rostrum {

Status BackgroundWriter::WriteData(const FileDescriptor& file, uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const uint64_t size = std::min<uint64_t>(data.size(), kSliceBytes - offset % kSliceBytes);
    // Small objects share a slice, and only the one that completes it waits.
    const bool ends_slice = (offset + size) % kSliceBytes == 0;
    if (ends_slice) WaitForIdleLink();
    ROSTRUM_RETURN_IF_ERROR(WriteAt(file, offset, data.first(size)));
    offset += size;
    data = data.subspan(size);
    // Otherwise the page cache would send the bytes at a time of its choice.
    constexpr unsigned kFlags =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (ends_slice && sync_file_range(file.get(), static_cast<off_t>(offset - kSliceBytes),
                                      kSliceBytes, kFlags) != 0) {
      return MakeSystemError("sync_file_range");
    }
  }
  return {};
}

// The other threads wait for the mutex meanwhile.
void BackgroundWriter::WaitForIdleLink() {
  constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  const std::lock_guard lock(mutex_);
  const TimePoint deadline = Clock::now() + wait_budget_ + (Clock::now() - last_wait_end_time_);
  while (Clock::now() < deadline && is_link_busy_()) std::this_thread::sleep_for(kPollInterval);
  last_wait_end_time_ = Clock::now();
  wait_budget_ = deadline - last_wait_end_time_;
}

}  // namespace rostrum

#include "raft/file_reclaimer.h"

#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <memory>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "rostrum/types.h"

namespace rostrum::raft {
namespace {

constexpr off_t kStepBytes = kMiB;
constexpr Duration kPausePerStep = std::chrono::milliseconds(2);

}  // namespace

void FileReclaimer::DeleteSegment(std::filesystem::path path) {
  thread_.Post([path = std::move(path)] {
    unlink(path.c_str());
    std::this_thread::sleep_for(4 * kPausePerStep);  // A log segment has four steps' blocks.
  });
}

void FileReclaimer::CloseUnlinkedFile(FileDescriptor file) {
  if (!file.IsOpen()) return;
  thread_.Post([file = std::make_shared<FileDescriptor>(std::move(file))] {
    struct stat status {};
    // A backup may have a hard link to the file.
    if (fstat(file->get(), &status) != 0 || status.st_nlink > 0) return;
    for (off_t size = status.st_size - kStepBytes; size > 0; size -= kStepBytes) {
      if (ftruncate(file->get(), size) != 0) return;
      std::this_thread::sleep_for(kPausePerStep);
    }
  });
}

}  // namespace rostrum::raft

#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/thread_pool.h"

namespace rostrum::raft {

// Frees the blocks of obsolete files in small steps, on its own thread. A filesystem that discards
// freed blocks delays every log sync meanwhile, by 40 ms for a file of 100 MB. Thread-safe.
class FileReclaimer {
 public:
  void DeleteSegment(std::filesystem::path path);
  // Requires that the file's name is durably gone. Ignores a closed descriptor.
  void CloseUnlinkedFile(FileDescriptor file);

 private:
  ThreadPool thread_{"raft-reclaim", /*max_thread_count=*/1};
};

}  // namespace rostrum::raft

#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

// The directory that contains a node's spill directory and its reserve files. It is accessed by
// descriptor, because the user may rename it. Methods block, and are thread-safe.
class SpillParent {
 public:
  static Result<std::shared_ptr<SpillParent>> Open(const std::filesystem::path& path);
  SpillParent(std::filesystem::path path, FileDescriptor descriptor);

  const std::filesystem::path& path() const { return path_; }
  std::shared_ptr<const FileDescriptor> GetDescriptor() const;

  // For a directory in --spill-dir. The file `name` identifies this process, and a later process of
  // the node replaces it by another one with the same `prefix`.
  void SetStartMarker(std::string prefix, std::string name);
  // Call it before changing a file. It fails once a later process has started, which a lock that
  // has expired on a cut-off host does not prevent.
  Status CheckOwnership();
  // True if no write can ever succeed, because of such a process or the directory's deletion.
  bool IsAbandoned();

  // Call it after an I/O error. A forced unmount invalidates every descriptor for good, so this
  // opens the path again, if that has this process's start marker.
  void Reopen();

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;  // Never held during a system call.
  std::shared_ptr<const FileDescriptor> descriptor_;
  FileDescriptor lock_;  // Replaces the one that an unmount has released.
  std::string marker_prefix_;
  std::string marker_name_;
  TimePoint next_check_time_;
  bool is_superseded_ = false;
};

}  // namespace rostrum

#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "protocol/records.h"
#include "rostrum/status.h"
#include "store/cgroup_limits.h"

namespace rostrum {

struct SpillFileId {
  uint64_t number = 0;
  bool is_pack = false;  // A pack file holds many small objects, and any other file one object.

  auto operator<=>(const SpillFileId&) const = default;
};

struct SpillFileInfo {
  SpillFileId id;
  uint64_t size = 0;
  bool is_size_known = true;
  uint64_t hole_bytes = 0;  // The part of `size` that the filesystem has not allocated.
};

// What new spill files may take from the filesystem.
struct FreeSpace {
  uint64_t byte_count = 0;
  uint64_t flush_only_bytes = 0;  // The flush before a shutdown may take these too.
  uint64_t file_count = UINT32_MAX;
};

// The spill files of one node. A directory and the simulator implement it. The file operations
// block and are thread-safe. Their offsets, lengths and memory are aligned to kSectorBytes. They
// fail with kUnavailable if the process is short of descriptors or memory, which says nothing about
// the file.
class Disk {
 public:
  // Waits for the running jobs and discards the others.
  virtual ~Disk() = default;

  // Runs `job` outside this call, where it may block. The caller limits the number of jobs.
  virtual void RunInBackground(std::function<void()> job) = 0;

  virtual Result<std::vector<SpillFileInfo>> ListFiles() = 0;
  virtual Result<uint64_t> ReadFileSize(SpillFileId file) = 0;
  virtual Result<FreeSpace> GetFreeSpace() = 0;
  // See NodeUsage::filesystem_id.
  virtual uint64_t ReadFilesystemId() { return 0; }
  // Returns the limit that the operating system declares. The disk may be slower.
  virtual std::optional<WriteLimit> ReadWriteLimit() { return std::nullopt; }

  // Writes, syncs and reads back a temporary file. Fails with kBackpressure if there is no space,
  // and with kCancelled if the process is short of descriptors or memory.
  virtual Status Probe() = 0;
  // This and Read fail with kCorruption if the file does not exist.
  virtual Status CheckFileExists(SpillFileId file) = 0;

  // Allocates all `size` bytes, which read as zeros. Fails with kBackpressure without space, and
  // with kAlreadyExists if the file exists.
  virtual Status CreateFile(SpillFileId file, uint64_t size) = 0;
  // Succeeds if the file does not exist.
  virtual Status RemoveFile(SpillFileId file) = 0;
  virtual Status Read(SpillFileId file, uint64_t offset, MutableByteView buffer) = 0;
  // Fails with kBackpressure without space.
  virtual Status Write(SpillFileId file, uint64_t offset, ByteView data) = 0;
  // Returns the space of `range` to the filesystem. It reads as zeros afterwards.
  virtual Status PunchHole(SpillFileId file, Extent range) = 0;

  // The contents of ReserveUsageFile, which need no alignment. A write replaces them without a
  // sync. A read fails with kNotFound if there has been no write.
  virtual Result<Bytes> ReadReserveUsage() = 0;
  virtual Status WriteReserveUsage(ByteView contents) = 0;

  // A file survives a power loss once both it and the directory are synced.
  virtual Status SyncFile(SpillFileId file) = 0;
  virtual Status SyncDirectory() = 0;
};

}  // namespace rostrum

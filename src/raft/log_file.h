#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "raft/types.h"
#include "rostrum/status.h"

namespace rostrum::raft {

struct SegmentSummary {
  uint64_t valid_size = 0;
  LogIndex max_index{};  // The greatest last index that the log had after a write to the segment.
};

// Applies the writes of one segment to `stored`, up to the first torn or corrupt record. That
// leaves an earlier state of the log, which a restarted member is never assumed to exceed (I8).
Result<SegmentSummary> ReplaySegment(ByteView contents, StoredGroup& stored);

// The segment files of one group's log; see docs/formats/raft-log.md. Methods block.
class LogFile {
 public:
  explicit LogFile(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Reads the hard state and the entries. Call it first, unless the directory does not exist.
  Status Load(StoredGroup& stored);
  // Implements Storage::WriteLog.
  Status Write(const LogWrite& write);
  // Returns the segments that only entries up to `index` need. The caller deletes them.
  std::vector<std::filesystem::path> ReleaseSegments(LogIndex index);

 private:
  struct Segment {
    uint64_t number = 0;
    LogIndex max_index{};
  };

  Status LoadSegment(uint64_t number, bool is_last, StoredGroup& stored);
  Status CreateSegment();
  std::filesystem::path GetSegmentPath(uint64_t number) const;

  std::filesystem::path directory_;
  std::deque<Segment> segments_;
  // These describe the last segment.
  FileDescriptor file_;
  uint64_t write_offset_ = 0;
  uint64_t allocated_size_ = 0;
  bool has_synced_write_ = false;
};

}  // namespace rostrum::raft

#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "raft/types.h"
#include "rostrum/status.h"

namespace rostrum::raft {

// A number follows these in the name of a group's directory, and in that of a segment.
inline constexpr std::string_view kGroupPrefix = "group-";
inline constexpr std::string_view kSegmentPrefix = "log-";

struct SegmentSummary {
  uint64_t valid_size = 0;
  bool has_older_format = false;
  LogIndex max_index{};  // The greatest last index that the log had after a write to the segment.
};

// Applies the writes of one segment to `stored`, up to the first torn or corrupt record. That
// leaves an earlier state of the log, which a restarted member is never assumed to exceed (I8).
Result<SegmentSummary> ReplaySegment(ByteView contents, StoredGroup& stored);

// The synced records of a segment.
struct SegmentExtent {
  std::filesystem::path path;
  uint64_t size = 0;
};

// Reads `segment` from the disk and checks each record. It may run beside a write.
Status VerifySegment(const SegmentExtent& segment);

// The segment files of one group's log; see docs/formats/raft-log.md. Methods block.
class LogFile {
 public:
  explicit LogFile(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Reads the hard state and the entries. Call it first, unless the directory does not exist.
  Status Load(StoredGroup& stored);
  // Implements Storage::WriteLog.
  Status Write(const LogWrite& write);
  // Returns the segments that only entries up to `index`, or up to that of an earlier call, need.
  // The caller deletes them.
  std::vector<std::filesystem::path> ReleaseSegments(LogIndex index);

  // Omits a segment without records.
  std::vector<SegmentExtent> ListSegments() const;
  // Makes the next write start a new segment.
  void CloseSegment() { file_ = {}; }

 private:
  struct Segment {
    uint64_t number = 0;
    LogIndex max_index{};
    uint64_t size = 0;  // Of its synced records.
  };

  Status AppendWrite(const LogWrite& write);
  Status LoadSegment(uint64_t number, bool is_last, StoredGroup& stored);
  Status CreateSegment();
  std::filesystem::path GetSegmentPath(uint64_t number) const;

  std::filesystem::path directory_;
  std::deque<Segment> segments_;
  LogIndex released_index_{};
  // These describe the last segment.
  FileDescriptor file_;
  uint64_t allocated_size_ = 0;
  bool has_synced_write_ = false;
};

}  // namespace rostrum::raft

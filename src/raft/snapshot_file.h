#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "raft/file_reclaimer.h"
#include "raft/types.h"
#include "rostrum/status.h"

namespace rostrum::raft {

inline constexpr std::string_view kSnapshotFileName = "snapshot";

// The current and the pending snapshot of one group; see docs/formats/raft-snapshot.md. Methods
// block, and implement the snapshot methods of Storage.
class SnapshotFile {
 public:
  SnapshotFile(std::filesystem::path directory, FileReclaimer& reclaimer)
      : directory_(std::move(directory)), reclaimer_(reclaimer) {}

  // Returns default metadata if the snapshot is missing or corrupt. It does not read the parts.
  Result<SnapshotMetadata> Load();

  Status WritePart(uint32_t part_index, ByteView part);
  Status Commit(const SnapshotMetadata& metadata);
  Result<Bytes> ReadPart(LogIndex snapshot_index, uint32_t part_index) const;
  // Reads the header and the footer from the disk, as a restart would. The next read of each part
  // reaches the disk too.
  Result<SnapshotMetadata> VerifyFooter() const;

 private:
  struct Footer {
    SnapshotMetadata metadata;
    std::vector<uint64_t> offsets;  // Of each part, and then of the footer.
  };

  Status ReadFooter();
  Result<Bytes> ReadRange(uint64_t begin, uint64_t end) const;
  Result<Bytes> ReadRecord(uint64_t begin, uint64_t end) const;
  Status CreatePendingFile();
  Status AppendPart(uint32_t part_index, ByteView part);
  Status PublishPendingFile(const Footer& footer);
  void DeletePendingFile();

  std::filesystem::path directory_;
  FileReclaimer& reclaimer_;
  FileDescriptor file_;
  Footer footer_;
  FileDescriptor pending_file_;
  std::vector<uint64_t> pending_offsets_;
  uint64_t pending_synced_size_ = 0;
};

}  // namespace rostrum::raft

// The files of a checkpoint: a manifest, and packs of objects. See docs/formats/checkpoint.md.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "archive/archive_file.h"
#include "archive/archive_options.h"
#include "protocol/recovery_generation.h"

namespace rostrum {

// A checkpoint from which a space was restored, directly or through other spaces.
struct RestoredCheckpoint {
  RecoveryGeneration generation{};
  uint64_t log_position = 0;
  std::set<std::string> omitted_streams;  // Also those that a later restore omitted.
  // A checkpoint of release 0.2 has no position. Releases 0.3 and 0.4 identified it by the checksum
  // of their own encoding of its manifest, which no later release can reproduce.
  uint64_t manifest_checksum = 0;
  uint64_t file_checksum = 0;
};

// By the id of the space that wrote the checkpoint.
using SpaceAncestry = std::map<std::string, RestoredCheckpoint>;

struct CheckpointManifest {
  std::string space_id;
  std::vector<ArchiveManifest> streams;
  std::set<std::string> omitted_streams;
  std::map<PackId, uint64_t> pack_sizes;  // Of the files that the versions name.
  RecoveryGeneration generation{};        // The highest of the shards.
  uint64_t log_position = 0;              // See CutContents.
  SpaceAncestry ancestry;
  std::map<std::string, RunId> last_deleted_runs;  // See RunTable.
  uint64_t file_checksum = 0;  // Stored as 0. ReadManifest takes it from the file's header.
  Epoch epoch{};               // See CutContents. 0 before release 0.5.
};

// It works through the directory's descriptor, because other users may be able to rename the
// directory, and refuses their files and links.
class CheckpointDirectory {
 public:
  // Opens an existing directory of this user or of root.
  static Result<CheckpointDirectory> Open(const std::filesystem::path& path);
  // Creates or opens a directory of this user, and makes it private.
  static Result<CheckpointDirectory> Prepare(const std::filesystem::path& path);

  const FileDescriptor& descriptor() const { return directory_; }
  Result<FileDescriptor> OpenEntry(const std::string& name, int flags) const;
  Result<FileDescriptor> OpenPack(PackId pack) const;

  std::filesystem::path GetPackPath(PackId pack) const;
  Result<uint64_t> GetPackSize(PackId pack) const;
  // Returns kCorruption, with the file's name, unless the pack exists with `expected_size`.
  Status CheckPack(PackId pack, uint64_t expected_size) const;
  // Best effort. Cached pages would hide corruption on the disk from the next read.
  void EvictPackFromPageCache(PackId pack) const;

  // Returns kNotFound if the directory has no checkpoint.
  Result<CheckpointManifest> ReadManifest() const;

  // While the result is open, no writer deletes a pack, if the filesystem has locks.
  FileDescriptor LockForRestore() const;

  // Locks the directory until this object is destroyed. Returns the previous
  // manifest, or an empty one. Where locks do not work, an earlier writer fails instead.
  // A checkpoint with a damaged manifest moves to a subdirectory, which `options.on_warning` names.
  Result<CheckpointManifest> BeginWrite(const ArchiveOptions& options);
  // Returns the name of a file that identifies the directory: one that only this write has, or
  // without BeginWrite the manifest.
  std::string GetMarkerName() const;
  // Links the files of `previous` into a subdirectory, which `options.on_warning` names.
  Status KeepCheckpoint(const CheckpointManifest& previous, const ArchiveOptions& options) const;
  // Commits a checkpoint, whose packs must be durable.
  Status CommitWrite(const CheckpointManifest& manifest) const;
  // Removes the packs of a write that has failed.
  void AbortWrite() const;

 private:
  CheckpointDirectory(std::filesystem::path path, FileDescriptor directory)
      : path_(std::move(path)), directory_(std::move(directory)) {}

  Status AcquireLock();
  Result<CheckpointDirectory> CreateSubdirectory(std::string_view prefix) const;
  Status MoveCheckpoint(const CheckpointDirectory& destination) const;
  Status Sync() const;
  Result<std::set<std::string>> ListFiles(std::string_view prefix) const;
  // Fences all other writers, removes the packs that the manifest does not name, and returns it.
  Result<CheckpointManifest> RemoveUnusedFiles() const;

  std::filesystem::path path_;  // Only for messages.
  FileDescriptor directory_;
  FileDescriptor lock_;
  // Exists from BeginWrite until the commit renames it, so its deletion fences this writer.
  std::string pending_manifest_name_;
};

// Appends objects to new packs. Thread-safe.
class PackWriter {
 public:
  // `background` may be null.
  PackWriter(const CheckpointDirectory& directory, BackgroundWriter* background)
      : directory_(directory), background_(background) {}

  // Sets the location in `version`.
  Status AppendObject(const Object& object, ArchivedVersion& version);
  // Makes all packs durable. No append may be running.
  Status FinishPacks();

 private:
  struct Pack {
    PackId id{};
    std::unique_ptr<ArchiveWriter> writer;
    uint64_t byte_count = 0;
    size_t running_append_count = 0;
  };

  const CheckpointDirectory& directory_;
  BackgroundWriter* background_;
  std::mutex mutex_;
  // By a hash of the stream, because the objects of one stream tend to retire together.
  std::map<size_t, std::shared_ptr<Pack>> open_packs_;
};

// Reads objects from packs. Thread-safe.
class PackReader {
 public:
  explicit PackReader(const CheckpointDirectory& directory) : directory_(directory) {}

  // Reads and verifies a version. The payload points into `buffer`. An error names the file.
  Result<Payload> ReadPayload(const ArchivedVersion& version, Bytes& buffer);

 private:
  Result<std::shared_ptr<ArchiveReader>> OpenPack(PackId pack);

  const CheckpointDirectory& directory_;
  std::mutex mutex_;
  std::map<PackId, std::shared_ptr<ArchiveReader>> open_packs_;
};

}  // namespace rostrum

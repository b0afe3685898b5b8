// The file that carries a stream from one space to another. See docs/formats/archive.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "archive/background_writer.h"
#include "base/file_descriptor.h"
#include "protocol/name_state_messages.h"
#include "protocol/records.h"
#include "protocol/run_restore_messages.h"

namespace rostrum {

// Names one file of a checkpoint. Random.
enum class PackId : uint64_t {};

struct ArchivedVersion {
  Version version = 0;
  VersionMetadata metadata;
  uint64_t offset = 0;  // Of the stored bytes in the file.
  uint64_t size = 0;
  uint64_t checksum = 0;
  ObjectId object;  // In the space that it came from.
  PackId pack{};    // Only in a checkpoint.
};

struct ArchivedName {
  NameState state;
  std::vector<ArchivedVersion> versions;  // In increasing order.
};

struct ArchiveManifest {
  std::string stream_name;
  StreamEntry stream;
  std::vector<ArchivedName> names;
  bool is_declared = true;
  RunHistory runs;
  // Applies if `stream.options` has none. Release 0.2 did not store it.
  std::optional<uint32_t> space_tolerated_failures;
  bool has_unfinished_import = false;  // It may lack versions, runs, acknowledgements and settings.
  Bytes collective_groups;             // See CollectiveGroups::ExportGroups.

  bool HasSettings() const { return is_declared && !stream.is_implicit; }
};

// Writes to a temporary file, which the destructor deletes unless Finish has renamed it.
class ArchiveWriter {
 public:
  // Writes to the target of `path` if that is a symbolic link.
  static Result<std::unique_ptr<ArchiveWriter>> Create(const std::filesystem::path& path);
  // Writes `path.filename()` in `directory`. The rest of `path` only appears in errors.
  static Result<std::unique_ptr<ArchiveWriter>> CreateAt(const FileDescriptor& directory,
                                                         const std::filesystem::path& path);
  ~ArchiveWriter();

  // Returns the offset of the object's stored bytes. Thread-safe.
  Result<uint64_t> AppendObject(const Object& object, BackgroundWriter* background = nullptr);
  // Makes the archive durable, and replaces any previous file at its path.
  Status Finish(const ArchiveManifest& manifest);

 private:
  ArchiveWriter() = default;

  std::filesystem::path path_;
  FileDescriptor directory_;
  std::string temporary_name_;
  FileDescriptor file_;
  std::atomic<uint64_t> end_offset_ = 0;
};

class ArchiveReader {
 public:
  static Result<ArchiveReader> Open(const std::filesystem::path& path);
  // `file` is the result of opening `path`.
  static Result<ArchiveReader> Open(Result<FileDescriptor> file, const std::filesystem::path& path);

  const ArchiveManifest& manifest() const { return manifest_; }
  // Reads and verifies a version. The payload points into `buffer`. Thread-safe.
  Result<Payload> ReadPayload(const ArchivedVersion& version, Bytes& buffer) const;

 private:
  Status ReadVerified(uint64_t offset, uint64_t size, uint64_t checksum, Bytes& buffer) const;

  FileDescriptor file_;
  uint64_t file_size_ = 0;
  ArchiveManifest manifest_;
};

}  // namespace rostrum

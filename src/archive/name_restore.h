// Restores the versions and the state of names whose streams and runs exist.
#pragma once

#include <functional>
#include <span>

#include "archive/archive_file.h"
#include "archive/archive_options.h"

namespace rostrum {

// Returns the verified payload of a version, which may point into the buffer. Must be thread-safe.
using PayloadReader = std::function<Result<Payload>(const ArchivedVersion&, Bytes& buffer)>;
// Receives the size of each restored version. An error ends the restore. Thread-safe.
using VersionCounter = std::function<Status(uint64_t size)>;

// The versions that one run put to one name. The name's last part also restores its state.
struct NamePart {
  const ArchivedName* name = nullptr;
  size_t begin_index = 0;
  size_t end_index = 0;

  std::span<const ArchivedVersion> GetVersions() const {
    return std::span(name->versions).subspan(begin_index, end_index - begin_index);
  }
};

// Whether other workers restore the same parts. A version that exists with the right checksum then
// counts as restored.
enum class RestoreOverlap : uint8_t { kNone, kPossible, kLikely };

// `call_epoch` is from before the streams were found empty.
Status RestoreNameParts(Client& client, std::span<const NamePart> parts, Epoch call_epoch,
                        RestoreOverlap overlap, const PayloadReader& read_payload,
                        const ArchiveOptions& options, const VersionCounter& count_version);

}  // namespace rostrum

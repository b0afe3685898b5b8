// Saves all streams of a running space to a directory, and restores them in a new space.
#pragma once

#include <set>
#include <string>

#include "archive/archive_options.h"
#include "archive/checkpoint_directory.h"

namespace rostrum {

struct CheckpointSummary {
  ArchiveProgress progress;
  size_t stream_count = 0;
  std::set<std::string> omitted_streams;
};

// Saves `streams`, or all streams if that is empty, to the directory `options.path`. After any
// failure or crash, the directory has either its previous checkpoint or the new one.
Result<CheckpointSummary> WriteCheckpoint(Client& client, const std::string& space_id,
                                          const std::optional<SpaceAncestry>& ancestry,
                                          const std::set<std::string>& streams,
                                          const ArchiveOptions& options);

// A manifest whose packs no later checkpoint deletes while this object exists.
struct OpenedCheckpoint : CheckpointManifest {
  CheckpointDirectory directory;
  FileDescriptor restore_lock;
};

// Reads the manifest, and checks that every file that it names has the right size.
Result<OpenedCheckpoint> OpenCheckpoint(const std::filesystem::path& path);

// Returns the highest tolerated_failures of the streams, or their space's if that is higher. The
// latter counts only up to `space_limit`, also for an undeclared stream above `undeclared_limit`.
uint32_t GetMaxToleratedFailures(const CheckpointManifest& manifest, uint32_t space_limit,
                                 uint32_t undeclared_limit);

Result<CheckpointSummary> RestoreCheckpoint(Client& client, const OpenedCheckpoint& checkpoint,
                                            const ArchiveOptions& options);

}  // namespace rostrum

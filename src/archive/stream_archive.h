// Copies a stream to an archive and back, with its version numbers, steps, sequences, settings and
// group positions.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "rostrum/client.h"

namespace rostrum {

struct ArchiveProgress {
  uint64_t total_version_count = 0;
  uint64_t version_count = 0;
  uint64_t byte_count = 0;
  uint64_t lost_count = 0;
  uint32_t lost_shard_count = 0;  // The export omits their names.
  uint64_t retired_count = 0;     // Versions that retired before the export reached them.
};

struct ArchiveOptions {
  std::filesystem::path path;
  uint32_t thread_count = 8;  // Each thread holds one object at a time.
  bool skip_lost = false;     // If true, an export omits lost versions instead of failing.
  CallOptions call;           // Bounds each request.
  std::function<void(const ArchiveProgress&)> on_progress;  // Calls do not overlap.
};

Result<ArchiveProgress> ExportStream(Client& client, const std::string& stream,
                                     const ArchiveOptions& options);

// Fails with kAlreadyExists if the stream has a name, or other settings.
Result<ArchiveProgress> ImportStream(Client& client, const ArchiveOptions& options);

}  // namespace rostrum

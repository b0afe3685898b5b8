// What exports, imports, checkpoints and restores have in common.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "rostrum/client.h"

namespace rostrum {

struct ArchiveProgress {
  uint64_t total_byte_count = 0;
  uint64_t version_count = 0;
  uint64_t byte_count = 0;
  uint64_t lost_count = 0;
  uint32_t lost_shard_count = 0;  // The copy omits their names.
  uint64_t reused_count = 0;      // Versions that the destination had already.
};

struct ArchiveOptions {
  std::filesystem::path path;
  uint32_t thread_count = 8;  // The number of large objects in memory at a time.
  bool skip_lost = false;     // If true, lost versions and shards are omitted.
  bool yields_link = false;   // Packs are written between the puts and gets of the client's node.
  // Of the retired replicas that a copy may keep in the space. By default, a quarter of the free
  // capacity.
  std::optional<uint64_t> max_pinned_bytes;
  CallOptions call;                                         // Bounds each request.
  std::function<void(const ArchiveProgress&)> on_progress;  // Calls do not overlap.
  std::function<void(const std::string&)> on_warning;
  // The space was created for this restore, with the tolerated_failures that the user chose.
  bool is_new_space = false;
};

inline Status CheckNotInterrupted(const ArchiveOptions& options) {
  const bool is_interrupted = options.call.is_interrupted && options.call.is_interrupted();
  return is_interrupted ? Status(ErrorCode::kCancelled, "interrupted") : Status();
}

inline std::string DescribeInterruptedImport(const std::string& stream) {
  return fmt::format(
      "the import of stream {:?} was interrupted, so it may lack versions, runs and settings",
      stream);
}

// Adds a copied version to `progress`, and reports it. Returns kCancelled if the copy should stop.
inline Status CountVersion(uint64_t size, const ArchiveOptions& options,
                           ArchiveProgress& progress) {
  ++progress.version_count;
  progress.byte_count += size;
  if (options.on_progress) options.on_progress(progress);
  return CheckNotInterrupted(options);
}

}  // namespace rostrum

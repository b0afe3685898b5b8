#include "cluster/stream_changes.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/errors.h"
#include "base/units.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr uint64_t kMaxTotalGroupBytes = 16 * kMiB;

// Validates `options`, and returns them in a form in which equivalent options are equal.
Result<StreamOptions> NormalizeOptions(const ClusterMap& map, StreamOptions options) {
  std::vector<std::string>& groups = options.until_consumed;
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  if (groups.size() - std::ranges::count(groups, kRecoveryHoldGroup) > kMaxConsumerGroupCount) {
    return MakeError(ErrorCode::kInvalidArgument, "until_consumed has {} groups; the limit is {}",
                     groups.size(), kMaxConsumerGroupCount);
  }
  for (const std::string& group : groups) ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(group));
  if (options.keep_last == 0) {
    return Status(ErrorCode::kInvalidArgument, "keep_last is 0; it must be at least 1");
  }
  if (options.keep_steps == 0) {
    return Status(ErrorCode::kInvalidArgument, "keep_steps is 0; it must be at least 1");
  }
  if (options.min_age && *options.min_age < Duration()) {
    return MakeError(ErrorCode::kInvalidArgument, "min_age is {} ns; it must not be negative",
                     options.min_age->count());
  }
  if (options.tolerated_failures > map.tolerated_failures) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "tolerated_failures is {}; a stream cannot exceed its space's {}",
                     options.tolerated_failures.value_or(0), map.tolerated_failures);
  }
  if (options.tolerated_failures == map.tolerated_failures) options.tolerated_failures.reset();
  if (options.durability > Durability::kDisk) {
    return MakeError(ErrorCode::kInvalidArgument, "durability is {}; it must be memory or disk",
                     ToInteger(options.durability));
  }
  for (const auto& [node, entry] : map.nodes) {
    if (options.durability != Durability::kDisk) break;
    if (!entry.capacity.has_logs_in_ram || entry.IsRemoved()) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "durability=disk needs logs that survive a power loss, but node {:?} has its "
                     "--data-dir in RAM; use checkpoints instead",
                     entry.contact.name);
  }
  return options;
}

std::string FormatOptions(const ClusterMap& map, const StreamOptions& options) {
  return fmt::format(
      "until_consumed={}, keep_last={}, min_age={}, tolerated_failures={}, durability={}, "
      "max_bytes={}, keep_steps={}",
      options.until_consumed, options.keep_last ? std::to_string(*options.keep_last) : "none",
      options.min_age ? FormatDuration(*options.min_age) : "none",
      options.tolerated_failures.value_or(map.tolerated_failures),
      options.durability == Durability::kDisk ? "disk" : "memory",
      options.max_bytes ? std::to_string(*options.max_bytes) : "none",
      options.keep_steps ? std::to_string(*options.keep_steps) : "none");
}

size_t CountDeletedStreams(const ClusterMap& map) {
  return std::ranges::count_if(
      map.streams, [](const auto& entry) { return entry.second.state == StreamState::kDeleted; });
}

uint64_t CountGroupBytes(const StreamOptions& options) {
  uint64_t byte_count = 0;
  for (const std::string& group : options.until_consumed) byte_count += group.size();
  return byte_count;
}

// The whole map must fit into a frame. An entry also keeps its initial options.
Status CheckGroupBytes(const ClusterMap& map, uint64_t added_bytes) {
  if (added_bytes == 0) return {};
  uint64_t byte_count = added_bytes;
  for (const auto& [stream, entry] : map.streams) {
    byte_count += CountGroupBytes(entry.options) +
                  CountGroupBytes(entry.initial_options ? *entry.initial_options : entry.options);
  }
  if (byte_count <= kMaxTotalGroupBytes) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the group names in the initial and current until_consumed of all streams would "
                   "have {} bytes; the limit is {}",
                   byte_count, kMaxTotalGroupBytes);
}

Status CreateStream(ClusterMap& map, const std::string& stream, const StreamEntry* existing,
                    const StreamOptions& requested, bool exempts_earlier_versions = false) {
  const Result<StreamOptions> options = NormalizeOptions(map, requested);
  ROSTRUM_RETURN_IF_ERROR(options);
  if (existing != nullptr && !existing->is_implicit) {
    StreamOptions unheld_options = existing->options;
    std::erase(unheld_options.until_consumed, kRecoveryHoldGroup);
    const auto is_repeated = [&](const StreamOptions& candidate) {
      return existing->options == candidate || unheld_options == candidate ||
             existing->initial_options == candidate;
    };
    StreamOptions source_options = *options;
    if (source_options.tolerated_failures == existing->source_tolerated_failures)
      source_options.tolerated_failures.reset();
    if (is_repeated(*options) || is_repeated(source_options)) return {};
    return MakeError(ErrorCode::kAlreadyExists, "stream {:?} exists with {}; the request has {}",
                     stream, FormatOptions(map, existing->options), FormatOptions(map, *options));
  }
  if (existing == nullptr && map.streams.size() - CountDeletedStreams(map) >= kMaxStreamCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot create stream {:?}: the space has its limit of {} streams", stream,
                     kMaxStreamCount);
  }
  ROSTRUM_RETURN_IF_ERROR(CheckGroupBytes(map, 2 * CountGroupBytes(*options)));
  const StreamEntry new_entry{.forgotten_deletion_epoch = map.forgotten_deletion_epoch};
  StreamEntry& entry = map.streams.try_emplace(stream, new_entry).first->second;
  entry.options = *options;
  entry.is_implicit = false;
  entry.exempts_earlier_versions = exempts_earlier_versions;
  if (existing == nullptr) entry.state = StreamState::kOpen;
  return {};
}

Status UpdateStream(const ClusterMap& map, StreamEntry& entry, const StreamUpdate& update) {
  const Result<StreamOptions> options = ApplyUpdate(map, entry.options, update);
  ROSTRUM_RETURN_IF_ERROR(options);
  const uint64_t group_bytes = CountGroupBytes(*options);
  ROSTRUM_RETURN_IF_ERROR(
      CheckGroupBytes(map, group_bytes - std::min(group_bytes, CountGroupBytes(entry.options))));
  if (!entry.initial_options) entry.initial_options = entry.options;
  entry.options = *options;
  entry.is_implicit = false;
  // Forcing the removal of a group, or another setting, says nothing about the exempt versions.
  if (update.force &&
      (update.keep_last || update.keep_steps || update.min_age || update.until_consumed))
    entry.exempts_earlier_versions = false;
  return {};
}

Status RestoreStream(const ClusterMap& map, StreamEntry& entry,
                     const session::StreamRestoration& restoration) {
  ROSTRUM_RETURN_IF_ERROR(UpdateStream(map, entry, restoration.update));
  entry.exempts_earlier_versions = restoration.exempts_earlier_versions;
  if (restoration.source_tolerated_failures < map.tolerated_failures)
    entry.source_tolerated_failures = restoration.source_tolerated_failures;
  return {};
}

Status DeleteStream(ClusterMap& map, const std::string& stream, Epoch applied_epoch) {
  const size_t unapplied_count = std::ranges::count_if(map.streams, [&](const auto& entry) {
    return entry.second.state == StreamState::kDeleted &&
           entry.second.deletion_epoch > applied_epoch;
  });
  if (unapplied_count >= kMaxUnappliedDeletionCount) {
    return MakeError(
        ErrorCode::kUnavailable,
        "cannot delete stream {:?}: a directory shard has not confirmed the last {} deletions",
        stream, unapplied_count);
  }
  map.streams[stream] = {.state = StreamState::kDeleted, .deletion_epoch = map.epoch};
  // Removing two entries per deletion returns the map to its limit.
  for (int count = 0; count < 2 && CountDeletedStreams(map) > kMaxDeletedStreamCount; ++count) {
    const auto oldest = std::ranges::min_element(map.streams, {}, [](const auto& entry) {
      return std::pair(entry.second.state != StreamState::kDeleted, entry.second.deletion_epoch);
    });
    if (oldest->second.deletion_epoch > applied_epoch) break;
    map.forgotten_deletion_epoch = oldest->second.deletion_epoch;
    map.streams.erase(oldest);
  }
  return {};
}

}  // namespace

void HoldRetirement(ClusterMap& map) {
  for (auto& [stream, entry] : map.streams) {
    StreamOptions& options = entry.options;
    std::vector<std::string>& groups = options.until_consumed;
    if (groups.empty() && !options.keep_last && !options.min_age && !options.keep_steps) continue;
    if (!entry.initial_options) entry.initial_options = options;
    if (!std::ranges::binary_search(groups, kRecoveryHoldGroup))
      groups.emplace(std::ranges::lower_bound(groups, kRecoveryHoldGroup), kRecoveryHoldGroup);
  }
}

StreamOptions MergeUpdate(StreamOptions options, const StreamUpdate& update) {
  if (update.until_consumed) options.until_consumed = *update.until_consumed;
  if (update.keep_last) options.keep_last = *update.keep_last;
  if (update.min_age) options.min_age = *update.min_age;
  if (update.tolerated_failures) options.tolerated_failures = *update.tolerated_failures;
  if (update.durability) options.durability = *update.durability;
  if (update.max_bytes) options.max_bytes = *update.max_bytes;
  if (update.keep_steps) options.keep_steps = *update.keep_steps;
  std::vector<std::string>& groups = options.until_consumed;
  groups.insert(groups.end(), update.add_groups.begin(), update.add_groups.end());
  for (const std::string& group : update.remove_groups) std::erase(groups, group);
  return options;
}

Result<StreamOptions> ApplyUpdate(const ClusterMap& map, StreamOptions options,
                                  const StreamUpdate& update) {
  return NormalizeOptions(map, MergeUpdate(std::move(options), update));
}

Status ChangeStream(ClusterMap& map, const std::string& stream, const session::StreamChange& change,
                    std::optional<Epoch> applied_epoch, bool exempts_earlier_versions) {
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream));
  const auto position = map.streams.find(stream);
  const bool is_declared =
      position != map.streams.end() && position->second.state != StreamState::kDeleted;
  StreamEntry* entry = is_declared ? &position->second : nullptr;

  if (const auto* options = std::get_if<StreamOptions>(&change))
    return CreateStream(map, stream, entry, *options, exempts_earlier_versions);
  const auto* update = std::get_if<StreamUpdate>(&change);
  const auto* restoration = std::get_if<session::StreamRestoration>(&change);
  if (update != nullptr || restoration != nullptr) {
    if (!is_declared)
      return MakeError(ErrorCode::kNotFound, "stream {:?} has not been created", stream);
    return update != nullptr ? UpdateStream(map, *entry, *update)
                             : RestoreStream(map, *entry, *restoration);
  }
  // A put to an undeclared stream uses the defaults, so that stream can be closed and deleted too.
  if (std::holds_alternative<session::StreamDeletion>(change)) {
    return DeleteStream(map, stream, applied_epoch.value_or(map.epoch));
  }
  if (std::holds_alternative<session::StreamReopening>(change)) {
    if (!is_declared || entry->state == StreamState::kOpen) return {};
    entry->state = StreamState::kOpen;
    entry->closure_epoch = map.epoch;
    return {};
  }
  if (!is_declared) {
    ROSTRUM_RETURN_IF_ERROR(CreateStream(map, stream, nullptr, {}));
    map.streams.at(stream).is_implicit = true;
  }
  if (!std::holds_alternative<session::StreamClosure>(change)) return {};
  StreamEntry& closed_entry = map.streams.at(stream);
  if (closed_entry.state != StreamState::kClosed) closed_entry.closure_epoch = map.epoch;
  closed_entry.state = StreamState::kClosed;
  return {};
}

}  // namespace rostrum

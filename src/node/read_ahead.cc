#include "node/read_ahead.h"

#include <algorithm>

#include "protocol/directory_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxNameCount = 4096;
constexpr size_t kMaxPrefetchCount = 256;
constexpr uint64_t kMaxWindow = 64;
// A consumer that keeps up wastes one lookup in this many gets.
constexpr Version kProbeInterval = 4;

}  // namespace

void ReadAhead::RecordGet(const VersionRecord& record) {
  // A remote client reads large objects straight from their holders.
  if (!context_.is_local && !record.object.IsInline()) return;
  if (positions_.size() > kMaxNameCount) positions_.clear();
  Position& position = positions_[record.object.name];
  if (position.read_version == 0 || record.version != position.read_version + 1) {
    position = {.read_version = record.version};
    return;
  }
  position.read_version = record.version;
  position.requested_version = std::max(position.requested_version, record.version);
  if (record.version < position.resume_version) return;

  // The session's names share the part of the arena that spill keeps free.
  const uint64_t budget_count =
      context_.store.GetUsage().ram_capacity_bytes * 3 / 8 / (record.object.size + 1);
  position.window = std::min(
      {2 * position.window + 1, DivideRoundingUp(budget_count, positions_.size()), kMaxWindow});
  const Version first_version = position.requested_version + 1;
  const Version last_version =
      std::min(record.version + position.window,
               position.requested_version + kMaxPrefetchCount - prefetches_.GetTaskCount());
  for (Version version = first_version; version <= last_version; ++version) {
    position.requested_version = version;
    prefetches_.Spawn(PrefetchVersion(record.object.name, version));
  }
}

Task<> ReadAhead::PrefetchVersion(std::string name, Version version) {
  LookupRequest lookup{.name = std::move(name), .selector = {.version = version}};
  const TimePoint deadline = context_.loop.MakeDeadline(context_.view.settings().failure_timeout);
  Result<VersionRecord> record = co_await context_.leaders.CallShard(lookup, deadline);
  if (record.ok()) co_return co_await context_.reader.Prefetch(std::move(*record));
  const auto entry = positions_.find(lookup.name);
  if (record.code() != ErrorCode::kNotFound || entry == positions_.end()) co_return;
  Position& position = entry->second;
  position.requested_version = std::min(position.requested_version, version - 1);
  position.resume_version = position.requested_version + kProbeInterval;
  position.window = 0;
}

}  // namespace rostrum

#include "node/get/read_ahead.h"

#include <algorithm>

#include "protocol/directory_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxNameCount = 4096;
constexpr size_t kMaxReadAheadCount = 256;
constexpr uint64_t kMaxWindow = 64;
// For a consumer that has stopped, or has jumped to another version.
constexpr Duration kMaxWaitTime = std::chrono::minutes(1);
// A consumer that keeps up wastes one lookup in this many gets.
constexpr Version kProbeInterval = 4;

}  // namespace

void ReadAhead::RecordGet(const VersionRecord& record) {
  // A remote client reads large objects straight from their holders.
  if (!context_.is_local && !record.object.IsInline()) return;
  if (positions_.size() > kMaxNameCount) positions_.clear();
  advanced_.NotifyAll();
  Position& position = positions_[record.object.name];
  if (position.read_version == 0 || record.version != position.read_version + 1) {
    position = {.read_version = record.version};
    return;
  }
  position.read_version = record.version;
  position.requested_version = std::max(position.requested_version, record.version);
  if (record.version < position.resume_version) return;

  const uint64_t factor =
      record.object.size >= HolderLoader::kMinObjectBytes ? HolderLoader::kWindowFactor : 1;
  const uint64_t local_window = GetLocalWindow(record.object.size);
  const uint64_t increment = position.window < local_window ? position.window + 1 : 1;
  position.window = std::min({position.window + increment, factor * local_window, kMaxWindow});
  const Version first_version = position.requested_version + 1;
  const Version last_version =
      std::min(record.version + position.window,
               position.requested_version + kMaxReadAheadCount - prefetches_.GetTaskCount());
  for (Version version = first_version; version <= last_version; ++version) {
    position.requested_version = version;
    prefetches_.Spawn(PrefetchVersion(record.object.name, version));
  }
}

Task<> ReadAhead::PrefetchVersion(std::string name, Version version) {
  LookupRequest lookup{.name = std::move(name), .selector = {.version = version}};
  const Duration timeout = context_.view.settings().failure_timeout;
  Result<VersionRecord> record =
      co_await context_.leaders.CallShard(lookup, context_.loop.MakeDeadline(timeout));
  if (const auto entry = positions_.find(lookup.name);
      record.code() == ErrorCode::kNotFound && entry != positions_.end()) {
    Position& position = entry->second;
    position.requested_version = std::min(position.requested_version, version - 1);
    position.resume_version = position.requested_version + kProbeInterval;
    position.window = 0;
  }
  if (!record.ok()) co_return;

  const std::unique_ptr<HolderLoader::Load> load =
      IsBeyondLocalWindow(*record)
          ? context_.holder_loader.StartLoad(*record, [&] { ShrinkWindow(lookup.name); })
          : nullptr;
  for (const TimePoint expiry_time = context_.loop.MakeDeadline(kMaxWaitTime);
       IsBeyondLocalWindow(*record);) {
    const bool has_advanced = co_await advanced_.Wait(expiry_time);
    if (!has_advanced) co_return;
  }
  if (load) *record = load->RestrictSources(std::move(*record));
  co_await context_.reader.Prefetch(*record);
}

// The window settles at what the holders' RAM takes.
void ReadAhead::ShrinkWindow(const std::string& name) {
  const auto entry = positions_.find(name);
  if (entry != positions_.end()) entry->second.window -= DivideRoundingUp(entry->second.window, 8);
}

bool ReadAhead::IsBeyondLocalWindow(const VersionRecord& record) const {
  const auto entry = positions_.find(record.object.name);
  return entry == positions_.end() ||
         record.version > entry->second.read_version + GetLocalWindow(record.object.size);
}

// The session's names share a quarter of the arena.
uint64_t ReadAhead::GetLocalWindow(uint64_t object_size) const {
  return DivideRoundingUp(arena_bytes_ / 4 / (object_size + 1), positions_.size());
}

}  // namespace rostrum

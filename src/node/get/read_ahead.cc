#include "node/get/read_ahead.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "protocol/directory_messages.h"
#include "protocol/read_ahead_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxNameCount = 4096;
constexpr size_t kMaxPrefetchCount = 256;
constexpr uint64_t kMaxWindow = 64;
constexpr uint64_t kHolderWindowFactor = 8;
constexpr uint64_t kMinHolderLoadBytes = 256 * kKiB;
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

  const uint64_t factor = record.object.size >= kMinHolderLoadBytes ? kHolderWindowFactor : 1;
  const uint64_t local_window = GetLocalWindow(record.object.size);
  const uint64_t increment = position.window < local_window ? position.window + 1 : 1;
  position.window = std::min({position.window + increment, factor * local_window, kMaxWindow});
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

  const Future<Result<bool>> load(context_.loop);
  TaskGroup loading;
  const std::optional<ReplicaId> holder =
      IsBeyondLocalWindow(*record) ? ChooseHolder(*record) : std::nullopt;
  if (holder) loading.Spawn(ResolveFuture(LoadAtHolder(holder->node, *record), load));
  for (const TimePoint expiry_time = context_.loop.MakeDeadline(kMaxWaitTime);
       IsBeyondLocalWindow(*record);) {
    const bool has_advanced = co_await advanced_.Wait(expiry_time);
    if (!has_advanced) co_return;
  }
  // Another holder would read the version from its disk a second time.
  const bool is_loaded = !load.IsReady() || (load.GetValue().ok() && *load.GetValue());
  if (holder && is_loaded && context_.view.IsResponsive(holder->node)) record->replicas = {*holder};
  co_await context_.reader.Prefetch(*record);
  if (holder && is_loaded) {
    const MarkCopyReadRequest request{record->object.id};
    std::ignore =
        co_await context_.rpc.Call(holder->node, request, context_.loop.MakeDeadline(timeout));
  }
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

// Returns the holder with the fewest unanswered loads, or no value if this node has a copy.
std::optional<ReplicaId> ReadAhead::ChooseHolder(const VersionRecord& record) {
  std::optional<ReplicaId> best;
  if (context_.store.FindCopy(record.object.id)) return best;
  for (const ReplicaId& replica : record.replicas) {
    if (!context_.view.IsResponsive(replica.node)) continue;
    // On a tie the producer's node, which is listed first and holds the most, is spared.
    if (!best || load_counts_[replica.node] <= load_counts_[best->node]) best = replica;
  }
  return best;
}

Task<Result<bool>> ReadAhead::LoadAtHolder(NodeId holder, const VersionRecord& record) {
  ++load_counts_[holder];
  const ScopeExit end_load([&] { --load_counts_[holder]; });
  const LoadCopyRequest request{record.object.id};
  const Result<bool> result =
      co_await context_.rpc.Call(holder, request, context_.loop.MakeDeadline(kMaxWaitTime));
  // The window settles at what the holders' RAM takes.
  const auto entry = positions_.find(record.object.name);
  if (result.code() == ErrorCode::kBackpressure && entry != positions_.end()) {
    entry->second.window -= DivideRoundingUp(entry->second.window, 8);
  }
  co_return result;
}

}  // namespace rostrum

#include "directory/cut/cut_pins.h"

#include <algorithm>
#include <variant>

namespace rostrum {

void CutPins::UpdateCut(const CutScope& scope) {
  Cut& cut = cuts_.try_emplace(scope.id, Cut{scope}).first->second;
  cut.scope.log_time = std::min(cut.scope.log_time, scope.log_time);
  cut.scope.max_age = std::min(cut.scope.max_age, scope.max_age);
  cut.expiry = loop_.MakeDeadline(kCutLifetime);
  if (scope.max_age < Duration::zero()) cuts_.erase(scope.id);
  cuts_changed_.NotifyAll();
  if (maintenance_.GetTaskCount() == 0) maintenance_.Spawn(MaintainPins());
}

std::optional<CutScope> CutPins::FindCut(uint64_t id) const {
  const auto entry = cuts_.find(id);
  return entry == cuts_.end() ? std::nullopt : std::optional(entry->second.scope);
}

void CutPins::OnCommandApplied(const ShardCommand& command, const ShardState& state) {
  if (const auto* tick = std::get_if<TickCommand>(&command); tick != nullptr && tick->cut) {
    UpdateCut(*tick->cut);
    if (const auto entry = cuts_.find(tick->cut->id); entry != cuts_.end())
      entry->second.log_expiry = state.time() + kCutLifetime;
  }
  if (!cuts_.empty()) EndObsoleteCuts(command, state);
  const ShardEffects& effects = state.effects();
  if (cuts_.empty()) {
    if (drop_handler_) drop_handler_(effects.drops);
    return;
  }
  for (const RemovedVersion& version : effects.removed_versions) {
    if (FindPinningCut(version) == nullptr) continue;
    const Durability durability = state.map().GetProtection(version.stream).durability;
    if (pinned_versions_.try_emplace(version.object, PinnedVersion{version, durability}).second) {
      release_queues_[version.stream].emplace(version.commit_time, version.object);
    }
  }
  std::vector<DroppedReplica> unpinned_drops;
  for (const DroppedReplica& drop : effects.drops) {
    if (const auto entry = pinned_versions_.find(drop.object); entry != pinned_versions_.end()) {
      entry->second.drops.push_back(drop);
      pinned_bytes_.AddReplicas(entry->second.version.size, entry->second.durability);
      ++pinned_bytes_.replica_count;
    } else {
      unpinned_drops.push_back(drop);
    }
  }
  if (drop_handler_) drop_handler_(unpinned_drops);
}

std::optional<VersionRecord> CutPins::FindPinnedRecord(const ClusterMap& map,
                                                       const std::string& name,
                                                       ObjectId object) const {
  const auto entry = pinned_versions_.find(object);
  if (entry == pinned_versions_.end()) return std::nullopt;
  const RemovedVersion& version = entry->second.version;
  VersionRecord record{.object = {object, name, version.size, 1U << version.chunk_size_log2},
                       .version = version.version,
                       .checksum = version.checksum,
                       .metadata = {.kind = version.kind}};
  for (const DroppedReplica& drop : entry->second.drops) {
    if (map.IsLive(drop.replica.node, drop.replica.incarnation)) {
      record.replicas.push_back(drop.replica);
    }
  }
  return record.replicas.empty() ? std::nullopt : std::optional(std::move(record));
}

void CutPins::EndObsoleteCuts(const ShardCommand& command, const ShardState& state) {
  const bool has_stopped = std::holds_alternative<UpdateMapCommand>(command) &&
                           state.phase_change_time() == state.time() &&
                           state.map().phase != SpacePhase::kRunning;
  const size_t ended_count = std::erase_if(cuts_, [&](const auto& entry) {
    return has_stopped || entry.second.log_expiry <= state.time();
  });
  if (ended_count > 0) cuts_changed_.NotifyAll();
}

const CutScope* CutPins::FindPinningCut(const RemovedVersion& version) const {
  for (const auto& [id, cut] : cuts_) {
    const CutScope& scope = cut.scope;
    if (scope.log_time >= version.commit_time &&
        scope.log_time - version.commit_time <= scope.max_age &&
        (scope.streams.empty() || scope.streams.contains(version.stream))) {
      return &scope;
    }
  }
  return nullptr;
}

void CutPins::ReleaseObject(ObjectId object) {
  const auto entry = pinned_versions_.find(object);
  const PinnedVersion& pinned = entry->second;
  if (drop_handler_) drop_handler_(pinned.drops);
  const uint64_t byte_count = pinned.version.size * pinned.drops.size();
  pinned_bytes_.total -= byte_count;
  pinned_bytes_.replica_count -= pinned.drops.size();
  if (pinned.durability == Durability::kDisk) pinned_bytes_.durable -= byte_count;
  pinned_versions_.erase(entry);
}

bool CutPins::ReleaseUnpinnedObjects() {
  constexpr size_t kMaxVisitsPerStep = 4096;
  size_t visit_count = 0;
  for (auto queue = release_queues_.lower_bound(next_stream_); queue != release_queues_.end();) {
    next_stream_ = queue->first;
    std::multimap<Duration, ObjectId>& objects = queue->second;
    for (auto entry = objects.begin(); entry != objects.end();) {
      if (++visit_count > kMaxVisitsPerStep) return false;
      if (const CutScope* cut = FindPinningCut(pinned_versions_.at(entry->second).version)) {
        entry = objects.upper_bound(cut->log_time);
        continue;
      }
      ReleaseObject(entry->second);
      entry = objects.erase(entry);
    }
    queue = objects.empty() ? release_queues_.erase(queue) : std::next(queue);
  }
  next_stream_.clear();
  return true;
}

Task<> CutPins::MaintainPins() {
  while (!cuts_.empty() || !pinned_versions_.empty()) {
    std::erase_if(cuts_,
                  [this](const auto& entry) { return loop_.HasPassed(entry.second.expiry); });
    const Duration delay = ReleaseUnpinnedObjects() ? kCutLifetime / 15 : Duration();
    co_await cuts_changed_.Wait(loop_.MakeDeadline(delay));
  }
}

}  // namespace rostrum

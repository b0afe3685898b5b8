#include "node/replica/replica_flusher.h"

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "base/for_each_index.h"
#include "base/future.h"
#include "base/scope_exit.h"
#include "store/pack_batch.h"

namespace rostrum {
namespace {

constexpr size_t kFlushBatchSize = 4096;  // Of a request, and of a step of the loop.
constexpr uint64_t kDiskBytesFactor = 2;  // It covers headers and partial sectors.

}  // namespace

ReplicaFlusher::ReplicaFlusher(Rpc& rpc, ClusterView& view, Store& store, ReplicaClaims& claims)
    : rpc_(rpc),
      loop_(rpc.loop()),
      view_(view),
      store_(store),
      claims_(claims),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ReplicaFlusher::HandleListSavedCopies);
  handlers_.Register(this, &ReplicaFlusher::HandleFlushRoles);
}

// The store suspends its writes for a time after a disk error, also if that was transient.
Task<Status> ReplicaFlusher::FlushReplicas() {
  Status status = co_await AttemptFlush(/*is_last_attempt=*/false);
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
  for (bool is_last_attempt = false; !status.ok() && !is_last_attempt;) {
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
    is_last_attempt = loop_.HasPassed(deadline);
    status = co_await AttemptFlush(is_last_attempt);
  }
  if (!claims_.is_stopped() && flush_count_ == 0) release_.Spawn(ReleaseReplicasOnceRunning());
  if (!status.ok() || evicted_count_ == 0) co_return status;
  co_return MakeError(ErrorCode::kBackpressure,
                      "the disk is full, so the flush deleted {} replicas that other nodes have "
                      "saved, and their versions are under-protected",
                      evicted_count_);
}

Task<> ReplicaFlusher::AwaitPartners() {
  while (!loop_.HasPassed(partner_idle_time_))
    co_await Sleep(loop_, loop_.GetTimeUntil(partner_idle_time_));
}

// After a `down` that fails, durable replicas need the disk space again (I19).
Task<> ReplicaFlusher::ReleaseReplicasOnceRunning() {
  // The request for the flush can overtake the map with the new phase.
  co_await Sleep(loop_, view_.settings().failure_timeout);
  while (view_.map().phase != SpacePhase::kRunning) co_await view_.WaitForChange();
  const std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
  for (size_t count = 0; const ObjectId object : objects) {
    if (const HeldReplica* replica = claims_.Find(object))
      store_.ReleaseFlushedCopy(*replica->copy);
    if (++count % kFlushBatchSize == 0) co_await Sleep(loop_, Duration::zero());
  }
}

Task<Status> ReplicaFlusher::AttemptFlush(bool is_last_attempt) {
  release_.CancelAll();
  ++flush_count_;
  store_.SetDiskLimitEnforced(false);
  const ScopeExit end_flush([this] {
    store_.SetDiskLimitEnforced(--flush_count_ == 0);
    store_.SetCompactionReserve(0);
    has_sufficient_space_ = false;
  });
  Status failure;
  std::vector<Entry> entries;
  const Future<std::vector<Status>> answers(loop_);
  EntryList candidates;
  const Future<uint64_t> confirmed_bytes(loop_);
  bool is_short = false;
  TaskGroup queries;
  {
    ++first_pass_count_;
    const ScopeExit end_first_pass([this] {
      --first_pass_count_;
      progressed_.NotifyAll();
    });
    is_short = co_await IsShortOfSpace();
    has_sufficient_space_ = !is_short;
    progressed_.NotifyAll();
    entries = co_await ListEntries();
    if (is_short) {
      candidates = co_await ListEvictionCandidates(entries);
      ReserveCompactionSpace(candidates);
      EntryList unwritten_entries;
      for (Entry& entry : entries) {
        if (entry.redundancy == Redundancy::kNone) unwritten_entries.push_back(&entry);
      }
      // These start early, because a partner may exit before this node's first pass ends.
      const uint64_t unsaved_bytes = co_await CountUnsavedBytes(entries);
      queries.Spawn(ResolveFuture(ConfirmRedundancy(candidates, unsaved_bytes), confirmed_bytes));
      co_await QueryPartners(unwritten_entries, SaveCriterion::kPlanned);
      std::erase_if(unwritten_entries,
                    [](const Entry* entry) { return entry->urgency != Urgency::kSecond; });
      queries.Spawn(ResolveFuture(
          QueryPartners(unwritten_entries, SaveCriterion::kPlannedAfterFirstPass), answers));
    }
    co_await SyncEntries(entries, Urgency::kFirst, failure);
  }
  if (is_short) co_await answers.Wait();
  co_await SyncEntries(entries, Urgency::kUnsavedByPartner, failure);
  if (is_short && failure.ok() && SumSharedRamBytes() > 0) co_await AwaitOtherWriters();
  co_await SyncEntries(entries, Urgency::kSecond, failure);
  if (failure.code() == ErrorCode::kBackpressure && !candidates.empty()) {
    co_await confirmed_bytes.Wait();
    co_await ReplaceRedundantReplicas(entries, candidates, is_last_attempt, failure);
  }
  co_await SyncEntries(entries, Urgency::kSavedByPartner, failure);
  co_return failure;
}

Task<bool> ReplicaFlusher::IsShortOfSpace() {
  const FlushSpace space = co_await store_.MeasureFlushSpace();
  const ClusterMap& map = view_.map();
  const NodeEntry* local_entry = map.FindNode(view_.local_node());
  if (local_entry == nullptr) co_return false;
  // The nodes of one host may share a filesystem.
  const uint64_t node_count = std::ranges::count_if(map.nodes, [&](const auto& node) {
    return node.second.contact.host == local_entry->contact.host;
  });
  co_return kDiskBytesFactor* std::max(space.required_bytes * node_count, SumSharedRamBytes()) >
      space.free_bytes;
}

// What this node holds says nothing about the others, which may each have a full arena.
uint64_t ReplicaFlusher::SumSharedRamBytes() const {
  const NodeEntry* local_entry = view_.map().FindNode(view_.local_node());
  if (local_entry == nullptr || !local_entry->capacity.HasSharedFilesystem()) return 0;
  uint64_t byte_count = 0;
  for (const auto& [node, entry] : view_.map().nodes) {
    if (entry.state != NodeState::kDead && entry.capacity.HasSharedFilesystem())
      byte_count += entry.capacity.ram_bytes;
  }
  return byte_count;
}

// A node that holds little finishes early, and its second replicas would take the space of other
// nodes' first ones. Those nodes are not only its partners, so it watches the filesystem. The wait
// is bounded, because other users write there too.
Task<> ReplicaFlusher::AwaitOtherWriters() {
  const TimePoint deadline = loop_.MakeDeadline(2 * view_.settings().failure_timeout);
  for (uint64_t previous_bytes = UINT64_MAX; !loop_.HasPassed(deadline);) {
    const FlushSpace space = co_await store_.MeasureFlushSpace();
    if (space.required_bytes == 0 || space.free_bytes >= previous_bytes ||
        space.free_bytes > kDiskBytesFactor * SumSharedRamBytes()) {
      break;
    }
    previous_bytes = space.free_bytes;
    co_await Sleep(loop_, 2 * view_.settings().GetSuspicionTimeout());
  }
}

Task<std::vector<ReplicaFlusher::Entry>> ReplicaFlusher::ListEntries() {
  const std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
  std::vector<Entry> entries;
  entries.reserve(objects.size());
  for (const ObjectId object : objects) {
    const HeldReplica* replica = claims_.Find(object);
    if (replica == nullptr) continue;
    const FlushRole& role = replica->flush_role;
    Entry& entry = entries.emplace_back(Entry{object});
    const ObjectDescriptor& descriptor = replica->copy->GetDescriptor();
    entry.disk_size = descriptor.size + GetMaxEntrySize(descriptor);
    entry.is_packable = PackBatch::IsPackable(descriptor);
    if (!store_.IsOnDisk(*replica->copy)) {
      entry.partner = role.partner;
      if (!role.is_first && !view_.map().IsDead(role.partner)) entry.urgency = Urgency::kSecond;
    } else if (!role.is_first && claims_.is_stopped() &&
               view_.map().GetProtection(replica->copy->GetDescriptor().name).durability !=
                   Durability::kDisk) {
      entry.partner = role.partner;
      entry.redundancy = Redundancy::kUnconfirmed;
    }
    if (entries.size() % kFlushBatchSize == 0) co_await Sleep(loop_, Duration::zero());
  }
  co_return entries;
}

Task<> ReplicaFlusher::SyncEntries(std::span<const Entry> entries, Urgency urgency,
                                   Status& failure) {
  constexpr size_t kMaxConcurrency = 1024;  // Small copies share their writes and syncs.
  std::vector<ObjectId> objects;
  for (const Entry& entry : entries) {
    if (entry.urgency == urgency) objects.push_back(entry.object);
  }
  const IndexedOperation sync = [&](size_t index) { return SyncReplica(objects[index], failure); };
  std::ignore = co_await RunForEachIndex(loop_, objects.size(), kMaxConcurrency, sync);
}

// Always succeeds, so that one failure does not cost the other replicas.
Task<Status> ReplicaFlusher::SyncReplica(ObjectId object, Status& failure) {
  co_await Sleep(loop_, Duration::zero());  // FlushCopy does not suspend for a durable copy.
  if (const HeldReplica* replica = claims_.Find(object)) {
    const Status status = co_await store_.FlushCopy(replica->copy);
    // Nothing can be saved of an unreadable copy, and its shard does not count it.
    replica = claims_.Find(object);
    if (!status.ok() && replica != nullptr &&
        replica->claim.condition != CopyCondition::kUnreadable) {
      // A full disk must not hide an error that a later attempt may not have.
      if (failure.ok() || status.code() != ErrorCode::kBackpressure) failure = status;
      has_sufficient_space_ = false;
    }
  }
  co_return Status();
}

// The process is about to exit, so this loses no more than if the replica had never been spilled.
Task<> ReplicaFlusher::ReplaceRedundantReplicas(std::span<const Entry> entries,
                                                EntryList candidates, bool is_last_attempt,
                                                Status& failure) {
  for (size_t index = 0; index < candidates.size() && failure.code() == ErrorCode::kBackpressure;) {
    const uint64_t unsaved_bytes = co_await CountUnsavedBytes(entries);
    if (unsaved_bytes == 0) break;
    std::vector<std::shared_ptr<Copy>> evicted_copies;
    for (uint64_t evicted_bytes = 0; index < candidates.size() && evicted_bytes < unsaved_bytes;) {
      const Entry& entry = *candidates[index++];
      if (index % kFlushBatchSize == 0) co_await Sleep(loop_, Duration::zero());
      const HeldReplica* replica = claims_.Find(entry.object);
      if (replica == nullptr || entry.redundancy != Redundancy::kConfirmed) continue;
      evicted_bytes += entry.disk_size;
      evicted_copies.push_back(replica->copy);
      claims_.Delete(entry.object);
      ++evicted_count_;
    }
    store_.SetCompactionReserve(0);
    co_await store_.ReclaimDiskSpace(std::move(evicted_copies));
    // A later attempt may get further confirmations.
    if (index < candidates.size() || !is_last_attempt) ReserveCompactionSpace(candidates);
    co_await SyncEntries(entries, Urgency::kFirst, failure);
    co_await SyncEntries(entries, Urgency::kUnsavedByPartner, failure);
    co_await SyncEntries(entries, Urgency::kSecond, failure);
  }
  if (is_last_attempt) store_.SetCompactionReserve(0);
}

Task<uint64_t> ReplicaFlusher::CountUnsavedBytes(std::span<const Entry> entries) {
  uint64_t byte_count = 0;
  for (size_t count = 0; const Entry& entry : entries) {
    if (++count % kFlushBatchSize == 0) co_await Sleep(loop_, Duration::zero());
    const HeldReplica* replica = claims_.Find(entry.object);
    if (replica != nullptr && entry.urgency != Urgency::kSavedByPartner &&
        !store_.IsOnDisk(*replica->copy))
      byte_count += entry.disk_size;
  }
  co_return byte_count + byte_count / 16;  // Blocks are padded to whole sectors.
}

Task<ReplicaFlusher::EntryList> ReplicaFlusher::ListEvictionCandidates(std::span<Entry> entries) {
  std::map<uint64_t, EntryList> entries_by_file;
  for (size_t count = 0; Entry & entry : entries) {
    if (++count % kFlushBatchSize == 0) co_await Sleep(loop_, Duration::zero());
    const HeldReplica* replica = claims_.Find(entry.object);
    if (entry.redundancy != Redundancy::kNone && replica != nullptr &&
        store_.IsOnDisk(*replica->copy))
      entries_by_file[store_.GetSpillFileNumber(*replica->copy)].push_back(&entry);
  }
  EntryList candidates;
  for (const auto& [number, file_entries] : entries_by_file)
    candidates.insert(candidates.end(), file_entries.begin(), file_entries.end());
  co_return candidates;
}

// Evicting a small replica frees space only once the rest of its block has been written again.
void ReplicaFlusher::ReserveCompactionSpace(const EntryList& candidates) {
  constexpr uint64_t kReserveBytes = 512 * kKiB;  // More than the largest block of a pack file.
  const bool has_small_replica = std::ranges::any_of(candidates, &Entry::is_packable);
  store_.SetCompactionReserve(has_small_replica ? kReserveBytes : 0);
}

// The partners read what they confirm, which can be far more than this node could use.
Task<uint64_t> ReplicaFlusher::ConfirmRedundancy(EntryList candidates, uint64_t byte_count) {
  uint64_t confirmed_bytes = 0;
  for (auto next = candidates.begin(); next != candidates.end() && confirmed_bytes < byte_count;) {
    EntryList entries;
    for (uint64_t bytes = confirmed_bytes; next != candidates.end() && bytes < byte_count; ++next) {
      if (!view_.IsResponsive((*next)->partner)) continue;
      bytes += (*next)->disk_size;
      entries.push_back(*next);
    }
    co_await QueryPartners(entries, SaveCriterion::kSyncedAndKept);
    for (const Entry* entry : entries) {
      if (entry->redundancy == Redundancy::kConfirmed) confirmed_bytes += entry->disk_size;
    }
  }
  co_return confirmed_bytes;
}

Task<std::vector<Status>> ReplicaFlusher::QueryPartners(const EntryList& entries,
                                                        SaveCriterion criterion) {
  std::map<NodeId, EntryList> entries_by_partner;
  for (Entry* entry : entries) {
    if (view_.IsResponsive(entry->partner)) entries_by_partner[entry->partner].push_back(entry);
  }
  std::vector<Task<Status>> queries;
  queries.reserve(entries_by_partner.size());
  for (auto& [partner, partner_entries] : entries_by_partner)
    queries.push_back(QueryPartner(partner, std::move(partner_entries), criterion));
  return RunAll(loop_, std::move(queries));
}

void ReplicaFlusher::HandleFlushRoles(const FlushRolesNotice& notice) {
  // A node that may evict a replica must never confirm it, or two holders could both evict theirs.
  if (claims_.is_stopped()) return;
  for (const auto& [object, role] : notice.assignments) {
    if (HeldReplica* replica = claims_.Find(object)) replica->flush_role = role;
  }
}

Task<Status> ReplicaFlusher::QueryPartner(NodeId partner, EntryList entries,
                                          SaveCriterion criterion) {
  for (std::span<Entry*> remaining = entries; !remaining.empty();) {
    const std::span<Entry*> batch = remaining.first(std::min(remaining.size(), kFlushBatchSize));
    ListSavedCopiesRequest request{.criterion = criterion,
                                   .is_first_batch = remaining.size() == entries.size()};
    for (const Entry* entry : batch) request.objects.push_back(entry->object);
    Result<std::vector<ObjectId>> saved_objects = co_await rpc_.Call(
        partner, request, loop_.MakeDeadline(view_.settings().failure_timeout / 2));
    if (saved_objects.code() == ErrorCode::kBackpressure) continue;
    ROSTRUM_CO_RETURN_IF_ERROR(saved_objects);
    std::ranges::sort(*saved_objects);
    for (Entry* entry : batch) {
      const bool is_saved = std::ranges::binary_search(*saved_objects, entry->object);
      if (criterion == SaveCriterion::kSyncedAndKept) {
        if (is_saved) entry->redundancy = Redundancy::kConfirmed;
      } else if (is_saved) {
        entry->urgency = Urgency::kSavedByPartner;
      } else if (criterion == SaveCriterion::kPlannedAfterFirstPass) {
        entry->urgency = Urgency::kUnsavedByPartner;
      }
    }
    remaining = remaining.subspan(batch.size());
  }
  co_return Status();
}

Task<Result<std::vector<ObjectId>>> ReplicaFlusher::HandleListSavedCopies(
    ListSavedCopiesRequest request) {
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout());
  const bool requires_sync = request.criterion == SaveCriterion::kSyncedAndKept;
  if (requires_sync) partner_idle_time_ = deadline + view_.settings().GetSuspicionTimeout() / 2;
  // A signal for all nodes reaches some a little later. Only a sender's first batch waits for it.
  if (flush_count_ == 0 && request.is_first_batch) co_await progressed_.Wait(deadline);
  while (request.criterion != SaveCriterion::kPlanned && first_pass_count_ > 0 &&
         (requires_sync || !has_sufficient_space_)) {
    if (loop_.HasPassed(deadline))
      co_return Status(ErrorCode::kBackpressure, "the node is flushing its first replicas");
    co_await progressed_.Wait(deadline);
  }
  const bool will_save_all = has_sufficient_space_ && store_.GetUsage().disk_error.empty();
  const auto is_unsaved = [&](ObjectId object) {
    const HeldReplica* replica = claims_.Find(object);
    if (replica == nullptr || replica->claim.condition != CopyCondition::kIntact) return true;
    if (requires_sync) return !replica->flush_role.is_first || !store_.IsSynced(*replica->copy);
    return !will_save_all && !store_.IsOnDisk(*replica->copy);
  };
  std::erase_if(request.objects, is_unsaved);
  if (requires_sync) {
    const bool is_checked = co_await checker_.CheckCopies(request.objects, deadline);
    if (!is_checked) co_return Status(ErrorCode::kBackpressure, "the node is reading its replicas");
    std::erase_if(request.objects, [&](ObjectId object) {
      return is_unsaved(object) || !checker_.IsIntact(object);
    });
  }
  co_return std::move(request.objects);
}

}  // namespace rostrum

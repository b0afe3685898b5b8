#include "node/replica/replica_flusher.h"

#include <algorithm>
#include <array>
#include <map>

#include "base/errors.h"
#include "base/for_each_index.h"
#include "base/future.h"
#include "base/scope_exit.h"

namespace rostrum {
namespace {

constexpr size_t kBatchSize = 4096;  // Of a request, and of a step of the loop.

}  // namespace

ReplicaFlusher::ReplicaFlusher(Rpc& rpc, ClusterView& view, Store& store, ReplicaClaims& claims)
    : rpc_(rpc),
      loop_(rpc.loop()),
      view_(view),
      store_(store),
      claims_(claims),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ReplicaFlusher::HandleListSavedCopies);
}

// The store suspends its writes for a time after a disk error, also if that was transient.
Task<Status> ReplicaFlusher::FlushReplicas() {
  const Status first_status = co_await AttemptFlush();
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
  for (Status status = first_status; !status.ok();) {
    if (loop_.HasPassed(deadline)) co_return first_status;
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
    status = co_await AttemptFlush();
  }
  co_return Status();
}

Task<Status> ReplicaFlusher::AttemptFlush() {
  static constexpr std::array kUrgenciesOfUnsaved = {Urgency::kFirst, Urgency::kUnsavedByPartner,
                                                     Urgency::kSecond};
  ++flush_count_;
  store_.SetDiskLimitEnforced(false);
  const ScopeExit end_flush([this] {
    store_.SetDiskLimitEnforced(--flush_count_ == 0);
    has_ample_space_ = false;
  });
  Status failure;
  std::vector<Entry> entries;
  const Future<std::vector<Status>> answers(loop_);
  TaskGroup queries;
  {
    ++first_pass_count_;
    const ScopeExit end_first_pass([this] {
      --first_pass_count_;
      progressed_.NotifyAll();
    });
    const bool is_short = co_await IsShortOfSpace();
    has_ample_space_ = !is_short;
    progressed_.NotifyAll();
    entries = co_await ListEntries();
    if (is_short) {
      co_await QueryPartners(entries, /*awaits_first_pass=*/false);
      // Started now, because a partner may exit before this node's first pass ends.
      queries.Spawn(ResolveFuture(QueryPartners(entries, /*awaits_first_pass=*/true), answers));
    }
    co_await SyncEntries(entries, Urgency::kFirst, failure);
  }
  if (queries.GetTaskCount() > 0) co_await answers.Wait();
  co_await SyncEntries(entries, Urgency::kUnsavedByPartner, failure);
  co_await SyncEntries(entries, Urgency::kSecond, failure);
  if (failure.code() == ErrorCode::kBackpressure && EvictRedundantReplicas(entries)) {
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());  // The disk removes the files.
    for (const Urgency urgency : kUrgenciesOfUnsaved)
      co_await SyncEntries(entries, urgency, failure);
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
  // The factor covers headers and partial sectors.
  co_return 2 * space.required_bytes* node_count > space.free_bytes;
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
    if (!store_.IsOnDisk(*replica->copy)) {
      entry.partner = role.partner;
      if (!role.is_first && !view_.map().IsDead(role.partner)) entry.urgency = Urgency::kSecond;
    } else if (!role.is_first && claims_.is_stopped() &&
               view_.map().GetProtection(replica->copy->GetDescriptor().name).durability !=
                   Durability::kDisk) {
      entry.partner = role.partner;
      entry.redundancy = Redundancy::kUnconfirmed;
    }
    if (entries.size() % kBatchSize == 0) co_await Sleep(loop_, Duration::zero());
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
  co_await Sleep(loop_, Duration::zero());  // SyncCopy does not suspend for a durable copy.
  if (const HeldReplica* replica = claims_.Find(object)) {
    const Status status = co_await store_.SyncCopy(replica->copy);
    // Nothing can be saved of an unreadable copy, and its shard does not count it.
    replica = claims_.Find(object);
    if (!status.ok() && replica != nullptr &&
        replica->claim.condition != CopyCondition::kUnreadable) {
      failure = status;
      has_ample_space_ = false;
    }
  }
  co_return Status();
}

// The process is about to exit, so this loses no more than if the replica had never been spilled.
bool ReplicaFlusher::EvictRedundantReplicas(std::span<const Entry> entries) {
  uint64_t missing_bytes = 0;
  for (const Entry& entry : entries) {
    const HeldReplica* replica = claims_.Find(entry.object);
    if (replica != nullptr && entry.urgency != Urgency::kSavedByPartner &&
        !store_.IsOnDisk(*replica->copy))
      missing_bytes += replica->copy->GetDescriptor().size;
  }
  uint64_t evicted_bytes = 0;
  for (const Entry& entry : entries) {
    const HeldReplica* replica = claims_.Find(entry.object);
    if (evicted_bytes >= missing_bytes) break;
    if (replica == nullptr || entry.redundancy != Redundancy::kConfirmed) continue;
    evicted_bytes += replica->copy->GetDescriptor().size;
    claims_.Delete(entry.object);
  }
  return evicted_bytes > 0;
}

Task<std::vector<Status>> ReplicaFlusher::QueryPartners(std::span<Entry> entries,
                                                        bool awaits_first_pass) {
  std::map<std::pair<NodeId, SaveCriterion>, EntryList> entries_by_query;
  for (Entry& entry : entries) {
    if (!view_.IsResponsive(entry.partner)) continue;
    if (entry.redundancy != Redundancy::kNone) {
      if (awaits_first_pass)
        entries_by_query[{entry.partner, SaveCriterion::kSyncedAndKept}].push_back(&entry);
    } else if (!awaits_first_pass) {
      entries_by_query[{entry.partner, SaveCriterion::kPlanned}].push_back(&entry);
    } else if (entry.urgency == Urgency::kSecond) {
      entries_by_query[{entry.partner, SaveCriterion::kPlannedAfterFirstPass}].push_back(&entry);
    }
  }
  std::vector<Task<Status>> queries;
  for (auto& [query, query_entries] : entries_by_query)
    queries.push_back(QueryPartner(query.first, std::move(query_entries), query.second));
  return RunAll(loop_, std::move(queries));
}

Task<Status> ReplicaFlusher::QueryPartner(NodeId partner, EntryList entries,
                                          SaveCriterion criterion) {
  for (std::span<Entry*> remaining = entries; !remaining.empty();) {
    const std::span<Entry*> batch = remaining.first(std::min(remaining.size(), kBatchSize));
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
  // A signal for all nodes reaches some a little later. Only a sender's first batch waits for it.
  if (flush_count_ == 0 && request.is_first_batch) co_await progressed_.Wait(deadline);
  const bool requires_sync = request.criterion == SaveCriterion::kSyncedAndKept;
  while (request.criterion != SaveCriterion::kPlanned && first_pass_count_ > 0 &&
         (requires_sync || !has_ample_space_)) {
    if (loop_.HasPassed(deadline))
      co_return Status(ErrorCode::kBackpressure, "the node is flushing its first replicas");
    co_await progressed_.Wait(deadline);
  }
  const bool will_save_all = has_ample_space_ && store_.GetUsage().disk_error.empty();
  std::erase_if(request.objects, [&](ObjectId object) {
    const HeldReplica* replica = claims_.Find(object);
    if (replica == nullptr || replica->claim.condition != CopyCondition::kIntact) return true;
    if (requires_sync) return !replica->flush_role.is_first || !store_.IsSynced(*replica->copy);
    return !will_save_all && !store_.IsOnDisk(*replica->copy);
  });
  co_return std::move(request.objects);
}

}  // namespace rostrum

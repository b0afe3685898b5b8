#pragma once

#include <span>
#include <vector>

#include "net/rpc.h"
#include "node/replica/replica_claims.h"
#include "node/replica/saved_copy_checker.h"
#include "protocol/flush_roles.h"

namespace rostrum {

// When a copy counts as saved. The last two wait for the node's first pass, and fail with
// kBackpressure if it takes long.
enum class SaveCriterion : uint8_t {
  kPlanned,  // It is on disk, or the running flush has space for every replica.
  kPlannedAfterFirstPass,
  kSyncedAndKept,  // It is synced and has been read back, and its FlushRole is first.
};

// Returns those of `objects` that the node has saved.
struct ListSavedCopiesRequest {
  static constexpr MessageType kType{Plane::kData, "ListSavedCopies"};
  using Reply = std::vector<ObjectId>;

  std::vector<ObjectId> objects;
  SaveCriterion criterion{};
  bool is_first_batch = false;
};

// Syncs every replica to disk before a shutdown. All nodes may do that at once and run out of time
// or space, so the order aims to save one replica of every version first:
//   1. The node writes the replicas whose FlushRole is first, and then the others.
//   2. If it is short of space, it asks the other holders, its *partners*, and writes last what
//     they have saved.
//   3. If its last flush would still lose versions, it deletes spilled replicas that a partner has
//     synced, and writes the unsaved ones into that space.
class ReplicaFlusher {
 public:
  ReplicaFlusher(Rpc& rpc, ClusterView& view, Store& store, ReplicaClaims& claims);

  // Continues with the other replicas after an error, and retries for a failure timeout. Fails as
  // Store::FlushCopy does.
  Task<Status> FlushReplicas();
  // Returns once no other node's last flush is asking for confirmations.
  Task<> AwaitPartners();

 private:
  // In the order of the writes.
  enum class Urgency : uint8_t { kFirst, kUnsavedByPartner, kSecond, kSavedByPartner };
  enum class Redundancy : uint8_t { kNone, kUnconfirmed, kConfirmed };

  struct Entry {
    ObjectId object;
    NodeId partner{};  // 0 if no other holder affects the order.
    uint64_t disk_size = 0;
    bool is_packable = false;
    Urgency urgency{};
    Redundancy redundancy{};  // Of a spilled replica whose role is not first.
  };
  using EntryList = std::vector<Entry*>;

  Task<Status> AttemptFlush(bool is_last_attempt);
  Task<> ReleaseReplicasOnceRunning();
  Task<bool> IsShortOfSpace();
  // Returns the RAM of all nodes with --spill-dir, or 0 if this node is not one of them.
  uint64_t SumSharedRamBytes() const;
  Task<> AwaitOtherWriters();
  Task<std::vector<Entry>> ListEntries();
  Task<> SyncEntries(std::span<const Entry> entries, Urgency urgency, Status& failure);
  Task<Status> SyncReplica(ObjectId object, Status& failure);
  // Syncs the entries that no node is known to have saved, in the space of confirmed `candidates`.
  Task<> ReplaceRedundantReplicas(std::span<const Entry> entries, EntryList candidates,
                                  bool is_last_attempt, Status& failure);
  Task<uint64_t> CountUnsavedBytes(std::span<const Entry> entries);
  // Returns the entries that may be redundant. Those that share a file are adjacent.
  Task<EntryList> ListEvictionCandidates(std::span<Entry> entries);
  void ReserveCompactionSpace(const EntryList& candidates);
  // These record the partners' answers in the entries.
  Task<std::vector<Status>> QueryPartners(const EntryList& entries, SaveCriterion criterion);
  Task<Status> QueryPartner(NodeId partner, EntryList entries, SaveCriterion criterion);
  // Stops at about `byte_count` confirmed bytes, and returns their number.
  Task<uint64_t> ConfirmRedundancy(EntryList candidates, uint64_t byte_count);
  void HandleFlushRoles(const FlushRolesNotice& notice);
  Task<Result<std::vector<ObjectId>>> HandleListSavedCopies(ListSavedCopiesRequest request);

  Rpc& rpc_;
  EventLoop& loop_;
  ClusterView& view_;
  Store& store_;
  ReplicaClaims& claims_;
  size_t flush_count_ = 0;
  size_t first_pass_count_ = 0;  // The flushes that have not finished their first replicas.
  size_t evicted_count_ = 0;     // The replicas that ReplaceRedundantReplicas has deleted.
  bool has_sufficient_space_ = false;
  Notifier progressed_{loop_};
  SavedCopyChecker checker_{loop_, store_, view_.settings().failure_timeout};
  TimePoint
      partner_idle_time_;  // In the future while a further request for confirmations is likely.
  TaskGroup release_;
  RpcHandlers handlers_;
};

}  // namespace rostrum

#pragma once

#include <span>
#include <vector>

#include "net/rpc.h"
#include "node/replica/replica_claims.h"

namespace rostrum {

// When a copy counts as saved. The last two wait for the node's first pass, and fail with
// kBackpressure if it takes long.
enum class SaveCriterion : uint8_t {
  kPlanned,  // It is on disk, or the running flush has space for every replica.
  kPlannedAfterFirstPass,
  kSyncedAndKept,  // It is synced, and the node never evicts it.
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
// or space, so each starts with the replicas whose FlushRole is first. A node that is short of
// space also asks the other holders, and writes last what they have saved. If its last flush would
// still lose versions, they replace spilled replicas that another holder has synced.
class ReplicaFlusher {
 public:
  ReplicaFlusher(Rpc& rpc, ClusterView& view, Store& store, ReplicaClaims& claims);

  // Continues with the other replicas after an error, and retries for a failure timeout.
  Task<Status> FlushReplicas();

 private:
  // In the order of the writes.
  enum class Urgency : uint8_t { kFirst, kUnsavedByPartner, kSecond, kSavedByPartner };
  enum class Redundancy : uint8_t { kNone, kUnconfirmed, kConfirmed };

  struct Entry {
    ObjectId object;
    NodeId partner{};  // 0 if no other holder affects the order.
    Urgency urgency{};
    Redundancy redundancy{};  // Of a spilled replica whose role is not first.
  };
  using EntryList = std::vector<Entry*>;

  Task<Status> AttemptFlush();
  Task<bool> IsShortOfSpace();
  Task<std::vector<Entry>> ListEntries();
  Task<> SyncEntries(std::span<const Entry> entries, Urgency urgency, Status& failure);
  Task<Status> SyncReplica(ObjectId object, Status& failure);
  // Returns whether it has freed space for the entries that no node is known to have saved.
  bool EvictRedundantReplicas(std::span<const Entry> entries);
  // Records the partners' answers in `entries`.
  Task<std::vector<Status>> QueryPartners(std::span<Entry> entries, bool awaits_first_pass);
  Task<Status> QueryPartner(NodeId partner, EntryList entries, SaveCriterion criterion);
  Task<Result<std::vector<ObjectId>>> HandleListSavedCopies(ListSavedCopiesRequest request);

  Rpc& rpc_;
  EventLoop& loop_;
  ClusterView& view_;
  Store& store_;
  ReplicaClaims& claims_;
  size_t flush_count_ = 0;
  size_t first_pass_count_ = 0;  // The flushes that have not finished their first replicas.
  bool has_ample_space_ = false;
  Notifier progressed_{loop_};
  RpcHandlers handlers_;
};

}  // namespace rostrum

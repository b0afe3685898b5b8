#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "node/replica/replica_claims.h"
#include "node/replica/replica_overflow.h"
#include "protocol/admission_messages.h"

namespace rostrum {

// Gives repair priority over puts for this node's capacity, and rearranges replicas if the free
// capacity is in the wrong tier or on other nodes. Capacity stays reserved only while repairs
// succeed, so a repair that cannot fit never blocks the puts that would drain the space (P4).
class RepairAdmission {
 public:
  // Copies and offers the version. Fails with kBackpressure if it does not fit.
  using Attempt = std::function<Task<Status>()>;

  RepairAdmission(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                  ReplicaClaims& claims, ReplicaOverflow& overflow);

  CopyPurpose GetPurpose(const ReplicateVersionRequest& request) const;

  // Reserves capacity for `request` and the shard's further repairs, and runs `attempt` at least
  // once.
  Task<Status> RunRepair(const ReplicateVersionRequest& request, const Attempt& attempt);
  // Moves other replicas to RAM if the disk has no space for `object`. Spill leaves that space free
  // until the result is destroyed.
  Task<std::shared_ptr<void>> ProvideDiskSpace(const ObjectDescriptor& object);

  // Call it after the store has refused a put's copy. If that was admitted, the free RAM is
  // fragmented or pinned, so this provides disk space for the put's next attempts.
  void HandleRefusedPut(const ObjectDescriptor& object, CopyPurpose purpose);
  // Call it after the store has admitted a put's copy.
  void RecordAdmittedPut() { late_repair_deadline_ = {}; }
  void HandleReserveNotice(const ReserveForRepairNotice& notice);

 private:
  struct ShardReservation {
    uint64_t share_bytes = 0;          // From the last request.
    uint64_t formerly_held_bytes = 0;  // From the last notice.
    uint64_t share_count = 0;          // The copies in `share_bytes`, unless that is 0.
    uint64_t formerly_held_count = 0;  // Likewise.
    bool has_durable_repair = false;
    TimePoint notice_expiry_time;
    size_t active_count = 0;
    TimePoint expiry_time;  // Applies while no repair is active.
  };

  TimePoint MakeExpiryTime() const;
  bool IsReplacingOneNode() const;
  // True if shards that have not asked yet may need all of this node's free capacity.
  bool MayAwaitLateRepairs() const;
  void IntersectFormerHolders(const std::vector<NodeId>& former_holders);
  Task<> UpdateDrainedNode(std::optional<NodeId> holder);
  void UpdateReserve();
  Task<> ReserveAfterJoining();
  Task<> ReserveDuringColdStart();
  Task<> ExpireReservations();
  Task<> HoldDiskSpace(ObjectDescriptor object);

  // Spill leaves `byte_count` more bytes free until the result is destroyed.
  std::shared_ptr<void> ReserveDiskSpace(uint64_t byte_count);
  Task<Result<uint64_t>> MoveToMemory(std::shared_ptr<Copy> replica);
  Task<Status> AttemptWithDiskSpace(const ReplicateVersionRequest& request, const Attempt& attempt);
  // Moves about `byte_count` bytes of replicas that need not be durable from the disk to RAM.
  Task<> FreeDiskSpace(uint64_t byte_count);

  // Moves smaller replicas to other nodes until the repair fits.
  Task<Status> AttemptWithCompaction(const ReplicateVersionRequest& request,
                                     const Attempt& attempt);
  Task<Status> MoveToAnotherNode(std::shared_ptr<Copy> replica);
  Task<std::shared_ptr<Copy>> ChooseSmallerReplica(uint64_t size);

  // Returns the next listed replica of the current pass over them, or null. A scan that began at
  // `scan_start_time` starts at most one new pass.
  Task<std::shared_ptr<Copy>> TakeCandidate(TimePoint scan_start_time);

  EventLoop& loop_;
  Rpc& rpc_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaOverflow& overflow_;
  std::map<GroupId, ShardReservation> reservations_;
  bool is_restoring_ = false;  // From joining until the repairs stop arriving.
  // Until then, the restoration of one node's replicas continues after a pause, as when a shard's
  // log stalls. A put ends it, because the restoration would then take the next stage's reserve.
  TimePoint late_repair_deadline_;
  RepairReserve joining_reserve_;
  // The nodes that held every version that this one has been asked for since it joined. Only a node
  // that joined empty can replace another, and it has no value here until its first request.
  std::optional<std::vector<NodeId>> common_former_holders_;
  // Until then, a node that rejoined with its data restores only its own replicas. In a rolling
  // restart, those of the next node would take the next stage's reserve, and never move back.
  TimePoint foreign_restoration_time_;
  // Set while this node, since it was empty, has been asked only for that draining node's replicas.
  // This node is at least as large.
  std::optional<NodeId> drained_node_;
  uint64_t inline_bytes_ = 0;  // Of the active repairs.
  uint64_t inline_count_ = 0;
  uint64_t reserved_disk_bytes_ = 0;
  uint64_t compaction_bytes_ = 0;  // The size of the repair for which replicas are moving, or 0.
  Duration compaction_backoff_{};
  TimePoint next_compaction_time_;
  std::vector<ObjectId> candidates_;
  TimePoint next_pass_time_;
  TaskGroup disk_space_holder_;
  TaskGroup expiry_;
  TaskGroup join_watcher_;
};

}  // namespace rostrum

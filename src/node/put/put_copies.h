#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/notifier.h"
#include "node/put/put_target.h"
#include "protocol/admission_class.h"

namespace rostrum {

// The copies of one uncommitted object: a first copy, on this node if it has capacity, and remote
// replicas in other failure domains. In the background it applies the actions of PlanTargets.
// Its destructor tells every holder how the put ended.
class PutCopies {
 public:
  // `inline_data` is the object if that is inline, and must outlive this instance.
  PutCopies(PutServices& services, ObjectDescriptor object, ByteView inline_data);
  ~PutCopies();

  const ObjectDescriptor& object() const { return object_; }
  const std::shared_ptr<Copy>& local_copy() const { return progress_.local_copy; }

  // Creates the local copy if possible, and starts to place the others. With `may_forward`, it
  // prefers RAM on another node to the local disk.
  Task<> Start(bool may_forward);
  // Asks the shard which members of the groups will receive the object, unless that costs more than
  // it gains. Their assigners then count it as those members' work.
  void RequestPlan();

  // Returns once enough domains have reserved capacity. Fails with kBackpressure or kUnavailable at
  // `deadline`, or earlier once no candidate is left.
  Task<Status> AwaitReservations(TimePoint deadline);

  // The node to which the client writes the object. Requires the local copy or the reservations.
  NodeId GetEntryNode() const { return progress_.entry_node.value(); }

  // Returns claims on complete copies with `checksum` in enough domains.
  Task<Result<std::vector<ReplicaClaim>>> AwaitClaims(uint64_t checksum, TimePoint deadline);

  // When AwaitClaims was first called, and when it last returned claims.
  TimePoint claim_wait_start_time() const { return claim_wait_start_time_.value(); }
  TimePoint claim_time() const { return claim_time_; }

  // Replaces the copies whose claims the shard did not find valid.
  void DiscardClaimsExcept(std::span<const ReplicaId> valid_replicas);

  // While it is true, one copy suffices.
  void SetReliesOnLineage(bool relies_on_lineage) {
    relies_on_lineage_ = relies_on_lineage;
    progress_.changed.NotifyAll();
  }
  bool relies_on_lineage() const { return relies_on_lineage_; }
  // A target on `ignored_node` does not count.
  bool IsDomainCovered(DomainId domain, std::optional<NodeId> ignored_node = {}) const;
  const AdmissionClass& admission() const { return admission_; }
  // Call it before Start.
  void set_admission(const AdmissionClass& admission) { admission_ = admission; }

  void MarkCommitted(Version version, std::vector<ReplicaId> replicas);

 private:
  using TargetFilter = bool (PutTarget::*)() const;
  using TargetList = std::list<PutTarget>;

  Protection GetProtection() const {
    Protection protection = services_.view.map().GetProtection(object_.name);
    if (relies_on_lineage_) protection.replica_count = 1;
    if (admission_.regeneration) {
      protection.durability =
          std::max(protection.durability, admission_.regeneration->min_durability);
    }
    return protection;
  }
  Duration GetMaxConsumerQueryDelay() const {
    return services_.view.settings().GetSuspicionTimeout() / 2;
  }
  bool CoversEnoughDomains(TargetFilter filter) const;
  bool HasNoCandidate() const;
  bool LacksReservations() const;  // Stalled targets count, too.

  void RecordRefusal(NodeId node, const Status& refusal);
  Task<> MaintainTargets();
  Task<> ForwardViewChanges();
  void UpdateState();
  void ApplyAction(const PutAction& action);
  void DecideHedge(TargetList::iterator hedge, const PutAction& action);
  void DelayNextTrial(PutTarget& slow_target);
  void RemoveTarget(TargetList::iterator target);
  void RecordFailure(const PutTarget& target);
  Task<> CheckLocalCopy();
  Task<> QueryConsumers(Duration wait_time);

  // A trial may share the domain and the rack of the target on `slow_node`.
  bool IsCandidate(std::optional<NodeId> slow_node, NodeId node, DomainId domain) const;
  RackSpread::NodeList ListHolders(std::optional<NodeId> slow_node) const;
  std::optional<NodeId> ChooseConsumerNode();
  std::optional<NodeId> ChooseStandbyNode(std::optional<NodeId> slow_node);
  void AddTarget(NodeId node, bool is_for_consumer, PutTarget::Role role);
  std::vector<NodeId> ListSources() const;

  Task<Result<ReplicaClaim>> ClaimLocalCopy(uint64_t checksum, TimePoint deadline);
  Task<Result<ReplicaClaim>> ClaimDurableLocalCopy();
  // Fails once targets have replaced the local copy after its disk has hung, and never succeeds.
  Task<Result<ReplicaClaim>> HedgeLocalSync();
  std::vector<ReplicaClaim> SubmitTargetClaims();
  Status DescribeFailure() const;
  PutEndedNotice MakeEndNotice(NodeId holder) const;

  PutServices& services_;
  const ObjectDescriptor object_;
  const ByteView inline_data_;
  bool relies_on_lineage_ = false;
  AdmissionClass admission_;
  std::vector<NodeId> consumer_nodes_;
  std::vector<NodeId> tried_consumer_nodes_;
  PutProgress progress_;
  PutState state_;
  Duration consumer_query_delay_ = GetMaxConsumerQueryDelay();
  std::optional<DomainId> local_domain_;  // Set while the local copy counts as protection.
  std::vector<NodeId> avoided_entry_nodes_;
  std::vector<NodeId> failed_nodes_;    // Not tried again before `retry_time_`.
  TimePoint retry_time_ = kNoDeadline;  // Set while no candidate is left.
  uint32_t busy_node_count_ = 0;        // The targets that have declined for a busy link.
  bool has_reserved_ = false;           // AwaitReservations has succeeded.
  std::optional<TimePoint> claim_wait_start_time_;
  TimePoint claim_time_;
  Status last_refusal_;
  TimePoint refusal_expiry_time_;  // An older refusal no longer explains a timeout.
  Status last_failure_;
  Status entry_failure_;  // The only copy that receives the client's bytes is gone.
  Version committed_version_ = 0;
  std::vector<ReplicaId> committed_replicas_;
  Notifier targets_updated_;
  TargetList targets_;
  TaskGroup maintenance_;
  TaskGroup local_copy_check_;
  std::shared_ptr<void> consumer_change_listener_;
};

}  // namespace rostrum

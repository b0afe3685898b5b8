#pragma once

#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "directory/subscription/member_model.h"
#include "directory/subscription/pattern_index.h"
#include "directory/subscription/put_schedule.h"
#include "directory/subscription/slow_paths.h"

namespace rostrum {

// Balances one group, from the reports of its members' nodes. It has four rules:
//  - A put that asks stays with its name's owner, unless that would finish well after an even
//    split.
//  - A version whose transfer lags goes to a member that would receive it much sooner.
//  - Queued versions go to a member that would finish them clearly sooner.
//  - Future versions of a name go to another member if that makes the weighted loads more even.
//
// All of this is soft state. Without an assigner, names stay where they are, and the shards hash
// new ones. See journal/group-assigner.md.
class GroupAssigner {
 public:
  GroupAssigner(EventLoop& loop, const ClusterView& view, const GroupTunables& tunables,
                std::string group)
      : loop_(loop), view_(view), tunables_(tunables), group_(std::move(group)) {}

  Result<MemberAdvice> AcceptReport(ReportMemberRequest report);
  void RemoveMember(SubscriptionId id, uint32_t attempt);
  // Removes the members that have stopped reporting, and the plans whose puts seem to have failed.
  void RemoveExpiredEntries();
  bool IsEmpty() const { return members_.empty(); }

  // Returns no value if no responsive member matches the name.
  std::optional<SubscriptionId> PlanVersion(const PlanVersionRequest& request);

  // The member's next report removes it. Returns false for an unknown one.
  bool BeginEviction(SubscriptionId id);
  bool IsEvicting(SubscriptionId id) const { return evicted_members_.contains(id); }
  std::vector<MemberSummary> ListMembers();
  // Returns one sentence for each of the first members that delay versions.
  std::vector<std::string> ListProblems();

 private:
  using Work = PutSchedule::Work;

  // Computed over all members, at most once per report interval.
  struct Summary {
    MemberSpeeds median;
    double version_rate = 0;  // The sums of the members' speeds, per second.
    double byte_rate = 0;
    double min_load = 0;  // Relative to the weights, among those that can take names.
    double mean_load = 0;
    double name_count = 0;
    TimePoint expiry;
  };

  struct Candidate {
    MemberModel* member = nullptr;
    MemberForecast forecast;
  };

  MemberModel* FindMember(SubscriptionId id);
  void EraseMember(SubscriptionId id);
  void AddPlan(MemberModel& member, ObjectId object, PlannedTransfer transfer);
  PlannedTransfer RemovePlan(ObjectId object);
  void RecordProgress(MemberModel& member, const ReportMemberRequest& report);
  void AdoptTransfer(MemberModel& member, const BacklogOffer& offer);
  // True if slow paths delay over an eighth of the group's names. If not, one slow transfer may be
  // chance, and a path needs further ones to count as slow.
  bool AreSlowPathsCommon() const;
  void RecordTransferTime(const MemberModel& member, const TransferTime& time);
  // An unavailable member gets a name only if no other matches it.
  bool IsAvailable(const MemberModel& member) const;
  bool IsInDomainOf(const MemberModel& member, NodeId producer) const;
  void RefreshSummary();
  // Returns the available members that match `name`, or a sample of them in a large group.
  std::vector<Candidate> ListCandidates(std::string_view name);

  void RecordPeakWork();
  // Returns when the last version of a burst would finish if the members shared it ideally.
  double PredictEvenSplit(double size) const;
  // Returns when `candidate` would finish a version of `size` that it receives from `producer`.
  double PredictFinish(const Candidate& candidate, NodeId producer, double size) const;
  // Adds the puts of the candidate's other names that will compete with a version of `name`.
  void AddUpcomingWork(Candidate& candidate, std::string_view name, double even_split) const;
  MemberModel* ChoosePlannedMember(const PlanVersionRequest& request, MemberModel* owner);
  // Returns null unless ExchangeName has given `name` to another member.
  MemberModel* FindExchangedOwner(std::string_view name);
  // A member in the producer's domain takes a second transfer. Returns another member if that has a
  // name that `owner` can take in exchange, and otherwise `owner`.
  MemberModel* ExchangeName(const PlanVersionRequest& request, MemberModel& owner);
  void RecordOffload(MemberModel& member);

  void MoveLateTransfers(MemberModel& source, std::vector<NameMove>& moves);
  // Returns null unless another member would do much better than `remaining_seconds`.
  MemberModel* ChooseTransferDestination(MemberModel& source, const PlannedTransfer& transfer,
                                         double remaining_seconds);
  void MovePlan(ObjectId object, MemberModel& destination);
  void MoveBacklog(MemberModel& source, const std::vector<BacklogOffer>& offers,
                   std::vector<NameMove>& moves);
  double GetRequiredGain(const BacklogOffer& offer, const MemberForecast& destination,
                         double source_finish) const;
  void MoveNames(MemberModel& source, const std::vector<NameOffer>& offers,
                 std::vector<NameMove>& moves);

  EventLoop& loop_;
  const ClusterView& view_;
  const GroupTunables& tunables_;
  std::string group_;
  std::map<SubscriptionId, MemberModel> members_;
  std::set<SubscriptionId> evicted_members_;
  PatternIndex patterns_;
  std::map<ObjectId, SubscriptionId> plans_;
  PutSchedule schedule_;
  SlowPaths paths_{tunables_};
  Summary summary_;
  TimePoint schedule_known_time_;  // Until then, `schedule_` may lack a former assigner's names.
  uint64_t completion_count_ = 0;
  double typical_size_ = 0;  // Of the planned versions.
  Work work_;                // The bytes are those of the planned versions.
  // In the current and the previous period with plans. At first, any name may be part of a burst.
  std::array<Work, 2> peak_work_{Work{INFINITY, INFINITY}};
  TimePoint peak_period_end_;
};

}  // namespace rostrum

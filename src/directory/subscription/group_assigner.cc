#include "directory/subscription/group_assigner.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>
#include <tuple>

#include "base/errors.h"
#include "directory/subscription/name_rate.h"

namespace rostrum {
namespace {

// These bound the time for which one request occupies the consensus loop (I13).
constexpr size_t kMaxCandidateCount = 512;
constexpr size_t kMaxComparisonsPerReport = 8192;
constexpr size_t kMaxPlanCount = 65536;
constexpr size_t kMaxListedProblemCount = 8;

// From this size, a second transfer costs enough to need GroupTunables::min_gain.
constexpr uint64_t kMinCostlyTransferBytes = kMiB;

// Returns the lower median of the values that are not 0, or 0.
double FindKnownMedian(std::vector<double> values) {
  std::erase(values, 0.0);
  if (values.empty()) return 0;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

double CountReportedVersions(const MemberState& state) {
  return static_cast<double>(state.queued_count + state.held_count);
}

// The margin keeps names where they are under noise in their rates.
bool IsMoreEven(double source_load, double new_destination_load, double rate) {
  return new_destination_load + std::max(rate / 4, source_load / 16) < source_load;
}

}  // namespace

Result<MemberAdvice> GroupAssigner::AcceptReport(ReportMemberRequest report) {
  MemberModel* member = FindMember(report.member);
  if (member != nullptr && member->attempt() > report.attempt) {
    return Status(ErrorCode::kCancelled, "the subscription is superseded");
  }
  if (member == nullptr || member->attempt() < report.attempt) {
    if (!report.description) return Status(ErrorCode::kNotFound, "the member is not registered");
    EraseMember(report.member);
    for (const std::string& pattern : report.description->patterns) {
      patterns_.AddPattern(pattern, report.member);
    }
    member = &members_
                  .try_emplace(report.member, report.member, report.attempt,
                               std::move(*report.description), tunables_)
                  .first->second;
    const ReceiveHistory& history = member->description().history;
    if (history.rate > 0) member->RestoreReceiveRate(history.rate, loop_.GetTime());
    if (typical_size_ == 0) typical_size_ = static_cast<double>(history.typical_size);
  }
  if (IsEvicting(report.member)) {
    EraseMember(report.member);
    return MemberAdvice{.is_evicted = true};
  }
  const MemberState& previous = member->state();
  completion_count_ +=
      std::max(report.state.completed_count, previous.completed_count) - previous.completed_count;
  work_.version_count += CountReportedVersions(report.state) - CountReportedVersions(previous);
  member->SetState(report.state, completion_count_, loop_.GetTime());
  for (const auto& [object, age] : report.arrivals) {
    const auto plan = plans_.find(object);
    if (plan == plans_.end()) continue;
    RemovePlan(plan, plan->second.member == member->id() ? std::optional(age) : std::nullopt);
  }
  RefreshSummary();

  MemberAdvice advice{.weight = member->weight(),
                      .member_count = members_.size(),
                      .median_service_time = FromSeconds(summary_.median.service_seconds),
                      .history = {member->GetReceiveRate(), static_cast<uint64_t>(typical_size_)}};
  MoveBacklog(*member, report.backlog_offers, advice.moves);
  if (advice.moves.empty()) MoveNames(*member, report.name_offers, advice.moves);
  advice.requests_name_offers = IsMoreEven(member->GetRelativeLoad(), summary_.min_load, 0);
  return advice;
}

MemberModel* GroupAssigner::FindMember(SubscriptionId id) {
  const auto entry = members_.find(id);
  return entry == members_.end() ? nullptr : &entry->second;
}

void GroupAssigner::RemoveMember(SubscriptionId id, uint32_t attempt) {
  const MemberModel* member = FindMember(id);
  if (member != nullptr && member->attempt() <= attempt) EraseMember(id);
}

void GroupAssigner::EraseMember(SubscriptionId id) {
  const MemberModel* member = FindMember(id);
  if (member == nullptr) return;
  for (auto plan = plans_.begin(); plan != plans_.end();) {
    plan = plan->second.member == id ? RemovePlan(plan, std::nullopt) : std::next(plan);
  }
  for (const std::string& pattern : member->description().patterns) {
    patterns_.RemovePattern(pattern, id);
  }
  work_.version_count -= CountReportedVersions(member->state());
  evicted_members_.erase(id);
  members_.erase(id);
}

GroupAssigner::PlanMap::iterator GroupAssigner::RemovePlan(PlanMap::iterator plan,
                                                           std::optional<Duration> arrival_age) {
  const auto [member, size, expiry] = plan->second;
  members_.at(member).RemovePlan(size, arrival_age, loop_.GetTime());
  work_.version_count -= 1;
  work_.byte_count -= static_cast<double>(size);
  return plans_.erase(plan);
}

void GroupAssigner::RemoveExpiredEntries() {
  for (auto plan = plans_.begin(); plan != plans_.end();) {
    plan = loop_.HasPassed(plan->second.expiry) ? RemovePlan(plan, std::nullopt) : std::next(plan);
  }
  const Duration lease = 4 * tunables_.GetIdleReportInterval(members_.size());
  for (auto entry = members_.begin(); entry != members_.end();) {
    const MemberModel& member = (entry++)->second;
    if (loop_.HasPassed(member.report_time() + lease)) EraseMember(member.id());
  }
}

bool GroupAssigner::IsAvailable(const MemberModel& member) const {
  const NodeId node = member.description().node;
  return view_.IsResponsive(node) && !view_.IsDegraded(node) && !IsEvicting(member.id());
}

bool GroupAssigner::IsInDomainOf(const MemberModel& member, NodeId producer) const {
  const NodeEntry* producer_entry = view_.map().FindNode(producer);
  const NodeEntry* member_entry = view_.map().FindNode(member.description().node);
  return producer_entry != nullptr && member_entry != nullptr &&
         producer_entry->domain == member_entry->domain;
}

void GroupAssigner::RefreshSummary() {
  if (!loop_.HasPassed(summary_.expiry)) return;
  const TimePoint now = loop_.GetTime();
  const uint64_t recent_count = std::min<uint64_t>(completion_count_, 4 * members_.size());
  std::vector<double> service_seconds;
  std::vector<double> seconds_per_byte;
  std::vector<double> hold_seconds;
  std::vector<double> receive_noise;
  for (MemberModel& member : members_ | std::views::values) {
    member.ForgetOutdatedSpeeds(completion_count_ - recent_count, now);
    service_seconds.push_back(member.GetOwnSpeeds().service_seconds);
    seconds_per_byte.push_back(member.GetOwnSpeeds().seconds_per_byte);
    hold_seconds.push_back(member.GetOwnSpeeds().hold_seconds);
    receive_noise.push_back(member.GetOwnSpeeds().receive_noise);
  }
  summary_ = {.median = {FindKnownMedian(std::move(service_seconds)),
                         FindKnownMedian(std::move(seconds_per_byte)),
                         FindKnownMedian(std::move(hold_seconds)),
                         FindKnownMedian(std::move(receive_noise))},
              .min_load = std::numeric_limits<double>::infinity(),
              .expiry = now + tunables_.GetReportInterval(members_.size())};
  for (MemberModel& member : members_ | std::views::values) {
    member.UpdateWeight(summary_.median, typical_size_, now);
    if (view_.IsDegraded(member.description().node)) member.MinimizeWeight();
    summary_.name_count += static_cast<double>(member.state().name_count);
    if (!IsAvailable(member)) continue;
    summary_.mean_load += member.GetRelativeLoad() / static_cast<double>(members_.size());
    const MemberForecast forecast = member.Forecast(summary_.median, now);
    summary_.byte_rate += 1 / forecast.speeds.seconds_per_byte;
    if (summary_.median.service_seconds > 0) {
      summary_.version_rate += 1 / forecast.speeds.service_seconds;
    }
    if (!member.IsOnProbation(now) && !forecast.is_overdue) {
      summary_.min_load = std::min(summary_.min_load, member.GetRelativeLoad());
    }
  }
}

std::vector<GroupAssigner::Candidate> GroupAssigner::ListCandidates(std::string_view name) {
  const PatternIndex::Matches matches = patterns_.FindMatches(name);
  const size_t offset = matches.size() > kMaxCandidateCount ? loop_.GenerateRandom() >> 1 : 0;
  std::vector<Candidate> candidates;
  for (size_t index = 0; index < std::min(matches.size(), kMaxCandidateCount); ++index) {
    MemberModel& member = members_.at(*matches.nth((offset + index) % matches.size()));
    if (!IsAvailable(member)) continue;
    candidates.push_back({&member, member.Forecast(summary_.median, loop_.GetTime())});
  }
  return candidates;
}

std::optional<SubscriptionId> GroupAssigner::PlanVersion(const PlanVersionRequest& request) {
  if (const auto plan = plans_.find(request.object); plan != plans_.end()) {
    if (IsAvailable(members_.at(plan->second.member))) return plan->second.member;
    RemovePlan(plan, std::nullopt);
  }
  MemberModel* const owner = request.owner ? FindMember(*request.owner) : nullptr;
  // After this assigner's start, the owner may not have reported yet.
  if ((request.owner && owner == nullptr) || plans_.size() >= kMaxPlanCount) return request.owner;
  const auto size = static_cast<double>(request.size);
  typical_size_ += (size - typical_size_) / (typical_size_ == 0 ? 1 : 16);
  RefreshSummary();
  MemberModel* const member = ChoosePlannedMember(request, owner);
  if (member == nullptr) return std::nullopt;

  const TimePoint now = loop_.GetTime();
  if (member != owner) {
    const auto rate = static_cast<double>(EstimateInitialNameRate(request.size));
    if (owner != nullptr) RecordRelief(*owner);
    if (owner != nullptr) owner->AdjustLoad(-rate, now);
    member->AdjustLoad(rate, now);
  }
  member->AddPlan(request.size, summary_.median, now);
  const double transfer_seconds = member->Forecast(summary_.median, now).receive_backlog;
  plans_[request.object] = {member->id(), request.size,
                            now + tunables_.probation_time + FromSeconds(8 * transfer_seconds)};
  work_.version_count += 1;
  work_.byte_count += size;
  RecordPeakWork();
  return member->id();
}

// When a burst begins, the previous one is the only evidence of how much work will follow.
void GroupAssigner::RecordPeakWork() {
  if (loop_.HasPassed(peak_period_end_)) {
    peak_work_ = {Work(), peak_work_[0]};
    peak_period_end_ = loop_.MakeDeadline(tunables_.averaging_time);
  }
  peak_work_[0] = {std::max(peak_work_[0].version_count, work_.version_count),
                   std::max(peak_work_[0].byte_count, work_.byte_count)};
}

double GroupAssigner::PredictEvenSplit(double size) const {
  // A backlog is no part of a burst, which has one version of each name.
  const double version_count = std::min(
      std::max(peak_work_[0].version_count, peak_work_[1].version_count), summary_.name_count);
  const double byte_count = std::min(std::max(peak_work_[0].byte_count, peak_work_[1].byte_count),
                                     summary_.name_count * typical_size_);
  const double service_seconds = summary_.median.service_seconds;
  const double transfer_seconds = size * summary_.median.seconds_per_byte;
  // A burst ends with its slower transfers, and a forecast has errors of the same size.
  const double noise_margin = std::sqrt(summary_.median.GetNoiseFactor());
  return std::max(
      {transfer_seconds + service_seconds,
       summary_.version_rate > 0 ? transfer_seconds + version_count / summary_.version_rate : 0,
       summary_.byte_rate > 0 ? noise_margin * byte_count / summary_.byte_rate + service_seconds
                              : 0});
}

MemberModel* GroupAssigner::ChoosePlannedMember(const PlanVersionRequest& request,
                                                MemberModel* owner) {
  const auto size = static_cast<double>(request.size);
  const double min_gain = ToSeconds(tunables_.min_gain);
  double max_finish = std::numeric_limits<double>::infinity();
  if (owner != nullptr && IsAvailable(*owner)) {
    const MemberForecast forecast = owner->Forecast(summary_.median, loop_.GetTime());
    const double finish = forecast.PredictFinish(1, size);
    if (finish <= tunables_.lateness_factor * PredictEvenSplit(size)) return owner;
    const double median_cost = MemberForecast{summary_.median}.GetCost(size);
    max_finish = finish - std::max(min_gain, median_cost / 2);
  }
  std::vector<Candidate> candidates = ListCandidates(request.name);
  const auto predict_finish = [&](const Candidate& candidate) {
    return candidate.forecast.PredictFinish(1, size);
  };
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return predict_finish(candidate) > max_finish ||
           (owner != nullptr && candidate.forecast.is_overdue);
  });
  if (candidates.empty()) return owner;

  // Among those that finish about equally early, prefer few names, and then another domain than the
  // producer's, where the delivered copy is also the replica. For a late version, the domain comes
  // first.
  const Candidate earliest = std::ranges::min(candidates, {}, predict_finish);
  max_finish = predict_finish(earliest) + std::max(min_gain, earliest.forecast.GetCost(size) / 2);
  std::erase_if(candidates,
                [&](const Candidate& other) { return predict_finish(other) > max_finish; });
  const auto get_load = [](const Candidate& other) { return other.member->GetRelativeLoad(); };
  const double max_load = get_load(std::ranges::min(candidates, {}, get_load)) +
                          static_cast<double>(EstimateInitialNameRate(request.size)) / 2;
  return std::ranges::min(candidates, {},
                          [&](const Candidate& other) {
                            const bool is_near = IsInDomainOf(*other.member, request.producer);
                            return std::tuple(is_near && owner != nullptr,
                                              get_load(other) > max_load, is_near,
                                              predict_finish(other));
                          })
      .member;
}

void GroupAssigner::RecordRelief(MemberModel& member) {
  constexpr double kMaxFairShare = 1.125;
  member.RecordRelief(member.GetRelativeLoad() <= kMaxFairShare * summary_.mean_load,
                      loop_.GetTime());
}

void GroupAssigner::MoveBacklog(MemberModel& source, const std::vector<BacklogOffer>& offers,
                                std::vector<NameMove>& moves) {
  const TimePoint now = loop_.GetTime();
  MemberForecast forecast = source.Forecast(summary_.median, now);
  // A member that has completed nothing is assumed to be no faster than the others, or the source.
  MemberSpeeds assumed_speeds = summary_.median;
  if (assumed_speeds.service_seconds == 0) assumed_speeds = forecast.speeds;
  size_t comparison_count = 0;
  for (const BacklogOffer& offer : offers) {
    if (comparison_count > kMaxComparisonsPerReport) return;
    const double version_count = std::max(static_cast<double>(offer.version_count), 1.0);
    double source_finish = forecast.compute_backlog;
    if (offer.is_missing) {
      source_finish =
          std::max(source_finish, std::max(forecast.receive_backlog, ToSeconds(offer.wait_time)) +
                                      forecast.speeds.service_seconds);
    }
    MemberModel* destination = nullptr;
    double min_finish = source_finish;
    for (auto& [member, other] : ListCandidates(offer.name)) {
      ++comparison_count;
      const bool is_polling = member->state().is_waiting || member->state().held_count > 0;
      if (member == &source || other.is_overdue || !is_polling) continue;
      // A second transfer must not take the link from a first one.
      if (offer.byte_count >= kMinCostlyTransferBytes && other.receive_backlog > 0) continue;
      if (offer.is_missing && !other.is_idle) continue;
      if (member->GetOwnSpeeds().service_seconds == 0) {
        other.speeds.service_seconds =
            std::max(other.speeds.service_seconds, assumed_speeds.service_seconds);
      }
      const double finish =
          other.PredictFinish(version_count, static_cast<double>(offer.byte_count),
                              offer.is_held ? forecast.current_remainder : 0);
      if (finish < min_finish &&
          source_finish - finish >= GetRequiredGain(offer, other, source_finish)) {
        destination = member;
        min_finish = finish;
      }
    }
    if (destination == nullptr) continue;
    moves.push_back({offer.name, destination->id(), /*includes_backlog=*/true});
    RecordRelief(source);
    // Its next report is the first that can show the versions.
    destination->ExpectWorkUntil(now + FromSeconds(min_finish) +
                                 tunables_.GetReportInterval(members_.size()));
    if (offer.version_count == 0) return;  // The source's backlog does not show the effect yet.
    forecast.compute_backlog -= version_count * forecast.speeds.service_seconds;
  }
}

double GroupAssigner::GetRequiredGain(const BacklogOffer& offer, const MemberForecast& destination,
                                      double source_finish) const {
  const double service_seconds = destination.speeds.service_seconds;
  // The forecast of a busy member is uncertain, and it can still take the versions once it is idle.
  double gain =
      destination.is_idle ? service_seconds / 4 : std::max(2 * service_seconds, source_finish / 4);
  // The member does not wait for an acknowledgement in vain.
  if (offer.is_held) gain = std::max(gain, service_seconds);
  if (offer.byte_count < kMinCostlyTransferBytes) return gain;
  const double transfer_seconds = static_cast<double>(offer.byte_count) *
                                  destination.speeds.seconds_per_byte /
                                  static_cast<double>(offer.version_count);
  // A second transfer delays the destination's next burst. Of a missing object, most may have come.
  const double transfer_cost = transfer_seconds * (offer.is_missing ? 6 : 2);
  return std::max({gain, service_seconds / 2 + transfer_cost, ToSeconds(tunables_.min_gain)});
}

void GroupAssigner::MoveNames(MemberModel& source, const std::vector<NameOffer>& offers,
                              std::vector<NameMove>& moves) {
  const TimePoint now = loop_.GetTime();
  const bool is_receiving = source.Forecast(summary_.median, now).receive_backlog > 0;
  const double max_planned_load_ratio = source.HasRecentPlan(now) ? 0.7 : 1;
  size_t comparison_count = 0;
  for (const NameOffer& offer : offers) {
    const auto rate = static_cast<double>(offer.rate);
    if (comparison_count > kMaxComparisonsPerReport) return;
    if (!IsMoreEven(source.GetRelativeLoad(), summary_.min_load, rate)) continue;
    std::vector<Candidate> candidates = ListCandidates(offer.name);
    comparison_count += candidates.size();
    // Plans correct smaller differences, from the finish times that these loads only stand for.
    // During a burst, the loads and weights are in flux.
    const double max_load = source.GetRelativeLoad() * (is_receiving ? 0 : max_planned_load_ratio);
    std::erase_if(candidates, [&](const Candidate& candidate) {
      return candidate.member->IsOnProbation(now) || candidate.forecast.is_overdue ||
             (candidate.member->HasRecentPlan(now) &&
              candidate.member->GetRelativeLoad(rate) > max_load) ||
             !IsMoreEven(source.GetRelativeLoad(), candidate.member->GetRelativeLoad(rate), rate);
    });
    if (candidates.empty()) continue;
    MemberModel& destination =
        *std::ranges::min(candidates, {}, [&](const Candidate& candidate) {
           const bool is_near = IsInDomainOf(*candidate.member, offer.producer);
           return candidate.member->GetRelativeLoad(rate * (is_near ? 1.5 : 1));
         }).member;
    moves.push_back({offer.name, destination.id()});
    source.AdjustLoad(-rate, now);
    destination.AdjustLoad(rate, now);
  }
}

bool GroupAssigner::BeginEviction(SubscriptionId id) {
  if (!members_.contains(id)) return false;
  evicted_members_.insert(id);
  return true;
}

std::vector<MemberSummary> GroupAssigner::ListMembers() {
  RefreshSummary();
  std::vector<MemberSummary> summaries;
  for (const MemberModel& member : members_ | std::views::values) {
    MemberSummary& summary = summaries.emplace_back(member.Summarize(loop_.GetTime()));
    summary.node = view_.map().GetNodeName(member.description().node);
    summary.problem = member.DescribeProblem(summary_.median, typical_size_, loop_.GetTime());
  }
  return summaries;
}

std::vector<std::string> GroupAssigner::ListProblems() {
  std::vector<MemberSummary> members = ListMembers();
  std::erase_if(members, [](const MemberSummary& member) { return member.problem.empty(); });
  std::vector<std::string> problems;
  for (const MemberSummary& member : members | std::views::take(kMaxListedProblemCount)) {
    problems.push_back(
        fmt::format("member {:016x} of group {:?} (process {} on host {:?}, node {:?}) {}",
                    ToInteger(member.member), group_, member.process_id, member.host, member.node,
                    member.problem));
  }
  if (members.size() > problems.size()) {
    problems.push_back(
        fmt::format("{} more members of group {:?} delay versions; see `rostrum group show`",
                    members.size() - problems.size(), group_));
  }
  return problems;
}

}  // namespace rostrum

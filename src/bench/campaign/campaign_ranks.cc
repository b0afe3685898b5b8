#include "bench/campaign/campaign_ranks.h"

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <future>
#include <set>

#include "base/errors.h"
#include "bench/campaign/campaign_config.h"

namespace rostrum {
namespace {

// What the earlier processes of a resumed rank completed. It stands in for a checkpoint.
struct Checkpoint {
  int64_t last_put_step = 0;
  std::set<std::pair<std::string, int64_t>> verified_steps;
};

Result<Checkpoint> ReadCheckpoint(const RankSpec& spec) {
  Checkpoint checkpoint;
  if (spec.attempt == 0) return checkpoint;
  HistoryReader reader({spec.history_directory}, spec.GetRankName() + ".");
  ROSTRUM_RETURN_IF_ERROR(reader.ReadNewRecords());
  for (const HistoryRecord& record : reader.records()) {
    if (record.operation == "put" && record.IsOk()) checkpoint.last_put_step = record.step;
    if (record.operation == "verify") checkpoint.verified_steps.emplace(record.name, record.step);
  }
  return checkpoint;
}

class CampaignRank {
 public:
  explicit CampaignRank(RankContext& context)
      : context_(context),
        client_(context.client),
        config_(context.spec.configuration.get<CampaignConfig>()),
        index_(context.spec.index) {}

  Status RunSimulation();
  Status RunAnalysis();
  Status RunTraining();

 private:
  Status WaitForStart();
  // Returns the options of a read that ends before the stall starts.
  CallOptions WaitWhileStalled() const;
  Status PublishVersion(const GeneratedVersion& version, WallTime due_time);

  GeneratedVersion GenerateSnapshot(int64_t step, Bytes buffer) const;
  Status PublishPacedSnapshots(GeneratedVersion snapshot);
  Status PublishSaturatedSnapshots(GeneratedVersion snapshot);
  void ReadLatestModel();

  Status ReduceSnapshot(RecordedSubscription& subscription, const Event& event);
  Status ConsumeReducedObject(const std::string& name, int64_t step, const Checkpoint& checkpoint);

  RankContext& context_;
  RecordingClient& client_;
  CampaignConfig config_;
  uint32_t index_;
  WallTime start_time_{};
  GeneratedVersion output_;  // The last reduced object or model, whose memory the next one reuses.
};

Status CampaignRank::WaitForStart() {
  const Result<WallTime> start_time = context_.WaitForStart();
  ROSTRUM_RETURN_IF_ERROR(start_time);
  start_time_ = *start_time;
  return {};
}

CallOptions CampaignRank::WaitWhileStalled() const {
  const std::string& role = context_.spec.role;
  std::this_thread::sleep_for(config_.GetRemainingStall(role, GetWallTime() - start_time_));
  const Duration time_to_stall =
      start_time_ + config_.GetPeriodOffset(config_.stall_period) - GetWallTime();
  const bool will_stall = role == config_.stall && time_to_stall > Duration::zero();
  return {will_stall ? time_to_stall : kDefaultTimeout};
}

Status CampaignRank::PublishVersion(const GeneratedVersion& version, WallTime due_time) {
  const auto info = RetryTransientErrors([&] { return client_.Put(version, due_time); });
  return info.code() == ErrorCode::kAlreadyExists ? Status() : info.status();
}

GeneratedVersion CampaignRank::GenerateSnapshot(int64_t step, Bytes buffer) const {
  return client_.GenerateVersion(config_.GetName("snapshot", index_), step,
                                 config_.GetSnapshotSize(index_, step), std::move(buffer));
}

Status CampaignRank::RunSimulation() {
  const Result<Checkpoint> checkpoint = ReadCheckpoint(context_.spec);
  ROSTRUM_RETURN_IF_ERROR(checkpoint);
  if (checkpoint->last_put_step == config_.GetStepCount(index_)) return {};
  GeneratedVersion snapshot = GenerateSnapshot(checkpoint->last_put_step + 1, {});
  return config_.IsSaturated() ? PublishSaturatedSnapshots(std::move(snapshot))
                               : PublishPacedSnapshots(std::move(snapshot));
}

Status CampaignRank::PublishPacedSnapshots(GeneratedVersion snapshot) {
  ROSTRUM_RETURN_IF_ERROR(WaitForStart());
  const int64_t steps_per_period = config_.GetStepsPerPeriod(index_);
  while (true) {
    const WallTime due_time = start_time_ + config_.GetDueOffset(index_, snapshot.step);
    SleepUntil(due_time);
    ROSTRUM_RETURN_IF_ERROR(PublishVersion(snapshot, due_time));
    // The rank's other work, and its exit, wait so that they do not compete with the burst.
    SleepUntil(due_time + config_.period / steps_per_period / 2);
    if (config_.training_ranks > 0 && snapshot.step % steps_per_period == 0) ReadLatestModel();
    if (snapshot.step == config_.GetStepCount(index_)) return {};
    snapshot = GenerateSnapshot(snapshot.step + 1, std::move(snapshot.payload));
  }
}

Status CampaignRank::PublishSaturatedSnapshots(GeneratedVersion snapshot) {
  // Starting a thread costs more than generating a small payload.
  const std::launch policy =
      config_.snapshot_size >= kMiB ? std::launch::async : std::launch::deferred;
  Bytes spare_buffer(snapshot.payload.size());
  ROSTRUM_RETURN_IF_ERROR(WaitForStart());
  SleepUntil(start_time_);
  while (snapshot.step < config_.GetStepCount(index_)) {
    auto next = std::async(policy, &CampaignRank::GenerateSnapshot, this, snapshot.step + 1,
                           std::move(spare_buffer));
    ROSTRUM_RETURN_IF_ERROR(PublishVersion(snapshot, GetWallTime()));
    spare_buffer = std::exchange(snapshot, next.get()).payload;
  }
  return PublishVersion(snapshot, GetWallTime());
}

// The history has the result, and the report counts any error other than kNotFound.
void CampaignRank::ReadLatestModel() {
  const std::string name = config_.GetStream("model");
  const Result<Object> model = client_.Get(name, {.copy = config_.copy});
  if (model.ok()) client_.VerifyObject(name, *model);
}

// A worker verifies and reduces, so that the benchmark's own check of one snapshot does not delay
// the hand-off of the next one in the same burst. A rank that computes takes one at a time.
Status CampaignRank::RunAnalysis() {
  const std::string pattern = config_.IsPaired() ? config_.GetName("snapshot", index_)
                                                 : config_.GetStream("snapshot") + "/*";
  Result<RecordedSubscription> subscription = RetryTransientErrors(
      [&] { return client_.Subscribe({pattern}, {.group = kAnalysisRole, .copy = config_.copy}); });
  ROSTRUM_RETURN_IF_ERROR(subscription);
  ROSTRUM_RETURN_IF_ERROR(WaitForStart());

  // After a fault, a burst also has the names of the failed member.
  size_t max_pending_count = (config_.HasFault() ? 2 : 1) *
                             DivideRoundingUp(config_.simulation_ranks, config_.analysis_ranks);
  if (config_.compute_time > Duration::zero()) max_pending_count = 0;
  const WallTime leave_time = config_.fault == "leaving-member" && index_ == 0
                                  ? start_time_ + config_.GetPeriodOffset(config_.fault_period)
                                  : WallTime::max();
  boost::asio::thread_pool worker(1);
  std::deque<std::future<Status>> pending;
  for (bool has_ended = false; !has_ended;) {
    auto polled = RetryTransientErrors([&] {
      CallOptions call = WaitWhileStalled();
      call.timeout = std::clamp(leave_time - GetWallTime(), Duration::zero(), call.timeout);
      return client_.Poll(*subscription, call);
    });
    ROSTRUM_RETURN_IF_ERROR(polled);
    if (std::optional<Event>& event = *polled) {
      // The task outlives its call, so it drops the event to release the view.
      std::packaged_task<Status()> task([this, &subscription, event = std::move(*event)]() mutable {
        return ReduceSnapshot(*subscription, std::exchange(event, {}));
      });
      pending.push_back(boost::asio::post(worker, std::move(task)));
    } else {
      has_ended = subscription->subscription->HasEnded();
    }
    has_ended |= GetWallTime() >= leave_time;
    for (; pending.size() > (has_ended ? 0 : max_pending_count); pending.pop_front()) {
      ROSTRUM_RETURN_IF_ERROR(pending.front().get());
    }
  }
  return {};
}

Status CampaignRank::ReduceSnapshot(RecordedSubscription& subscription, const Event& event) {
  if (event.object) {
    const WallTime now = GetWallTime();
    client_.VerifyObject(event.name, *event.object);
    SleepUntil(now + config_.GetComputeTime(index_, now - start_time_));
  }
  if (event.object && config_.training_ranks > 0) {
    output_ = client_.GenerateVersion(
        config_.GetStream("reduced") + event.name.substr(event.name.find('/')),
        event.object->info.step.value_or(0), config_.reduced_size, std::move(output_.payload));
    ROSTRUM_RETURN_IF_ERROR(PublishVersion(output_, GetWallTime()));
  }
  return RetryTransientErrors([&] { return client_.Ack(subscription, event); });
}

Status CampaignRank::RunTraining() {
  const Result<Checkpoint> checkpoint = ReadCheckpoint(context_.spec);
  ROSTRUM_RETURN_IF_ERROR(checkpoint);
  ROSTRUM_RETURN_IF_ERROR(WaitForStart());
  for (int64_t period = checkpoint->last_put_step + 1; period <= config_.periods; ++period) {
    for (uint32_t rank = index_; rank < config_.simulation_ranks; rank += config_.training_ranks) {
      const std::string name = config_.GetName("reduced", rank);
      const int64_t step_count = config_.GetStepsPerPeriod(rank);
      for (int64_t step = (period - 1) * step_count + 1; step <= period * step_count; ++step) {
        ROSTRUM_RETURN_IF_ERROR(ConsumeReducedObject(name, step, *checkpoint));
      }
    }
    if (index_ != 0) continue;
    output_ = client_.GenerateVersion(config_.GetStream("model"), period, config_.model_size,
                                      std::move(output_.payload));
    ROSTRUM_RETURN_IF_ERROR(PublishVersion(output_, GetWallTime()));
  }
  return {};
}

Status CampaignRank::ConsumeReducedObject(const std::string& name, int64_t step,
                                          const Checkpoint& checkpoint) {
  // Each step is committed exactly once and in order, so it equals its version.
  const auto version = static_cast<Version>(step);
  const GetOptions options{.selector = {.version = version}, .wait = true, .copy = config_.copy};
  for (bool is_read = checkpoint.verified_steps.contains({name, step}); !is_read;) {
    const auto object =
        RetryTransientErrors([&] { return client_.Get(name, options, WaitWhileStalled()); });
    if (object.code() == ErrorCode::kNotFound) continue;
    ROSTRUM_RETURN_IF_ERROR(object);
    client_.VerifyObject(name, *object);
    is_read = true;
  }
  return RetryTransientErrors([&] { return client_.Ack(name, version, kTrainingRole); });
}

}  // namespace

Status RunSimulationRank(RankContext& context) { return CampaignRank(context).RunSimulation(); }

Status RunAnalysisRank(RankContext& context) { return CampaignRank(context).RunAnalysis(); }

Status RunTrainingRank(RankContext& context) { return CampaignRank(context).RunTraining(); }

}  // namespace rostrum

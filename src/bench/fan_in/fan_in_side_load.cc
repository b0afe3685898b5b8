#include "bench/fan_in/fan_in_side_load.h"

#include "base/errors.h"
#include "bench/payload.h"
#include "bench/statistics.h"
#include "console/interrupt.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSnapshotStream = "snapshot";
constexpr const char* kConsumerGroup = "analysis";
// The first put of a name has no placement hint, so it crosses the network twice.
constexpr int64_t kWarmupStepCount = 2;
constexpr int64_t kBaselineStepCount = 5;

// Short phases keep the drift of the disk's latency out of the comparison.
constexpr Duration kPollPhaseDuration = 500ms;
constexpr int kPollPhaseCount = 20;

// Returns how long the pollers remain active after `time`; not positive while they pause. The
// phases follow the machine's clock, so a concurrent run with one poller serves as a control.
Duration GetRemainingPollTime(TimePoint time) {
  return kPollPhaseDuration - time.time_since_epoch() % (2 * kPollPhaseDuration);
}

Status TimeCommits(std::vector<double>& alone, std::vector<double>& loaded, Client& client,
                   const CallOptions& call) {
  Bytes payload(kKiB);
  const TimePoint end_time = Clock::now() + kPollPhaseCount * kPollPhaseDuration;
  while (Clock::now() < end_time) {
    FillPayload(alone.size() + loaded.size(), payload);
    const TimePoint start_time = Clock::now();
    ROSTRUM_RETURN_IF_ERROR(client.Put("model/metrics", ByteView(payload), {}, call));
    const bool has_pollers = GetRemainingPollTime(start_time) > Duration::zero();
    (has_pollers ? loaded : alone).push_back(ToSeconds(Clock::now() - start_time));
  }
  return {};
}

Status PollModel(Duration interval, TimePoint time, Client& client, CallOptions call) {
  const GetOptions options{.selector = {.newer_than = 1}, .wait = interval == Duration::zero()};
  while (SleepUntil(time, call)) {
    const Duration remaining_time = GetRemainingPollTime(Clock::now());
    // A waiting poller makes one call per active phase.
    time = options.wait ? Clock::now() + remaining_time + kPollPhaseDuration : time + interval;
    if (remaining_time <= Duration::zero()) continue;
    if (options.wait) call.timeout = remaining_time;
    const Result<Object> model = client.Get(kModelName, options, call);
    if (model.code() != ErrorCode::kNotFound) return model.status();
  }
  return {};
}

void AddComparison(Report& report, const std::string& key, const std::string& label,
                   const std::vector<double>& alone, const std::vector<double>& loaded) {
  report.AddDistribution(key + "_alone", label + ", alone", alone);
  report.AddDistribution(key + "_loaded", label + ", loaded", loaded);
  for (const uint32_t percent : {50, 99}) {
    const std::optional<double> before = ComputePercentile(alone, percent);
    const std::optional<double> after = ComputePercentile(loaded, percent);
    report.AddNumber(fmt::format("{}_p{}_ratio", key, percent),
                     fmt::format("{} p{}, loaded / alone", label, percent),
                     before && after ? std::optional(*after / *before) : std::nullopt);
  }
}

}  // namespace

Status MeasurePollers(const FanInConfig& config, const BenchSpace& space,
                      const ShapedNetwork& network, Report& report) {
  ClientThreads pollers(space, &network);
  const TimePoint start_time = Clock::now();
  for (uint32_t i = 0; i < config.pollers; ++i) {
    const TimePoint first_time = start_time + config.poll_interval * i / config.pollers;
    pollers.Start(1 + i % config.reader_nodes,
                  std::bind_front(PollModel, config.poll_interval, first_time));
  }
  std::vector<double> alone;
  std::vector<double> loaded;
  ClientThreads writer(space, &network);
  writer.Start(0, std::bind_front(TimeCommits, std::ref(alone), std::ref(loaded)));
  ROSTRUM_RETURN_IF_ERROR(writer.Join());
  ROSTRUM_RETURN_IF_ERROR(pollers.Stop());
  AddComparison(report, "commit", "1 KiB put", alone, loaded);
  return {};
}

Status SideCampaign::Start(Client& client, const std::vector<uint32_t>& nodes) {
  if (config_.campaign_pairs == 0) return {};
  ROSTRUM_RETURN_IF_ERROR(
      client.CreateStream(kSnapshotStream, {.until_consumed = {kConsumerGroup}}));
  start_time_ = Clock::now() + 1s;
  for (size_t pair = 0; pair < config_.campaign_pairs; ++pair) {
    const std::string name = fmt::format("{}/{}", kSnapshotStream, pair);
    consumers_.Start(nodes.at(2 * pair + 1), std::bind_front(&SideCampaign::Consume, this, name));
    producers_.Start(nodes.at(2 * pair), std::bind_front(&SideCampaign::Produce, this, name));
  }
  SleepUntil(GetDueTime(kWarmupStepCount + kBaselineStepCount), {kNoTimeout, IsInterrupted});
  return {};
}

Status SideCampaign::Finish(Client& client, TimePoint broadcast_start, TimePoint broadcast_end,
                            Report& report) {
  if (config_.campaign_pairs == 0) return {};
  end_time_ = broadcast_end;
  ROSTRUM_RETURN_IF_ERROR(producers_.Join());
  ROSTRUM_RETURN_IF_ERROR(client.CloseStream(kSnapshotStream));
  ROSTRUM_RETURN_IF_ERROR(consumers_.Join());
  std::vector<double> alone;
  std::vector<double> loaded;
  for (const auto& [due_time, seconds] : handoffs_) {
    (seconds < ToSeconds(broadcast_start - due_time) ? alone : loaded).push_back(seconds);
  }
  AddComparison(report, "handoff", "hand-off", alone, loaded);
  return {};
}

Status SideCampaign::Produce(const std::string& name, Client& client,
                             const CallOptions& call) const {
  Bytes payload(config_.snapshot_size);
  for (int64_t step = 0;; ++step) {
    FillPayload(MakePayloadSeed(name, step), payload);
    if (!SleepUntil(GetDueTime(step), call) || GetDueTime(step) > end_time_.load()) return {};
    ROSTRUM_RETURN_IF_ERROR(client.Put(name, ByteView(payload), {.step = step}, call));
  }
}

Status SideCampaign::Consume(const std::string& name, Client& client, const CallOptions& call) {
  auto subscription = client.Subscribe({name}, {.group = kConsumerGroup, .copy = false}, call);
  ROSTRUM_RETURN_IF_ERROR(subscription);
  for (int64_t step = 0;; ++step) {
    const Result<std::optional<Event>> polled = subscription->Poll(call);
    const double seconds = ToSeconds(Clock::now() - GetDueTime(step));
    ROSTRUM_RETURN_IF_ERROR(polled);
    const std::optional<Event>& event = *polled;
    if (!event) return {};
    const std::optional<Object>& object = event->object;
    if (!object || !VerifyPayload(MakePayloadSeed(name, step), object->bytes)) {
      return MakeError(ErrorCode::kLost, "step {} of {} is missing or corrupt", step, name);
    }
    ROSTRUM_RETURN_IF_ERROR(subscription->Ack(*event, call));
    const std::lock_guard lock(mutex_);
    if (step >= kWarmupStepCount) handoffs_.emplace_back(GetDueTime(step), seconds);
  }
}

}  // namespace rostrum

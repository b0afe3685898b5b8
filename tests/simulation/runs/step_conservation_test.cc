// Producers, a group that shares the steps and a group that reads them in order run concurrently,
// while random links are slow and poll replies are lost. The history is then checked against two
// rules:
//
// Conservation: a version retires only after an explicit call, or once each group of until_consumed
// has acknowledged it or has received the report that its step is incomplete, below a complete one.
// Delivery: each group receives every complete step, or its report, and never as incomplete.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "protocol/ack_messages.h"
#include "protocol/step_session_messages.h"
#include "protocol/stream_messages.h"
#include "simulation/runs/run_fixture.h"
#include "support/seeds.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class StepConservation : public RunSpace {
 public:
  explicit StepConservation(uint64_t seed) : RunSpace(seed) {
    CreateStream({.until_consumed = {"ordered", "shared"}});
    if (has_run_) run_ = BeginRun(name_count_)->value().id;
  }

  void RunWorkload() {
    TaskGroup consumers;
    consumers.Spawn(ConsumeSteps("ordered"));
    for (int count = 0; count < 2; ++count) consumers.Spawn(ConsumeSteps("shared"));
    RunProducers(0);
    if (has_run_ && Draw(2) == 0) RestartProducers();
    const session::ChangeStreamRequest closure{
        {ClientId{1'000'000}, 1}, "s", session::StreamClosure(), {}, /*known_change_count=*/1};
    ASSERT_TRUE(Call(closure).ok());
    for (int count = 0; count < 600 && consumers.GetTaskCount() > 0; ++count) loop.RunFor(100ms);
    ASSERT_EQ(consumers.GetTaskCount(), 0) << "a subscription has not ended";
  }

  void CheckConservation() {
    for (const auto& [key, puts] : puts_by_step_) {
      const bool is_passed = std::ranges::any_of(puts_by_step_, [&, step = key](const auto& other) {
        return other.first.second > step.second && other.second.size() >= name_count_;
      });
      for (const VersionInfo& put : puts) {
        if (IsLive(put) || explicitly_retired_.contains({put.name, put.version})) continue;
        for (const auto& [name, group] : groups_) {
          const bool is_discarded =
              group.incomplete_steps.contains(key.second) && puts.size() < name_count_ && is_passed;
          EXPECT_TRUE(is_discarded || group.acknowledged.contains({put.name, put.version}))
              << "step " << key.second << " of " << put.name << " retired unread by " << name;
        }
      }
    }
  }

  void CheckDelivery() {
    for (const auto& [key, puts] : puts_by_step_) {
      const auto is_retired = [&](const VersionInfo& put) {
        return explicitly_retired_.contains({put.name, put.version});
      };
      const auto& [run, step] = key;
      if (run != run_ && step > resume_step_) continue;
      for (const auto& [name, group] : groups_) {
        const bool is_delivered = group.acknowledged.contains({puts[0].name, puts[0].version});
        const bool is_reported = group.retired_steps.contains(step);
        if (puts.size() < name_count_) {
          EXPECT_TRUE(!has_run_ || std::ranges::all_of(puts, is_retired) ||
                      group.incomplete_steps.contains(step))
              << "incomplete step " << step << " was not reported to " << name;
        } else if (std::ranges::any_of(puts, is_retired)) {
          EXPECT_TRUE(is_delivered || is_reported) << "step " << step << " is missing in " << name;
        } else {
          EXPECT_TRUE(is_delivered) << "step " << step << " was not delivered to " << name;
          EXPECT_FALSE(is_reported && run_ <= 1) << "step " << step << " was reported to " << name;
        }
      }
    }
  }

 private:
  using VersionName = std::pair<std::string, Version>;

  struct GroupHistory {
    std::set<VersionName> acknowledged;
    std::set<int64_t> incomplete_steps;
    std::set<int64_t> retired_steps;
  };

  static constexpr int64_t kStepsPerRun = 30;

  uint64_t Draw(uint64_t bound) { return loop.GenerateRandom() % bound; }
  size_t DrawHostIndex() { return Draw(sessions.size()); }

  bool IsLive(const VersionInfo& put) {
    return Call(session::StatRequest{put.name, {.version = put.version}}).ok();
  }

  void RunProducers(int64_t resume_step) {
    TaskGroup producers;
    for (uint32_t rank = 0; rank < producer_count_; ++rank)
      producers.Spawn(ProduceSteps(rank, resume_step));
    while (producers.GetTaskCount() > 0) {
      for (const SimulatedHost& source : space.hosts()) {
        for (const SimulatedHost& destination : space.hosts()) {
          space.network().SetLinkDelay(source.id, destination.id,
                                       Draw(10) == 0 ? Duration(Draw(30) * 1ms) : 0ms);
        }
      }
      loop.RunFor(50ms);
    }
  }

  void RestartProducers() {
    // Without max_kept_step, the call is refused once the groups have consumed every step.
    session::BeginRunRequest request = MakeBeginRun(name_count_);
    request.shard_request.max_kept_step = Draw(2) == 0 ? kMaxStep : kStepsPerRun * stride_ / 2;
    const rostrum::Run run = Call(request)->value();
    std::optional<int64_t> expected_step;
    for (const auto& [key, puts] : puts_by_step_) {
      if (puts.size() >= name_count_) expected_step = key.second;
      for (const VersionInfo& put : puts) {
        if (key.second > run.step) explicitly_retired_.emplace(put.name, put.version);
      }
    }
    EXPECT_EQ(run.step, std::min(expected_step, request.shard_request.max_kept_step));
    run_ = run.id;
    resume_step_ = run.step;
    RunProducers(run.step.value_or(0));
  }

  // Only rank 0 omits steps, so that a step is complete only after the lower ones of both ranks.
  Task<> ProduceSteps(uint32_t rank, int64_t resume_step) {
    const size_t host_index = DrawHostIndex();
    for (int64_t index = 1; index <= kStepsPerRun; ++index) {
      if (rank == 0 && Draw(8) == 0) continue;
      const int64_t step = resume_step + index * stride_;
      session::PutInlineRequest request = MakePut(rank, step, run_);
      if (has_names_per_step_) request.header.name = fmt::format("s/{}/{}", step, rank);
      const Result<session::PutReply> reply = co_await StartCall(request, host_index);
      if (!reply.ok() || !reply->info) {
        ADD_FAILURE() << "the put of step " << step << " has failed";
        co_return;
      }
      const VersionInfo info = *reply->info;
      puts_by_step_[{run_, step}].push_back(info);
      if (has_run_ && Draw(20) == 0) {
        explicitly_retired_.emplace(info.name, info.version);
        const session::RetireRequest retire{info.name, info.version, GetView().map().epoch};
        const auto result = co_await StartCall(retire, host_index);
        EXPECT_TRUE(result.ok());
      }
    }
  }

  // Keeps the state that the client library keeps.
  Task<> ConsumeSteps(std::string name) {
    GroupHistory& group = groups_[name];
    const size_t host_index = DrawHostIndex();
    const session::BeginStepsRequest begin{"s"};
    const auto cursor = co_await StartCall(begin, host_index);
    session::PollStepRequest poll{.member = {"s", name, loop.GenerateRandom()},
                                  .shares_steps = name == "shared",
                                  .name_count = name_count_,
                                  .cursor = *cursor,
                                  .wait_time = 200ms};
    while (true) {
      const auto reply = co_await StartCall(poll, host_index);
      if (!reply.ok() || Draw(8) == 0) continue;
      poll.cursor = reply->cursor;
      for (const auto& [step, is_incomplete] : reply->skipped_steps)
        (is_incomplete ? group.incomplete_steps : group.retired_steps).insert(step);
      if (reply->has_ended) co_return;
      if (!reply->step) continue;
      session::AckBatchRequest ack;
      for (const auto& entry : reply->step->versions.entries) {
        group.acknowledged.emplace(entry.info.name, entry.info.version);
        ack.acknowledgements.push_back({.name = entry.info.name,
                                        .group = name,
                                        .first_version = entry.info.version,
                                        .last_version = entry.info.version,
                                        .call_epoch = reply->step->epoch});
      }
      const auto statuses = co_await StartCall(ack, host_index);
      EXPECT_TRUE(statuses.ok());
    }
  }

  const bool has_run_ = Draw(4) != 0;
  const bool has_names_per_step_ = Draw(2) == 0;
  const int64_t stride_ = Draw(2) == 0 ? 1 : 10;
  const uint32_t producer_count_ = 1 + Draw(2);
  const uint64_t name_count_ = producer_count_ + (Draw(8) == 0 ? 1 : 0);
  RunId run_ = 0;
  std::optional<int64_t> resume_step_;
  std::map<std::pair<RunId, int64_t>, std::vector<VersionInfo>> puts_by_step_;
  std::set<VersionName> explicitly_retired_;  // By `retire` or a rollback.
  std::map<std::string, GroupHistory> groups_;
};

TEST(StepConservationTest, NoVersionRetiresUnreadAndUnreported) {
  ForEachSeed(60, [](uint64_t seed) {
    StepConservation simulation(seed);
    simulation.RunWorkload();
    simulation.CheckConservation();
  });
}

TEST(StepConservationTest, EveryStepIsDeliveredOrReported) {
  ForEachSeed(60, [](uint64_t seed) {
    StepConservation simulation(seed);
    simulation.RunWorkload();
    simulation.CheckDelivery();
  });
}

}  // namespace
}  // namespace rostrum

// A stage restarts at random while its old puts are in flight, nodes fail, and messages are
// duplicated and reordered. The history of the puts, runs and events is then checked.
#include <algorithm>
#include <map>
#include <utility>

#include "simulation/runs/run_fixture.h"
#include "support/seeds.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class RandomRuns : public RunSpace {
 public:
  explicit RandomRuns(uint64_t seed) : RunSpace(seed) {
    CreateStream({.keep_steps = 1 + Draw(2)});
    subscribers_.emplace_back(*this, /*complete_steps=*/false);
    subscribers_.emplace_back(*this, /*complete_steps=*/true);
    BeginNextRun();
    space.network().SetConditions({.duplication_probability = 0.02,
                                   .reordering_probability = 0.05,
                                   .max_reordering_delay = 100ms});
  }

  void RunRandomAction() {
    RunSubscriber& subscriber = subscribers_[Draw(2)];
    const uint64_t choice = Draw(100);
    if (choice < 60) {
      StartPut();
    } else if (choice < 82) {
      subscriber.PollOnce(20ms);
    } else if (choice < 87) {
      subscriber.SubscribeOn(Draw(2));
    } else if (choice < 96) {
      BeginNextRun();
    } else if (fault_.GetTaskCount() == 0) {
      fault_.Spawn(FailNode(space.hosts()[2 + Draw(6)]));
    }
    loop.RunFor(Duration(Draw(Duration(40ms).count())));
  }

  void CheckHistory() {
    loop.RunFor(30s);
    BeginNextRun();
    for (RunId id = 2; id <= runs_.size(); ++id) {
      std::optional<int64_t> newest_step = runs_.at(id - 1).resume_step;
      for (const auto& [step, count] : runs_.at(id - 1).commit_counts) {
        if (IsComplete(id - 1, step)) newest_step = step;
      }
      EXPECT_EQ(runs_.at(id).resume_step, newest_step) << "run " << id;
    }
    CheckEvents(subscribers_[0], /*complete_steps=*/false);
    CheckEvents(subscribers_[1], /*complete_steps=*/true);
  }

 private:
  struct RunHistory {
    std::optional<int64_t> resume_step;
    std::vector<int64_t> last_steps;            // By rank.
    std::map<int64_t, uint64_t> commit_counts;  // By step.
  };

  uint64_t Draw(uint64_t bound) { return loop.GenerateRandom() % bound; }

  bool IsComplete(RunId id, int64_t step) {
    return runs_.at(id).commit_counts.at(step) == runs_.at(id).last_steps.size();
  }

  void BeginNextRun() {
    const uint64_t name_count = 1 + Draw(3);
    const Run run = **BeginRun(name_count);
    ASSERT_EQ(run.id, runs_.size() + 1);
    runs_[run.id] = {run.step, std::vector<int64_t>(name_count, run.step.value_or(0))};
    if (!run.step) return;
    const RunId writer = StatStep(0, *run.step)->run;
    for (uint32_t rank = 1; rank < runs_.at(writer).last_steps.size(); ++rank) {
      EXPECT_EQ(StatStep(rank, *run.step)->run, writer);
    }
  }

  void StartPut() {
    const RunId id = Draw(8) == 0 ? 1 + Draw(runs_.size()) : runs_.size();
    std::vector<int64_t>& last_steps = runs_.at(id).last_steps;
    const uint32_t rank = Draw(last_steps.size());
    last_steps[rank] += Draw(10) == 0 ? 2 : 1;
    puts_.Spawn(RunPut(MakePut(rank, last_steps[rank], id), /*is_fenced=*/id < runs_.size()));
  }

  Task<> RunPut(session::PutInlineRequest request, bool is_fenced) {
    Result<session::PutReply> reply = co_await StartCall(request, Draw(2));
    while (!reply.ok()) reply = co_await StartCall(request, Draw(2));
    if (is_fenced) {
      EXPECT_EQ(reply->refusal.code(), ErrorCode::kFenced);
    }
    const VersionMetadata& metadata = request.header.metadata;
    if (reply->info) ++runs_.at(metadata.run).commit_counts[*metadata.step];
  }

  Task<> FailNode(SimulatedHost& host) {
    const Duration duration(Draw(Duration(3s).count()));
    if (Draw(2) == 0) {
      space.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
      co_await Sleep(loop, duration);
      space.StartNode(host);
      co_await Sleep(loop, 10s);  // The space tolerates the next failure after its repair.
    } else {
      space.network().PauseNode(host.id);
      co_await Sleep(loop, duration);
      space.network().ResumeNode(host.id);
    }
  }

  void CheckEvents(RunSubscriber& subscriber, bool complete_steps) {
    subscriber.PollUntilIdle();
    RunId known_run = 1;
    for (const session::EventReply& event : subscriber.events) {
      if (event.kind == EventKind::kRollback) {
        EXPECT_EQ(event.step, runs_.at(++known_run).resume_step);
      }
      if (event.kind != EventKind::kData) continue;
      const RunId id = event.object->info.run;
      EXPECT_LE(id, known_run) << "a version precedes its rollback";
      EXPECT_TRUE(id >= known_run || event.step <= runs_.at(id + 1).resume_step)
          << "rolled-back data follows its rollback";
      EXPECT_TRUE(!complete_steps || IsComplete(id, *event.step));
    }
    EXPECT_EQ(known_run, runs_.size());
    uint64_t undelivered_count = 0;
    for (const auto& [id, run] : runs_) {
      for (const auto& [step, count] : run.commit_counts) undelivered_count += count;
    }
    for (const session::EventReply& event : subscriber.events) {
      if (event.version != 0) undelivered_count -= event.last_version - event.version + 1;
    }
    EXPECT_EQ(undelivered_count, 0);
  }

  std::map<RunId, RunHistory> runs_;
  std::deque<RunSubscriber> subscribers_;
  TaskGroup puts_;
  TaskGroup fault_;
};

TEST(RandomRunsTest, NoStepMixesRunsAndNoCompleteStepIsRolledBack) {
  ForEachSeed(20, [](uint64_t seed) {
    RandomRuns simulation(seed);
    for (int index = 0; index < 400; ++index) simulation.RunRandomAction();
    simulation.CheckHistory();
  });
}

}  // namespace
}  // namespace rostrum

// Puts with sequences race the deletion and re-creation of their stream, first under random faults,
// and then while racks fail permanently; see docs/simulation.md.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "base/log.h"
#include "simulation/system/fault_injector.h"
#include "simulation/system/invariant_checker.h"
#include "support/seeds.h"
#include "support/simulated_session.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

constexpr const char* kStream = "queue";
constexpr std::array kStreamNames{"queue/0", "queue/1"};
constexpr uint32_t kRackCount = 5;
constexpr Duration kAttemptTimeout = 3s;
constexpr Duration kDeletionTimeout = 6min;
constexpr Duration kVoterReplacementTime = 60s;

using OutcomeCounts = std::map<ErrorCode, uint64_t>;

// The stream's incarnation N lasts from its Nth deletion to the next.
class DeletionSimulator {
 public:
  DeletionSimulator(uint64_t seed, OutcomeCounts& outcome_counts)
      : outcome_counts_(outcome_counts), loop_(seed), space_(loop_, DrawOptions()) {}

  void RunRounds() {
    ASSERT_TRUE(space_.Initialize().ok());
    operations_.Spawn(CreateStream());
    CheckStream();
    faults_.BeginPhase(/*stays_within_tolerance=*/true);
    for (int round = 0; round < 3 && !HasFailed(); ++round) {
      for (int count = 0; count < 4; ++count) {
        StartOperations();
        faults_.InjectFault();
        loop_.RunFor(DrawDuration(DrawBelow(4) == 0 ? 5s : 300ms));
      }
      CheckStream();
    }
    faults_.RepairEverything();
    WaitUntil("the repair", [this] {
      faults_.RestartStoppedNodes();
      return !faults_.HasAdminRequests() && invariants_.DescribePendingRepair().empty();
    });
    // A group survives the second rack only if it has replaced its voter in the first.
    const uint64_t rack = DrawBelow(kRackCount);
    if (!HasFailed()) FailRackPermanently(rack);
    loop_.RunFor(kVoterReplacementTime);
    if (!HasFailed()) FailRackPermanently((rack + 1 + DrawBelow(kRackCount - 1)) % kRackCount);
  }

 private:
  struct Put {
    std::string name;
    Sequence sequence;
    // The range of incarnations in which the put can have been decided.
    uint64_t min_incarnation = 0;
    uint64_t max_incarnation = UINT64_MAX;
    std::optional<ErrorCode> outcome;  // Unknown while it runs, and if its id expired.
    Version version = 0;               // 0 until a client sees it.
  };

  static bool HasFailed() { return testing::Test::HasFailure(); }
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }
  Duration DrawDuration(Duration limit) { return Duration(DrawBelow(limit.count())); }
  std::string DrawName() { return kStreamNames[DrawBelow(kStreamNames.size())]; }
  PutId CreateCallId() {
    return {ClientId{loop_.GenerateRandom()}, static_cast<uint64_t>(loop_.GetWallTime().count())};
  }

  SimulatedSpaceOptions DrawOptions() {
    SimulatedSpaceOptions options{.rack_count = kRackCount};
    options.node_count = kRackCount + DrawBelow(4);
    options.settings.shard_count = 1 + DrawBelow(3);
    options.min_compaction_bytes = std::array{2 * kKiB, kMiB}[DrawBelow(2)];
    options.on_apply = [this](const AppliedCommand& applied) {
      if (!HasFailed()) invariants_.ObserveCommand(applied);
    };
    return options;
  }

  void WaitUntil(const char* description, const std::function<bool()>& condition) {
    const TimePoint deadline = loop_.MakeDeadline(kDeletionTimeout);
    while (!HasFailed() && !condition()) {
      ASSERT_FALSE(loop_.HasPassed(deadline)) << "timeout while waiting for " << description;
      loop_.RunFor(100ms);
      invariants_.CheckNodes();
    }
  }

  void FailRackPermanently(uint64_t rack) {
    StartOperations();
    Log(LogLevel::kWarning, "fault: rack {} fails permanently", rack);
    for (size_t index = rack; index < space_.hosts().size(); index += kRackCount) {
      space_.CrashNode(space_.hosts()[index], SimulatedNetwork::FailureMode::kSilent);
    }
    StartOperations();
    CheckStream();
    WaitUntil("protection", [this] { return invariants_.DescribeUnprotectedVersion().empty(); });
  }

  // Returns while they are in flight.
  void StartOperations() {
    for (int count = 0; count < 12; ++count) {
      const uint64_t kind = DrawBelow(40);
      if (kind == 0 && deletion_.GetTaskCount() == 0) {
        deletion_.Spawn(RecreateStream());
      } else if (kind < 4 && finished_deletion_count_ > 0) {
        operations_.Spawn(SendObsoleteRequests());
      } else {
        operations_.Spawn(kind < 14 ? ReadLatestVersion() : PutWithSequence());
      }
      loop_.RunFor(DrawDuration(1ms));
    }
  }

  // Repeats `request` on random hosts while its error can be transient.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> CallWithRetries(Request request) {
    constexpr std::array kTransientErrors{ErrorCode::kUnavailable, ErrorCode::kOutcomeUnknown,
                                          ErrorCode::kBackpressure, ErrorCode::kLost};
    request.timeout = kAttemptTimeout;
    while (true) {
      SimulatedSession session(loop_, space_.DrawHost());
      const Status status = co_await session.SendHello();
      if (status.ok()) {
        Result<typename Request::Reply> reply = co_await session.Call(request, request.timeout);
        if (std::ranges::count(kTransientErrors, reply.code()) == 0) co_return reply;
        Log(LogLevel::kInfo, "{}: {}", Request::kType.name, reply.status().message());
      }
      co_await Sleep(loop_, 100ms);
    }
  }

  Task<> ChangeStream(session::StreamChange change) {
    session::ChangeStreamRequest request{CreateCallId(), kStream, std::move(change)};
    while (true) {
      const Result<session::ChangeStreamReply> reply = co_await CallWithRetries(request);
      EXPECT_TRUE(reply.ok()) << reply.status().message();
      if (!reply.ok() || !reply->retry_change_count) co_return;
      request.known_change_count = *reply->retry_change_count;
    }
  }

  Task<> CreateStream() { return ChangeStream(StreamOptions{.until_consumed = {kGroup}}); }

  Task<> RecreateStream() {
    Epoch epoch{};
    for (const SimulatedHost& host : space_.hosts()) {
      if (host.process) epoch = std::max(epoch, host.process->node->view().map().epoch);
    }
    ++started_deletion_count_;
    Task<> deletion = ChangeStream(session::StreamDeletion{});
    co_await deletion;
    ++finished_deletion_count_;
    obsolete_epoch_ = epoch;
    co_await CreateStream();
  }

  // They model delayed calls on a deleted incarnation, whose version numbers are in use again.
  Task<> SendObsoleteRequests() {
    const session::AckRequest ack{DrawName(), kGroup, 1, 1, obsolete_epoch_};
    const Result<EmptyReply> ack_reply = co_await CallWithRetries(ack);
    EXPECT_EQ(ack_reply.code(), ErrorCode::kNotFound) << "an ack reached a later incarnation";
    const session::RetireRequest retire{DrawName(), 1, obsolete_epoch_};
    const Result<EmptyReply> retire_reply = co_await CallWithRetries(retire);
    EXPECT_EQ(retire_reply.code(), ErrorCode::kNotFound) << "a retire reached a later incarnation";
  }

  Task<> PutWithSequence() {
    const uint64_t source_id = DrawBelow(3);  // 0 selects an integer sequence.
    const Sequence sequence({.id = source_id, .origin = source_id}, 1 + DrawBelow(8));
    session::PutInlineRequest request{.data = Encode(uint64_t{puts_.size()})};
    request.checksum = ComputeChecksum(request.data);
    request.header = {.id = CreateCallId(),
                      .name = DrawName(),
                      .size = request.data.size(),
                      .sequence = sequence.number,
                      .sequence_source = sequence.source};
    Put& put = puts_[request.checksum] = {request.header.name, sequence, finished_deletion_count_};
    const Result<session::PutReply> reply = co_await CallWithRetries(request);
    EXPECT_TRUE(reply.ok()) << reply.status().message();
    if (!reply.ok()) co_return;
    put.max_incarnation = std::min(put.max_incarnation, started_deletion_count_);
    if (reply->info) RecordVersion(put, *reply->info, put.min_incarnation);
    if (reply->info || !reply->refusal.ok()) put.outcome = reply->refusal.code();
    if (DrawBelow(3) != 0) co_return;
    // A client that had lost the reply would retry, possibly after a deletion.
    co_await Sleep(loop_, DrawDuration(500ms));
    std::ignore = co_await CallWithRetries(request);
  }

  Task<> ReadLatestVersion() {
    const uint64_t min_incarnation = finished_deletion_count_;
    const session::StatRequest request{DrawName()};
    const Result<VersionInfo> info = co_await CallWithRetries(request);
    EXPECT_TRUE(info.ok() || info.code() == ErrorCode::kNotFound) << info.status().message();
    if (info.ok()) RecordVersion(puts_.at(info->checksum), *info, min_incarnation);
  }

  // `info` is the reply to a request that began after `min_incarnation` deletions had returned.
  void RecordVersion(Put& put, const VersionInfo& info, uint64_t min_incarnation) const {
    put.min_incarnation = std::max(put.min_incarnation, min_incarnation);
    put.max_incarnation = std::min(put.max_incarnation, started_deletion_count_);
    EXPECT_LE(put.min_incarnation, put.max_incarnation)
        << "a put of " << put.name << " is visible on both sides of a deletion";
    if (put.version == 0) put.version = info.version;
    EXPECT_EQ(put.version, info.version) << "I2: a put of " << put.name << " committed twice";
  }

  void CheckStream() {
    const auto is_idle = [this] {
      return operations_.GetTaskCount() + deletion_.GetTaskCount() == 0;
    };
    WaitUntil("the operations", is_idle);
    for (const char* name : kStreamNames) operations_.Spawn(CheckName(name));
    WaitUntil("a stat of every version", is_idle);
  }

  // Requires that no put or deletion is running.
  Task<> CheckName(std::string name) {
    std::vector<Sequence> sequences;  // By version.
    uint64_t highest_integer = 0;
    while (true) {
      const session::StatRequest request{name, {.version = sequences.size() + 1}};
      const Result<VersionInfo> info = co_await CallWithRetries(request);
      EXPECT_TRUE(info.ok() || info.code() == ErrorCode::kNotFound) << info.status().message();
      if (!info.ok()) break;
      Put& put = puts_.at(info->checksum);
      RecordVersion(put, *info, finished_deletion_count_);
      EXPECT_EQ(put.outcome.value_or(ErrorCode::kOk), ErrorCode::kOk) << "a refused put committed";
      EXPECT_EQ(std::ranges::count(sequences, put.sequence), 0)
          << "sequence " << put.sequence.number << " of " << name << " committed twice";
      sequences.push_back(put.sequence);
      if (put.sequence.source.id != 0) continue;
      EXPECT_GT(put.sequence.number, highest_integer) << "an integer sequence did not increase";
      highest_integer = put.sequence.number;
    }
    for (const auto& [checksum, put] : puts_) {
      if (put.name == name && put.outcome && put.min_incarnation == finished_deletion_count_) {
        CheckOutcome(put, sequences, highest_integer);
      }
    }
  }

  void CheckOutcome(const Put& put, const std::vector<Sequence>& sequences,
                    uint64_t highest_integer) {
    ++outcome_counts_[*put.outcome];
    if (put.outcome == ErrorCode::kOk) {
      EXPECT_TRUE(put.version <= sequences.size() && sequences[put.version - 1] == put.sequence)
          << "version " << put.version << " of " << put.name << " is missing or replaced";
    } else if (std::ranges::count(sequences, put.sequence) > 0) {
      EXPECT_EQ(put.outcome, ErrorCode::kAlreadyExists) << "a repeat had the wrong refusal";
    } else {
      EXPECT_TRUE(put.outcome == ErrorCode::kStaleSequence && put.sequence.source.id == 0 &&
                  put.sequence.number < highest_integer)
          << "the uncommitted sequence " << put.sequence.number << " of " << put.name
          << " was refused as " << GetErrorName(*put.outcome);
    }
  }

  OutcomeCounts& outcome_counts_;
  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  InvariantChecker invariants_{space_};
  PromiseChecker promises_{space_.options().settings.tolerated_failures};  // Only for `faults_`.
  FaultInjector faults_{space_, promises_};
  std::map<uint64_t, Put> puts_;  // By checksum.
  uint64_t started_deletion_count_ = 0;
  uint64_t finished_deletion_count_ = 0;
  Epoch obsolete_epoch_{};  // Precedes the last finished deletion.
  TaskGroup operations_;
  TaskGroup deletion_;
};

TEST(StreamDeletionSimulationTest, SequenceCommitsOncePerIncarnationAndNothingSurvivesADeletion) {
  OutcomeCounts counts;
  if (!ForEachSeed(12, [&](uint64_t seed) { DeletionSimulator(seed, counts).RunRounds(); })) return;
  for (const auto code : {ErrorCode::kOk, ErrorCode::kAlreadyExists, ErrorCode::kStaleSequence}) {
    EXPECT_GT(counts[code], 0) << "no seed checked the outcome " << GetErrorName(code);
  }
}

}  // namespace
}  // namespace rostrum::simulation

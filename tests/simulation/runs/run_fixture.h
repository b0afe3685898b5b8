// Drives the runs of the stream "s" through client sessions on whole nodes, in simulated time.
#pragma once

#include <gmock/gmock.h>

#include <chrono>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "protocol/run_messages.h"
#include "support/simulated_session.h"

namespace rostrum {

class RunSpace {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds(60);

  explicit RunSpace(uint64_t seed = 1)
      : loop(seed),
        space(loop, {.node_count = 8, .rack_count = 4, .settings = {.shard_count = 4}}) {
    EXPECT_TRUE(space.Initialize().ok());
    for (SimulatedHost& host : space.hosts()) {
      EXPECT_TRUE(loop.RunTask(sessions.emplace_back(loop, host).SendHello()).ok());
    }
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> StartCall(Request request, size_t host_index = 0) {
    if (request.timeout == Duration()) request.timeout = kTimeout;
    return sessions[host_index].Call(request, request.timeout);
  }
  template <typename Request>
  Result<typename Request::Reply> Call(const Request& request, size_t host_index = 0) {
    return loop.RunTask(StartCall(request, host_index));
  }

  const ClusterView& GetView() { return space.hosts().front().process->node->view(); }
  // Rank 0 is on the home shard, and ranks 1 to 3 are on the others.
  std::string GetName(uint32_t rank) {
    const ClusterMap& map = GetView().map();
    const RaftGroupId shard{(ToInteger(map.GetShard("s")) + rank) % 4};
    std::string name = "s/" + std::to_string(rank);
    while (map.GetShard(name) != shard) name += '_';
    return name;
  }

  void CreateStream(const StreamOptions& options) {
    ASSERT_TRUE(Call(session::ChangeStreamRequest{{ClientId{++counter_}, 1}, "s", options}).ok());
  }
  session::BeginRunRequest MakeBeginRun(uint64_t name_count = 2) {
    const RunState state = *Call(session::GetRunRequest{"s"});
    return {{{}, "s", name_count, ++counter_, state.run.id, state.epoch, state.refusal_count}};
  }
  Result<std::optional<Run>> BeginRun(uint64_t name_count = 2) {
    return Call(MakeBeginRun(name_count));
  }
  session::PutInlineRequest MakePut(uint32_t rank, int64_t step, RunId run) {
    return {.header = {{ClientId{++counter_}, 1}, GetName(rank), 0, {.step = step, .run = run}},
            .checksum = ComputeChecksum(Bytes())};
  }
  ErrorCode Put(uint32_t rank, int64_t step, RunId run, size_t host_index = 0) {
    const Result<session::PutReply> reply = Call(MakePut(rank, step, run), host_index);
    return reply.ok() ? reply->refusal.code() : reply.code();
  }
  void PutStep(int64_t step, RunId run) {
    for (const uint32_t rank : {0, 1}) ASSERT_EQ(Put(rank, step, run), ErrorCode::kOk);
  }
  Result<VersionInfo> StatStep(uint32_t rank, int64_t step) {
    return Call(session::StatRequest{GetName(rank), {.step = step}});
  }
  void RetireStep(uint32_t rank, int64_t step) {
    const Version version = StatStep(rank, step)->version;
    ASSERT_TRUE(Call(session::RetireRequest{GetName(rank), version, GetView().map().epoch}).ok());
  }
  void RollBack(int64_t step) {
    ASSERT_TRUE(
        Call(session::RetireAfterStepRequest{"s/*", step, *Call(session::ReadClocksRequest())})
            .ok());
  }

  SimulatedLoop loop;
  SimulatedSpace space;
  std::deque<SimulatedSession> sessions;  // One for each host.

 private:
  uint64_t counter_ = 0;
};

// Keeps the state that the client library keeps for a subscription to "s/*".
class RunSubscriber {
 public:
  RunSubscriber(RunSpace& space, bool complete_steps)
      : space_(space),
        request_{.subscription = SubscriptionId{space.loop.GenerateRandom()},
                 .patterns = {"s/*"},
                 .complete_steps = complete_steps} {
    SubscribeOn(0);
  }

  void SubscribeOn(size_t host_index) {
    space_.sessions[host_index_].Send(session::UnsubscribeNotice{request_.subscription});
    host_index_ = host_index;
    const session::SubscribeReply reply = *space_.Call(request_, host_index);
    ++request_.attempt;
    request_.start_epoch = reply.start_epoch;
    request_.rollback_positions = reply.rollback_positions;
  }

  // Returns false at the timeout.
  bool PollOnce(Duration timeout) {
    const session::PollReply reply =
        *space_.Call(session::PollRequest{request_.subscription, timeout}, host_index_);
    for (const RollbackEvent& rollback : reply.rollbacks) {
      request_.rollback_positions[rollback.stream] = rollback.revision;
      events.push_back({.kind = EventKind::kRollback, .step = rollback.step});
    }
    for (const session::EventReply& event : reply.events) {
      EXPECT_EQ(event.version, request_.positions[event.name] + 1) << event.name;
      request_.positions[event.name] = event.last_version;
      events.push_back(event);
    }
    return !reply.rollbacks.empty() || !reply.events.empty();
  }

  void PollUntilIdle() {
    while (PollOnce(std::chrono::seconds(10))) {
    }
  }

  std::vector<session::EventReply> events;

 private:
  RunSpace& space_;
  session::SubscribeRequest request_;
  size_t host_index_ = 0;
};

}  // namespace rostrum

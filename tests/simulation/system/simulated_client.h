#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/held_event_table.h"
#include "protocol/lineage_messages.h"
#include "simulation/system/promise_checker.h"
#include "support/simulated_session.h"

namespace rostrum::simulation {

// Speaks the session protocol as the client library does, with failover to a random node, and
// reports every outcome to a PromiseChecker. It runs one operation at a time.
class SimulatedClient {
 public:
  SimulatedClient(SimulatedSpace& space, PromiseChecker& checker);

  // The next operation starts on `host`.
  void MoveToHost(SimulatedHost& host);
  // Disables failover. Call it before the first operation.
  void PinToHost(SimulatedHost& host) { only_host_ = &host; }

  // With an `input`, the put has a lineage.
  Task<Status> PutObject(std::string name, uint64_t size,
                         std::optional<VersionReference> input = std::nullopt);
  Task<Status> GetObject(std::string name, std::optional<Version> version, bool may_repeat = true);
  Task<Status> ListVersions(std::string pattern);
  Task<Status> GetSpaceStatus();
  Task<Status> RetireVersion(std::string name, Version version);
  Task<Status> SetDurability(std::string stream, Durability durability);
  // Runs until it is cancelled. A member of a group acknowledges each event.
  Task<> ConsumeEvents(std::vector<std::string> patterns, std::string group);
  // Acts as a recipe worker on `host` until it is cancelled.
  Task<> ServeRecipe(SimulatedHost& host);
  // The highest version of `name` that ConsumeEvents has received.
  Version GetPosition(const std::string& name) const;
  // The longest time for which any request waited for its node's reply.
  Duration max_reply_time() const { return max_reply_time_; }

 private:
  PutId CreateCallId();
  Task<Status> Connect();
  // Leaves the node after an error that another node may not have.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> Call(Request& request);

  Task<Result<session::PutReply>> AttemptPut(const session::PutInlineRequest& put);
  Task<Status> WriteChunks(const session::PutInlineRequest& put,
                           const session::BeginPutReply& reply);
  Task<Status> ReadAndCheckObject(const session::ObjectReply& reply);
  // Stands in for the bulk plane: runs `task` in the process of `host`, which may crash meanwhile.
  template <typename Outcome>
  Task<Outcome> RunInProcess(SimulatedHost& host, Task<Outcome> task);
  Task<Status> RunJob(const RecipeJob& job);
  Task<> HandleEvent(const session::EventReply& event);
  Task<> AcknowledgeEvent(const session::EventReply& event);

  SimulatedSpace& space_;
  EventLoop& loop_;
  PromiseChecker& checker_;
  ClientId id_;
  uint64_t last_timestamp_ = 0;
  SimulatedHost* next_host_ = nullptr;
  SimulatedHost* only_host_ = nullptr;
  Duration max_reply_time_{};
  std::optional<SimulatedSession> session_;
  session::SubscribeRequest subscription_;
  session::SubscriptionPositions positions_;  // Of the events that it has handled.
  bool is_subscribed_ = false;                // On `session_`.
};

}  // namespace rostrum::simulation

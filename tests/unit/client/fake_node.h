#pragma once

#include <future>
#include <list>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/notifier.h"
#include "protocol/arrival_messages.h"
#include "protocol/space_directory.h"
#include "support/loopback_node.h"

namespace rostrum {

// Serves the session protocol on real sockets from an arena of its own, without a cluster. Each
// large object gets two extents in reverse order.
class FakeNode {
 public:
  // Only the node's thread accesses it; see Access.
  struct State {
    std::vector<session::ObjectReply> versions;  // Of any name, in commit order.
    std::vector<PutId> commit_requests;
    std::vector<session::SubscribeRequest> subscribe_requests;
    std::vector<Duration> inline_put_timeouts;
    uint32_t abort_count = 0;
    uint32_t corruption_report_count = 0;

    bool holds_commits = false;             // Commits wait until it is false.
    Status refusal;                         // If set, commits are refused with it.
    Status commit_error;                    // If set, commits fail with it.
    uint32_t unavailable_commit_count = 0;  // The next commits fail with kUnavailable.
    uint64_t min_timestamp = 0;             // Older PutIds have expired.
    uint32_t corrupt_reply_count = 0;       // The next replies with an object get a wrong checksum.
    std::optional<session::OpenArrivalReply> arrival;  // Reset when a client opens it.
  };

  FakeNode(const SpaceDirectory& space, const std::string& name);
  ~FakeNode();

  // Calls `function(state)` on the node's thread, and returns its result.
  template <typename Function>
  auto Access(Function function) {
    return node_.RunOnLoop([&] {
      state_changed_.NotifyAll();
      return function(state_);
    });
  }
  State GetState() {
    return Access([](const State& state) { return state; });
  }
  int64_t GetPinCount() const { return pin_counter_.use_count() - 1; }

  // Blocks the node's thread until Resume, without closing any connection.
  void Pause();
  void Resume() { pause_.reset(); }

 private:
  class Session;

  Task<Result<session::PutReply>> Commit(PutId id, std::optional<uint64_t> predecessor_timestamp,
                                         session::ObjectReply object);
  std::vector<Extent> AllocateExtents(const ObjectDescriptor& object);

  LoopbackNode node_;
  FileDescriptor arena_;
  uint64_t allocated_bytes_ = 0;
  State state_;
  std::set<uint64_t> committed_timestamps_;
  Notifier state_changed_;
  std::shared_ptr<void> pin_counter_ = std::make_shared<int>();
  std::list<Session> sessions_;
  std::optional<std::promise<void>> pause_;
};

}  // namespace rostrum

#pragma once

#include <algorithm>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <new>
#include <vector>

#include "client/call_scope.h"
#include "client/connection/frame_socket.h"
#include "client/connection/silence_detector.h"
#include "client/fork_guard.h"
#include "client/memory/arena_mapping.h"
#include "protocol/codec.h"
#include "protocol/contact.h"
#include "protocol/message.h"

namespace rostrum::client {

// Keeps arena memory mapped, and keeps the node from reusing it (I7).
using Pin = std::shared_ptr<const void>;

// When a connection on which a thread waits counts as failed.
struct LivenessPolicy {
  Duration silence_timeout{};
  bool requires_space_contact = true;  // It also fails if the node is cut off from its space.
};

// One session with one node. Thread-safe.
//
// It has no reading thread: one of the threads that wait for a reply reads the socket for all of
// them, so the reply to a lone caller needs no thread switch.
//
// A failed connection accepts no calls, but its socket stays open until its last pin is released,
// because the node ends a session's pins when the socket closes.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Runs on the thread that reads the reply, possibly after the connection has failed.
  using ReplyHandler = std::function<void(Connection&, ByteView payload)>;

  // `arena` is open if `socket` is the node's Unix socket.
  static Result<std::shared_ptr<Connection>> Create(NodeContact node, FileDescriptor socket,
                                                    FileDescriptor arena, LivenessPolicy liveness);

  const NodeContact& node() const { return node_; }
  ArenaMapping* arena() const { return arena_.get(); }  // Null over TCP.

  // Fails if the request was not sent.
  Status StartCall(MessageType type, ByteView payload, ReplyHandler on_reply);
  // A failed allocation fails the connection and does not throw, because destructors send notices.
  template <typename Notice>
  void Send(const Notice& notice) {
    if (IsExitingDuringCall()) return;
    CallScope scope;
    scope.Enter();
    try {
      const Bytes payload = Encode(notice);
      std::unique_lock lock(mutex_);
      SendFrame(Notice::kType, 0, payload);
      FlushOutput(lock);
    } catch (const std::bad_alloc&) {
      const std::lock_guard lock(mutex_);
      FailAfterLostNotice();
    }
  }

  // Sends heartbeats from a background thread until the connection fails. Idempotent.
  void StartHeartbeats();

  // Handles replies and watches the node until `is_done` is true, the connection fails, or at most
  // `max_wait_time` has passed. Any thread may evaluate `is_done` during the call.
  void ProcessReplies(const std::function<bool()>& is_done, Duration max_wait_time);
  void ProcessAvailableReplies();
  // Fails the connection if the node has closed it while no thread was reading. A request that is
  // then refused has certainly had no effect.
  void DetectClosure();
  // Has ProcessReplies evaluate `is_done` after a change that no reply caused.
  void WakeWaiters();

  bool HasFailed() const { return has_failed_; }
  // Returns kUnavailable with the cause if the connection has failed.
  Status GetFailure() const { return HasFailed() ? failure_ : Status(); }
  // Ends the session's calls, here and on the node.
  void Fail(std::string_view cause);

  // The newest epoch of the cluster map that a reply has reported.
  Epoch known_epoch() const { return known_epoch_; }
  // Only a ReplyHandler may call it.
  void RecordEpoch(Epoch epoch) { known_epoch_ = std::max(known_epoch(), epoch); }

  // Takes ownership of a pin in a reply. Only a ReplyHandler may call it.
  Pin AdoptPin(PinId pin);
  // Until the result is destroyed, Send also works after a failure that leaves the socket usable.
  std::shared_ptr<const void> KeepSocketOpen();

 private:
  struct Waiter {
    const std::function<bool()>& is_done;
    std::condition_variable condition;
  };

  Connection(NodeContact node, FileDescriptor socket, LivenessPolicy liveness);

  void DispatchReply(const FrameHeader& header, ByteView payload);
  void ReleasePin(PinId pin, uint64_t pin_number);

  // These require `mutex_`. Those that take its lock release it while they block.
  void ReadSocket(std::unique_lock<std::mutex>& lock, Duration max_wait_time);
  void FlushOutput(std::unique_lock<std::mutex>& lock);
  void SendFrame(MessageType type, uint64_t call_id, ByteView payload,
                 FileDescriptor attachment = {});
  void SendRequest(MessageType type, ByteView payload, ReplyHandler on_reply);
  void SendQueuedBytes();
  bool FailIfInputIsLost();
  void FailAfterLostNotice();
  void HandleSilence();
  void SendPing();
  void MarkFailed(std::string_view cause);
  void NotifyWaiters();
  void InterruptReader();
  void ShutDownIfUnused();
  void SharePinsWithChild();
  void DetachFromParent();

  const NodeContact node_;
  const LivenessPolicy liveness_;
  std::unique_ptr<ArenaMapping> arena_;
  FileDescriptor wakeup_event_;  // An eventfd that interrupts the reader.
  std::atomic<Epoch> known_epoch_{};
  std::atomic<bool> sends_heartbeats_ = false;
  std::atomic<bool> has_failed_ = false;
  Status failure_;  // Immutable once `has_failed_` is set.

  std::mutex mutex_;
  FrameSocket socket_;  // The reader receives without the mutex.
  bool is_socket_usable_ = true;
  bool is_output_stalled_ = false;
  bool has_reader_ = false;
  bool has_lost_input_ = false;   // An allocation failed within a read, so no later one can parse.
  bool has_lost_notice_ = false;  // So did one in FailAfterLostNotice, which a read repeats.
  std::vector<Waiter*> waiters_;  // Excludes the reader.
  SilenceDetector silence_detector_;
  TimePoint last_ping_time_ = Clock::now();
  uint64_t last_call_id_ = 0;
  boost::unordered_flat_map<uint64_t, ReplyHandler> reply_handlers_;

  uint64_t socket_user_count_ = 0;  // Of KeepSocketOpen.
  uint64_t live_pin_count_ = 0;
  uint64_t adopted_pin_count_ = 0;
  uint64_t permanent_pin_count_ = 0;  // The first pins adopted, which last until the socket closes.
  FileDescriptor fork_pipe_;          // Open during a fork: the write end for the child.
  FileDescriptor inherited_pins_;     // In a child: holds the pins of the views that it inherited.
  FileDescriptor inherited_socket_;   // Holds them if the node may lack the pipe.
  ForkGuard fork_guard_;
};

}  // namespace rostrum::client

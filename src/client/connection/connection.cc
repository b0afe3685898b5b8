#include "client/connection/connection.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <new>
#include <thread>

#include "base/standard_descriptors.h"
#include "client/background_thread.h"
#include "protocol/heartbeat_messages.h"
#include "protocol/session_messages.h"

namespace rostrum::client {
namespace {

constexpr size_t kMaxQueuedForkCount = 256;  // Each holds a descriptor.

// Returns false at the timeout.
bool PollDescriptors(std::span<pollfd> descriptors, Duration timeout) {
  const auto seconds = std::chrono::duration_cast<std::chrono::seconds>(timeout);
  const timespec poll_timeout{seconds.count(), (timeout - seconds).count()};
  return ppoll(descriptors.data(), descriptors.size(), &poll_timeout, nullptr) != 0;
}

}  // namespace

Result<std::shared_ptr<Connection>> Connection::Create(NodeContact node, FileDescriptor socket,
                                                       FileDescriptor arena,
                                                       LivenessPolicy liveness) {
  std::shared_ptr<Connection> connection(
      new Connection(std::move(node), std::move(socket), liveness));
  connection->wakeup_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!connection->wakeup_event_.IsOpen()) return MakeSystemError("eventfd");
  if (arena.IsOpen()) {
    Result<std::unique_ptr<ArenaMapping>> mapping = ArenaMapping::Create(std::move(arena));
    ROSTRUM_RETURN_IF_ERROR(mapping);
    connection->arena_ = std::move(*mapping);
  }
  return connection;
}

Connection::Connection(NodeContact node, FileDescriptor socket, LivenessPolicy liveness)
    : node_(std::move(node)),
      liveness_(liveness),
      socket_(std::move(socket)),
      silence_detector_(liveness.silence_timeout),
      fork_guard_(mutex_, {.before_fork = [this] { SharePinsWithChild(); },
                           .in_parent = [this] { fork_pipe_ = {}; },
                           .in_child = [this] { DetachFromParent(); }}) {}

Status Connection::StartCall(MessageType type, ByteView payload, ReplyHandler on_reply) {
  if (payload.size() > kMaxFramePayloadBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "request {} has {} bytes; the limit is {}",
                     type.name, payload.size(), kMaxFramePayloadBytes);
  }
  const std::lock_guard lock(mutex_);
  ROSTRUM_RETURN_IF_ERROR(GetFailure());
  // An isolated node answers short polls too, so they never leave the connection silent.
  if (type.id == session::PollRequest::kType.id &&
      Clock::now() >= last_ping_time_ + liveness_.silence_timeout) {
    SendPing();
  }
  SendRequest(type, payload, std::move(on_reply));
  return {};
}

void Connection::StartHeartbeats() {
  if (sends_heartbeats_.exchange(true)) return;
  const auto send_heartbeats = [reference = weak_from_this(),
                                interval = liveness_.silence_timeout / 4] {
    while (true) {
      std::this_thread::sleep_for(interval);
      const std::shared_ptr<Connection> connection = reference.lock();
      if (!connection || connection->HasFailed()) return;
      connection->Send(session::HeartbeatNotice{});
    }
  };
  // The node expects no heartbeat before the first, so a client without the thread still works.
  if (StartBackgroundThread("rostrum-alive", send_heartbeats).ok())
    Send(session::HeartbeatNotice{});
}

void Connection::SendRequest(MessageType type, ByteView payload, ReplyHandler on_reply) {
  reply_handlers_.emplace(++last_call_id_, std::move(on_reply));
  SendFrame(type, last_call_id_, payload);
}

void Connection::SendFrame(MessageType type, uint64_t call_id, ByteView payload,
                           FileDescriptor attachment) {
  if (!is_socket_usable_) return;
  const bool had_queued_bytes = socket_.HasQueuedBytes();
  socket_.QueueFrame(type.id, call_id, payload, std::move(attachment));
  SendQueuedBytes();
  if (!had_queued_bytes && socket_.HasQueuedBytes()) InterruptReader();
}

void Connection::SendQueuedBytes() {
  if (!socket_.HasQueuedBytes()) return;
  const Result<size_t> byte_count = socket_.SendQueuedBytes();
  if (!byte_count.ok()) {
    is_socket_usable_ = false;
    MarkFailed(byte_count.status().message());
  } else if (*byte_count > 0) {
    is_output_stalled_ = false;
  }
}

// Nobody waits for a reply to a notice, so its sender has to see it into the socket.
void Connection::FlushOutput(std::unique_lock<std::mutex>& lock) {
  while (is_socket_usable_ && socket_.HasQueuedBytes() && !is_output_stalled_) {
    pollfd descriptor{.fd = socket_.descriptor(), .events = POLLOUT};
    lock.unlock();
    const bool is_writable = PollDescriptors({&descriptor, 1}, liveness_.silence_timeout / 4);
    lock.lock();
    is_output_stalled_ = !is_writable;
    SendQueuedBytes();
  }
}

void Connection::ProcessReplies(const std::function<bool()>& is_done, Duration max_wait_time) {
  std::unique_lock lock(mutex_);
  const auto is_finished = [&] { return HasFailed() || is_done(); };
  const TimePoint deadline = AddTimeout(Clock::now(), max_wait_time);
  if (has_reader_) {
    Waiter waiter{is_done};
    waiters_.push_back(&waiter);
    waiter.condition.wait_until(lock, deadline, [&] { return !has_reader_ || is_finished(); });
    std::erase(waiters_, &waiter);
    if (has_reader_) return;
  }
  while (!is_finished()) {
    ReadSocket(lock, GetRemainingTime(Clock::now(), deadline));
    NotifyWaiters();
    if (Clock::now() >= deadline) break;
  }
  if (!waiters_.empty()) waiters_.front()->condition.notify_one();  // The next reader.
}

void Connection::ProcessAvailableReplies() {
  std::unique_lock lock(mutex_);
  if (has_reader_ || !is_socket_usable_) return;
  ReadSocket(lock, Duration::zero());
  for (Waiter* waiter : waiters_) waiter->condition.notify_one();
}

void Connection::DetectClosure() {
  std::unique_lock lock(mutex_);
  if (has_reader_ || !is_socket_usable_) return;
  pollfd descriptor{.fd = socket_.descriptor(), .events = POLLRDHUP};
  PollDescriptors({&descriptor, 1}, Duration::zero());
  if (descriptor.revents == 0) return;
  // Replies can precede the end of the stream.
  while (!HasFailed()) ReadSocket(lock, Duration::zero());
}

void Connection::ReadSocket(std::unique_lock<std::mutex>& lock, Duration max_wait_time) {
  if (FailIfInputIsLost()) return;
  if (std::exchange(has_lost_notice_, false)) return FailAfterLostNotice();
  const int16_t socket_events = socket_.HasQueuedBytes() ? POLLIN | POLLOUT : POLLIN;
  std::array<pollfd, 2> descriptors = {{{.fd = socket_.descriptor(), .events = socket_events},
                                        {.fd = wakeup_event_.get(), .events = POLLIN}}};
  const Duration timeout = std::min(max_wait_time, silence_detector_.GetCheckInterval());
  has_reader_ = true;
  lock.unlock();

  PollDescriptors(descriptors, timeout);
  if (eventfd_t count = 0; descriptors[1].revents != 0) eventfd_read(wakeup_event_.get(), &count);
  Result<size_t> byte_count = 0;
  bool has_lost_input = false;
  try {
    byte_count = socket_.ReceiveFrames(
        [this](const FrameHeader& header, ByteView payload) { DispatchReply(header, payload); });
  } catch (const std::bad_alloc&) {
    has_lost_input = true;
  }

  lock.lock();
  has_reader_ = false;
  has_lost_input_ = has_lost_input;
  if (FailIfInputIsLost()) return;
  if (!byte_count.ok()) {
    is_socket_usable_ = false;
    MarkFailed(byte_count.status().message());
    return;
  }
  SendQueuedBytes();
  if (*byte_count > 0) {
    silence_detector_.RecordActivity(Clock::now());
  } else if (!HasFailed()) {
    HandleSilence();
  }
  ShutDownIfUnused();
}

// MarkFailed allocates too, so this can take several calls.
bool Connection::FailIfInputIsLost() {
  if (!has_lost_input_) return false;
  MarkFailed("the client had no memory for a reply");
  ShutDownIfUnused();
  return true;
}

// The node would keep what the notice releases, or wait for what it announces.
void Connection::FailAfterLostNotice() {
  try {
    MarkFailed("the client had no memory for a notice");
  } catch (const std::bad_alloc&) {
    has_lost_notice_ = true;
  }
  ShutDownIfUnused();
}

void Connection::DispatchReply(const FrameHeader& header, ByteView payload) {
  std::unique_lock lock(mutex_);
  const auto entry = reply_handlers_.find(header.call_id);
  if (header.type_id != kReplyTypeId || entry == reply_handlers_.end()) return;
  const ReplyHandler on_reply = std::move(entry->second);
  reply_handlers_.erase(entry);
  lock.unlock();
  on_reply(*this, payload);
}

void Connection::HandleSilence() {
  const SilenceDetector::Action action = silence_detector_.RecordSilence(Clock::now());
  if (action == SilenceDetector::Action::kSuspectNode) {
    if (silence_detector_.ShouldWaitForRunnableNode() &&
        IsLocalNodeRunnable(socket_.descriptor())) {
      return;
    }
    // The node may have replied and gone to sleep since the socket was read.
    pollfd input{.fd = socket_.descriptor(), .events = POLLIN};
    if (PollDescriptors({&input, 1}, Duration::zero())) return;
    MarkFailed(fmt::format("no reply for {} s", ToSeconds(liveness_.silence_timeout)));
  } else if (action == SilenceDetector::Action::kSendPing) {
    SendPing();
  }
}

void Connection::SendPing() {
  last_ping_time_ = Clock::now();
  SendRequest(session::PingRequest::kType, Encode(session::PingRequest{}),
              [](Connection& connection, ByteView payload) {
                const Result<EmptyReply> reply = DecodeResult<EmptyReply>(payload);
                if (!reply.ok() && connection.liveness_.requires_space_contact) {
                  connection.Fail(reply.status().message());
                }
              });
}

void Connection::WakeWaiters() {
  const std::lock_guard lock(mutex_);
  NotifyWaiters();
  InterruptReader();
}

void Connection::NotifyWaiters() {
  for (Waiter* waiter : waiters_) {
    if (HasFailed() || waiter->is_done()) waiter->condition.notify_one();
  }
}

void Connection::InterruptReader() {
  if (has_reader_) eventfd_write(wakeup_event_.get(), 1);
}

void Connection::Fail(std::string_view cause) {
  const std::lock_guard lock(mutex_);
  MarkFailed(cause);
  ShutDownIfUnused();
}

void Connection::MarkFailed(std::string_view cause) {
  if (HasFailed()) return;
  failure_ = MakeError(ErrorCode::kUnavailable, "node {:?}: {}", node_.name, cause);
  has_failed_ = true;
  SendFrame(session::CloseNotice::kType, 0, Encode(session::CloseNotice{}));
  NotifyWaiters();
  InterruptReader();
}

void Connection::ShutDownIfUnused() {
  // A reader may be about to adopt a pin.
  if (!HasFailed() || live_pin_count_ > 0 || socket_user_count_ > 0 || has_reader_) return;
  inherited_pins_ = {};
  inherited_socket_ = {};
  const bool child_needs_socket =
      permanent_pin_count_ > 0 || socket_.GetQueuedAttachmentCount() > 0;
  if (is_socket_usable_ && !child_needs_socket) shutdown(socket_.descriptor(), SHUT_RDWR);
  is_socket_usable_ = false;
}

Pin Connection::AdoptPin(PinId pin) {
  std::unique_lock lock(mutex_);
  ++live_pin_count_;
  const uint64_t pin_number = adopted_pin_count_++;
  lock.unlock();  // A failed allocation calls the deleter.
  return {this, [self = shared_from_this(), pin, pin_number](const void*) {
            self->ReleasePin(pin, pin_number);
          }};
}

std::shared_ptr<const void> Connection::KeepSocketOpen() {
  std::unique_lock lock(mutex_);
  ++socket_user_count_;
  lock.unlock();  // A failed allocation calls the deleter.
  return {this, [self = shared_from_this()](const void*) {
            if (IsExitingDuringCall()) return;
            const std::lock_guard release_lock(self->mutex_);
            --self->socket_user_count_;
            self->ShutDownIfUnused();
          }};
}

void Connection::ReleasePin(PinId pin, uint64_t pin_number) {
  if (IsExitingDuringCall()) return;
  CallScope scope;
  scope.Enter();
  std::unique_lock lock(mutex_);
  --live_pin_count_;
  ShutDownIfUnused();
  if (pin_number < permanent_pin_count_) return;
  try {
    SendFrame(session::ReleasePinsNotice::kType, 0, Encode(session::ReleasePinsNotice{{pin}}));
    FlushOutput(lock);
  } catch (const std::bad_alloc&) {
    FailAfterLostNotice();
  }
}

void Connection::SharePinsWithChild() {
  if (live_pin_count_ == 0 || !is_socket_usable_) return;
  ReserveStandardDescriptors();
  std::array<int, 2> pipe_ends{};
  if (socket_.GetQueuedAttachmentCount() < kMaxQueuedForkCount &&
      pipe2(pipe_ends.data(), O_CLOEXEC) == 0) {
    fork_pipe_ = FileDescriptor(pipe_ends[1]);
    SendFrame(session::ForkNotice::kType, 0, Encode(session::ForkNotice{}),
              FileDescriptor(pipe_ends[0]));
    return;
  }
  // A fork can neither fail nor wait here. The child keeps the socket open instead of the pipe.
  permanent_pin_count_ = adopted_pin_count_;
}

void Connection::DetachFromParent() {
  is_socket_usable_ = false;
  has_reader_ = false;
  waiters_.clear();
  MarkFailed("the connection belongs to the parent process");
  FileDescriptor socket = socket_.ReleaseDescriptor();
  if (live_pin_count_ == 0 || !socket.IsOpen()) return;
  // The parent can exit before it has sent a queued ForkNotice.
  if (!fork_pipe_.IsOpen() || socket_.GetQueuedAttachmentCount() > 0)
    inherited_socket_ = std::move(socket);
  inherited_pins_ = std::move(fork_pipe_);
}

}  // namespace rostrum::client

#include "net/socket_session_channel.h"

#include <sys/epoll.h>
#include <sys/stat.h>

#include "net/descriptor_budget.h"
#include "net/socket.h"

namespace rostrum {

void PipeRetainer::Retain(FileDescriptor pipe, std::shared_ptr<void> resource) {
  struct stat file_status {};
  if (fstat(pipe.get(), &file_status) == 0 && !S_ISFIFO(file_status.st_mode)) return;
  // Closing the pipe instead would retain `resource` forever.
  std::ignore = ChargeDescriptor(pipe, DescriptorUse::kIncomingRpc);
  const auto entry = entries_.emplace(entries_.end());
  entry->pipe = std::move(pipe);
  entry->resource = std::move(resource);
  if (!entry->pipe.IsOpen()) return;
  entry->watch.emplace(loop_, entry->pipe.get(), EPOLLHUP,
                       [this, entry](uint32_t /*events*/) { entries_.erase(entry); });
}

SocketSessionChannel::SocketSessionChannel(EpollLoop& loop, FileDescriptor socket, bool is_local,
                                           PipeRetainer& retainer)
    : admission_(ChargeDescriptor(socket, DescriptorUse::kClientSession)),
      connection_(std::make_shared<FrameConnection>(loop, std::move(socket))),
      is_local_(is_local),
      retainer_(retainer) {}

void SocketSessionChannel::Start(Dispatcher& dispatcher, std::function<void()> on_close) {
  connection_->StartServer(
      dispatcher, [on_close = std::move(on_close)](const Status& /*reason*/) { on_close(); });
}

void SocketSessionChannel::StartHostProbes(std::chrono::seconds interval) {
  SetKeepaliveInterval(connection_->socket(), interval);
}

Duration SocketSessionChannel::GetHostSilence() const {
  return GetUnansweredTime(connection_->socket());
}

Endpoint SocketSessionChannel::GetClientEndpoint() const {
  return GetPeerEndpoint(connection_->socket());
}

void SocketSessionChannel::RetainUntilPipeCloses(std::shared_ptr<void> resource) {
  if (std::optional<FileDescriptor> pipe = connection_->TakeDescriptor()) {
    retainer_.Retain(std::move(*pipe), std::move(resource));
  }
}

}  // namespace rostrum

#pragma once

#include <list>
#include <memory>
#include <optional>

#include "net/frame_connection.h"
#include "net/node_network.h"

namespace rostrum {

// Keeps resources alive for the forked children of clients (I7).
class PipeRetainer {
 public:
  explicit PipeRetainer(EpollLoop& loop) : loop_(loop) {}

  // Releases `resource` when the write end of `pipe` is closed. If `pipe` is not open, that moment
  // cannot be known, and `resource` is never released.
  void Retain(FileDescriptor pipe, std::shared_ptr<void> resource);

 private:
  struct Entry {
    FileDescriptor pipe;
    std::shared_ptr<void> resource;
    std::optional<DescriptorWatch> watch;
  };

  EpollLoop& loop_;
  std::list<Entry> entries_;
};

class SocketSessionChannel : public SessionChannel {
 public:
  SocketSessionChannel(EpollLoop& loop, FileDescriptor socket, bool is_local,
                       PipeRetainer& retainer);
  ~SocketSessionChannel() override { connection_->Close(); }

  void Start(Dispatcher& dispatcher, std::function<void()> on_close) override;
  bool IsLocal() const override { return is_local_; }
  Status CheckAdmission() const override { return admission_; }
  void StartHostProbes(std::chrono::seconds interval) override;
  Duration GetHostSilence() const override;
  Endpoint GetClientEndpoint() const override;
  void RetainUntilPipeCloses(std::shared_ptr<void> resource) override;

 private:
  Status admission_;
  std::shared_ptr<FrameConnection> connection_;
  bool is_local_;
  PipeRetainer& retainer_;
};

}  // namespace rostrum

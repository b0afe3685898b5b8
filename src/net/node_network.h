// The real sockets and event loop threads of a node process.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "net/rpc.h"
#include "protocol/contact.h"

namespace rostrum {

class Connector;

// The node's end of an authenticated client connection, on the data plane's loop. Destroying it
// closes the connection.
class SessionChannel {
 public:
  virtual ~SessionChannel() = default;

  // Starts to deliver messages. `on_close` runs once, in its own callback, and may destroy `this`.
  virtual void Start(Dispatcher& dispatcher, std::function<void()> on_close) = 0;
  // True if the client is on the Unix socket, and so has the arena's descriptor.
  virtual bool IsLocal() const = 0;
  // Fails if the node has no descriptor to spare. The session then serves only administration.
  virtual Status CheckAdmission() const { return {}; }
  // Makes the kernel of a TCP client's host answer at every `interval`, also if the client is idle
  // or paused.
  virtual void StartHostProbes(std::chrono::seconds /*interval*/) {}
  // Returns the time for which that kernel has left this channel's segments unanswered.
  virtual Duration GetHostSilence() const { return {}; }
  virtual Endpoint GetClientEndpoint() const { return {}; }
  // Keeps `resource` alive, also beyond this channel, until the write end of the pipe that came
  // with the current message is closed.
  virtual void RetainUntilPipeCloses(std::shared_ptr<void> resource) = 0;
};

struct NetworkOptions {
  NodeId local_node{};
  SpaceToken token{};
  // An interface, a CIDR subnet or an address for each adapter, separated by commas. Empty selects
  // the default route.
  std::string listen;
  uint16_t port = 0;  // 0 selects a free port.
  // An RPC connection is replaced when the peer's kernel acknowledges nothing for this long. That
  // bounds TCP's retransmission backoff, and so the silence after a partition has healed.
  Duration acknowledgement_timeout = std::chrono::seconds(2);
};

// Receivers of the authenticated connections that do not belong to an Rpc.
struct ConnectionHandlers {
  int arena_descriptor = -1;  // Passed to each client on the Unix socket.
  std::function<void(std::unique_ptr<SessionChannel>)>
      on_session;                                          // Runs on the data plane's loop.
  std::function<void(FileDescriptor)> on_bulk_connection;  // Runs on any thread.
};

// Life cycle: Listen; construct the services on the calling thread; Start; Stop; destroy the
// services on the calling thread; destroy the network.
class NodeNetwork {
 public:
  static Result<std::unique_ptr<NodeNetwork>> Listen(const NetworkOptions& options);
  virtual ~NodeNetwork() = default;

  virtual Endpoint GetEndpoint() const = 0;
  virtual std::string GetSocketName() const = 0;
  // `plane` is kControl, kConsensus or kData.
  virtual Rpc& GetRpc(Plane plane) = 0;
  virtual const Connector& GetConnector() const = 0;

  // While quarantined, the node refuses the calls of other nodes, and its calls to them fail.
  // Thread-safe.
  virtual void SetQuarantined(bool is_quarantined) = 0;
  // Makes calls from the data plane's loop over connections of its own, also during a quarantine.
  virtual Rpc& GetProbeRpc() = 0;

  // Starts one thread per loop, and accepts connections.
  virtual Status Start(ConnectionHandlers handlers) = 0;
  // Joins the threads. Callbacks that are posted later never run.
  virtual void Stop() = 0;
};

}  // namespace rostrum

#include "net/node_network.h"

#include <array>
#include <list>
#include <optional>

#include "base/errors.h"
#include "net/acceptor.h"
#include "net/descriptor_budget.h"
#include "net/listen_address.h"
#include "net/socket_session_channel.h"
#include "net/tcp_rpc.h"

namespace rostrum {
namespace {

// Indexed by Plane.
constexpr std::array kThreadNames = {"control", "consensus", "data"};

class SocketNetwork : public NodeNetwork {
 public:
  SocketNetwork(const NetworkOptions& options, const std::vector<std::string>& addresses)
      : options_(options),
        endpoint_{addresses.front(), options.port, {addresses.begin() + 1, addresses.end()}},
        connector_(options.token, addresses, options.acknowledgement_timeout) {}
  ~SocketNetwork() override { SocketNetwork::Stop(); }

  Status Open();

  Endpoint GetEndpoint() const override { return endpoint_; }
  std::string GetSocketName() const override { return socket_name_; }
  Rpc& GetRpc(Plane plane) override { return *rpcs_.at(ToInteger(plane)); }
  const Connector& GetConnector() const override { return connector_; }
  void SetQuarantined(bool is_quarantined) override;
  Rpc& GetProbeRpc() override { return *probe_rpc_; }
  Status Start(ConnectionHandlers handlers) override;
  void Stop() override;

 private:
  EpollLoop& GetLoop(Plane plane) { return *loops_.at(ToInteger(plane)); }
  Status ListenOnAdapters();
  void RouteTcpConnection(Plane plane, FileDescriptor socket);
  void StartSession(FileDescriptor socket, bool is_local);

  NetworkOptions options_;
  Endpoint endpoint_;
  std::string socket_name_;
  Connector connector_;
  ConnectionHandlers handlers_;
  std::array<std::shared_ptr<EpollLoop>, kThreadNames.size()> loops_;
  TcpRpc::PlaneArray rpcs_;
  std::unique_ptr<TcpRpc> probe_rpc_;
  std::vector<FileDescriptor> tcp_listeners_;
  FileDescriptor unix_listener_;
  std::optional<PipeRetainer> pipe_retainer_;
  std::list<Acceptor> tcp_acceptors_;
  std::optional<Acceptor> unix_acceptor_;
};

Status SocketNetwork::Open() {
  for (size_t i = 0; i < loops_.size(); ++i) {
    Result<std::shared_ptr<EpollLoop>> loop = EpollLoop::Create();
    ROSTRUM_RETURN_IF_ERROR(loop);
    loops_[i] = std::move(*loop);
    rpcs_[i] = std::make_unique<TcpRpc>(*loops_[i], options_.local_node, connector_, rpcs_,
                                        options_.acknowledgement_timeout);
  }
  probe_rpc_ = std::make_unique<TcpRpc>(GetLoop(Plane::kData), options_.local_node, connector_,
                                        rpcs_, options_.acknowledgement_timeout);
  pipe_retainer_.emplace(GetLoop(Plane::kData));

  // The port that the kernel chooses for the first address may be in use on another.
  constexpr int kMaxPortAttemptCount = 32;
  Status status = ListenOnAdapters();
  for (int count = 1; !status.ok() && options_.port == 0 && count < kMaxPortAttemptCount; ++count)
    status = ListenOnAdapters();
  ROSTRUM_RETURN_IF_ERROR(status);

  socket_name_ = fmt::format("rostrum-{:016x}", GetLoop(Plane::kData).GenerateRandom());
  Result<FileDescriptor> unix_listener = ListenOnAbstractSocket(socket_name_);
  ROSTRUM_RETURN_IF_ERROR(unix_listener);
  unix_listener_ = std::move(*unix_listener);
  return {};
}

Status SocketNetwork::ListenOnAdapters() {
  tcp_listeners_.clear();
  endpoint_.port = options_.port;
  for (size_t index = 0; index < endpoint_.CountAdapters(); ++index) {
    Endpoint endpoint = endpoint_.SelectAdapter(index);
    Result<FileDescriptor> listener = ListenOnTcp(endpoint);
    ROSTRUM_RETURN_IF_ERROR(listener);
    tcp_listeners_.push_back(std::move(*listener));
    endpoint_.port = endpoint.port;
  }
  return {};
}

Status SocketNetwork::Start(ConnectionHandlers handlers) {
  handlers_ = std::move(handlers);
  // On the control plane's loop, so that a busy data plane cannot delay a failure detector's link.
  for (FileDescriptor& listener : std::exchange(tcp_listeners_, {})) {
    tcp_acceptors_.emplace_back(GetLoop(Plane::kControl), std::move(listener),
                                Acceptor::Transport::kTcp, options_.local_node, options_.token,
                                [this](Plane plane, FileDescriptor socket) {
                                  RouteTcpConnection(plane, std::move(socket));
                                });
  }
  unix_acceptor_.emplace(
      GetLoop(Plane::kData), std::move(unix_listener_), Acceptor::Transport::kUnix,
      options_.local_node, options_.token, [this](Plane plane, FileDescriptor socket) {
        if (plane == Plane::kSession && SendDescriptor(socket, handlers_.arena_descriptor).ok()) {
          StartSession(std::move(socket), /*is_local=*/true);
        }
      });
  for (size_t i = 0; i < loops_.size(); ++i)
    ROSTRUM_RETURN_IF_ERROR(loops_[i]->Start(kThreadNames[i]));
  return {};
}

void SocketNetwork::SetQuarantined(bool is_quarantined) {
  for (const std::unique_ptr<TcpRpc>& rpc : rpcs_)
    rpc->loop().Post([rpc = rpc.get(), is_quarantined] { rpc->SetQuarantined(is_quarantined); });
}

void SocketNetwork::Stop() {
  for (const std::shared_ptr<EpollLoop>& loop : loops_) {
    if (loop) loop->Stop();
  }
  tcp_acceptors_.clear();
  unix_acceptor_.reset();
  pipe_retainer_.reset();  // Its resources belong to services that are destroyed next.
}

void SocketNetwork::RouteTcpConnection(Plane plane, FileDescriptor socket) {
  if (plane == Plane::kBulk) {
    if (handlers_.on_bulk_connection && ChargeDescriptor(socket, DescriptorUse::kIncomingBulk).ok())
      handlers_.on_bulk_connection(std::move(socket));
    return;
  }
  const auto shared_socket = std::make_shared<FileDescriptor>(std::move(socket));
  if (plane == Plane::kSession) {
    GetLoop(Plane::kData).Post([this, shared_socket] {
      StartSession(std::move(*shared_socket), /*is_local=*/false);
    });
  } else if (plane == Plane::kRelay) {
    GetLoop(Plane::kData).Post([this, shared_socket] {
      rpcs_.at(ToInteger(Plane::kData))->ServeRelay(std::move(*shared_socket));
    });
  } else {
    GetLoop(plane).Post([this, plane, shared_socket] {
      rpcs_.at(ToInteger(plane))->ServeConnection(std::move(*shared_socket));
    });
  }
}

void SocketNetwork::StartSession(FileDescriptor socket, bool is_local) {
  if (!handlers_.on_session) return;
  handlers_.on_session(std::make_unique<SocketSessionChannel>(
      GetLoop(Plane::kData), std::move(socket), is_local, pipe_retainer_.value()));
}

}  // namespace

Result<std::unique_ptr<NodeNetwork>> NodeNetwork::Listen(const NetworkOptions& options) {
  RaiseDescriptorLimit();
  const Result<std::vector<InterfaceAddress>> choices = ListInterfaceAddresses();
  ROSTRUM_RETURN_IF_ERROR(choices);
  const Result<std::vector<std::string>> addresses =
      SelectListenAddresses(options.listen, *choices);
  ROSTRUM_RETURN_IF_ERROR(addresses);
  auto network = std::make_unique<SocketNetwork>(options, *addresses);
  ROSTRUM_RETURN_IF_ERROR(network->Open());
  return std::unique_ptr<NodeNetwork>(std::move(network));
}

}  // namespace rostrum

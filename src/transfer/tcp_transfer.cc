#include "transfer/tcp_transfer.h"

#include <map>

#include "transfer/bulk_server.h"
#include "transfer/tcp_chunk_connection.h"

namespace rostrum {
namespace {

class ThreadedTcpTransfer : public TcpTransfer {
 public:
  ThreadedTcpTransfer(NodeNetwork& network, Store& store, const TcpTransferOptions& options)
      : TcpTransfer(network.GetRpc(Plane::kData), store, options.silence_timeout, options.tunables),
        pool_(network.GetRpc(Plane::kData).loop()),
        threads_(options.max_thread_count),
        connection_services_{network.GetRpc(Plane::kData).loop(),
                             network.GetConnector(),
                             resources(),
                             threads_,
                             pool_,
                             options.silence_timeout},
        server_(resources(), threads_, network.GetConnector(), options,
                store.GetArenaDescriptor()) {}
  ~ThreadedTcpTransfer() override { threads_.Stop(); }

  void AcceptConnection(FileDescriptor socket) override {
    server_.AcceptConnection(std::move(socket));
  }

 private:
  size_t CountSharedAdapters(NodeId source) const override {
    return connection_services_.connector.CountSharedAdapters(source);
  }

  std::unique_ptr<ChunkConnection> OpenConnection(ReadTarget target) override {
    std::shared_ptr<PeerActivity> detour_peer;
    std::shared_ptr<PeerActivity>& peer = target.route.relay ? detour_peer : peers_[target.route];
    if (!peer)
      peer = std::make_shared<PeerActivity>(connection_services_.silence_timeout,
                                            resources().last_contention_time);
    return OpenTcpChunkConnection(connection_services_, std::move(target), peer);
  }

  std::map<Route, std::shared_ptr<PeerActivity>> peers_;  // Only direct routes have an entry.
  ConnectionPool pool_;
  TransferThreads threads_;
  const TcpConnectionServices connection_services_;
  BulkServer server_;
};

}  // namespace

std::unique_ptr<TcpTransfer> TcpTransfer::Create(NodeNetwork& network, Store& store,
                                                 const TcpTransferOptions& options) {
  return std::make_unique<ThreadedTcpTransfer>(network, store, options);
}

}  // namespace rostrum

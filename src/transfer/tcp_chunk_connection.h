#pragma once

#include <memory>

#include "net/connector.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/connection_pool.h"
#include "transfer/peer_activity.h"
#include "transfer/transfer_threads.h"

namespace rostrum {

// What the outgoing bulk connections of one node share.
struct TcpConnectionServices {
  EventLoop& data_loop;
  const Connector& connector;
  TransferResources& resources;
  TransferThreads& threads;
  ConnectionPool& pool;
  Duration silence_timeout;
};

// A transfer thread receives while any request is unanswered, and sends the further ones.
// `peer` is shared by the connections of the route.
std::unique_ptr<ChunkConnection> OpenTcpChunkConnection(const TcpConnectionServices& services,
                                                        ReadTarget target,
                                                        std::shared_ptr<PeerActivity> peer);

}  // namespace rostrum

#pragma once

#include <cstdint>
#include <memory>

#include "base/tuning.h"
#include "net/node_network.h"
#include "store/store.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_sender.h"

namespace rostrum {

struct TcpTransferOptions {
  uint32_t max_thread_count = 1;
  Duration silence_timeout{};  // After this long without a frame, a source is replaced.
  SendMethod send_method = static_cast<SendMethod>(
      GetTuningValue("ROSTRUM_SEND_METHOD", ToInteger(SendMethod::kSendfile)));
  TransferTunables tunables;
};

// ChunkFetcher over the bulk plane. Destroy it after NodeNetwork::Stop and before the Store.
class TcpTransfer : public ChunkFetcher {
 public:
  using ChunkFetcher::ChunkFetcher;
  using ChunkFetcher::resources;

  static std::unique_ptr<TcpTransfer> Create(NodeNetwork& network, Store& store,
                                             const TcpTransferOptions& options);

  // Serves an authenticated connection from a node or a client. Thread-safe.
  virtual void AcceptConnection(FileDescriptor socket) = 0;
};

}  // namespace rostrum

#pragma once

#include <cstdint>
#include <memory>

#include "net/node_network.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

struct TcpTransferOptions {
  uint32_t max_thread_count = 1;
  Duration silence_timeout{};     // After this long without a frame, a source is replaced.
  uint32_t max_stream_count = 4;  // Per fetch.
};

// BulkTransfer over the bulk plane. Destroy it after NodeNetwork::Stop and before the Store.
class TcpTransfer : public BulkTransfer {
 public:
  static std::unique_ptr<TcpTransfer> Create(NodeNetwork& network, Store& store,
                                             const TcpTransferOptions& options);

  // Serves an authenticated connection from a node or a client. Thread-safe.
  virtual void AcceptConnection(FileDescriptor socket) = 0;
};

}  // namespace rostrum

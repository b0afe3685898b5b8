#pragma once

#include <cstdint>
#include <memory>

#include "base/tuning.h"
#include "net/node_network.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"
#include "transfer/chunk_sender.h"

namespace rostrum {

struct TcpTransferOptions {
  uint32_t max_thread_count = 1;
  Duration silence_timeout{};  // After this long without a frame, a source is replaced.
  uint64_t max_stream_count = GetTuningValue("ROSTRUM_STREAMS", 8);  // Per fetch.
  SendMethod send_method = static_cast<SendMethod>(
      GetTuningValue("ROSTRUM_SEND_METHOD", ToInteger(SendMethod::kSendfile)));
  // Lowers the mean hand-off time of a burst that saturates the uplink. Off because a slow reader
  // then leaves the uplink idle; turn it on for many producers per node on a uniform network
  // (journal/send-path.md).
  bool sends_objects_serially = GetTuningValue("ROSTRUM_SERIAL_SENDS", 0) != 0;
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

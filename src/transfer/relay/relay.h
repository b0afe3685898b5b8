#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "net/rpc.h"
#include "protocol/relay_messages.h"
#include "protocol/space_settings.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

struct RelaySources {
  std::vector<NodeId> holders;  // In order of preference.
  // Registers this node with the object's ReaderTracker. It fails quickly if that does not answer.
  std::function<Task<Result<ReaderList>>(uint32_t sample_size)> register_reader;
};

// Fetches a committed object while serving it to its other readers, so that each reader adds an
// uplink. Call it on the data plane's loop.
class Relay {
 public:
  virtual ~Relay() = default;

  // Returns once `copy`, which is in the Store, is complete. One call per object runs at a time.
  virtual Task<Status> Fetch(std::shared_ptr<Copy> copy, RelaySources sources) = 0;
};

// Readers choose a source for each piece. This is the default.
std::unique_ptr<Relay> CreateSwarmRelay(Rpc& rpc, Store& store, BulkTransfer& transfer,
                                        const SpaceSettings& settings);
// Readers form fixed trees. See SpaceSettings::use_striped_relay.
std::unique_ptr<Relay> CreateStripedRelay(Rpc& rpc, BulkTransfer& transfer,
                                          const SpaceSettings& settings);

// A broadcast saturates the links of all its readers, so it yields to their puts and other gets.
inline TrafficClass ChooseTrafficClass(uint32_t reader_count) {
  constexpr uint32_t kMinBroadcastReaderCount = 8;
  return reader_count < kMinBroadcastReaderCount ? TrafficClass::kForeground
                                                 : TrafficClass::kBackground;
}

}  // namespace rostrum

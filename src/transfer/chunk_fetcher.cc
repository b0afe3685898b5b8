#include "transfer/chunk_fetcher.h"

#include "base/errors.h"
#include "base/scope_exit.h"
#include "protocol/put_progress_messages.h"
#include "protocol/replica_messages.h"
#include "store/copy_completion.h"
#include "transfer/copy_fetch.h"

namespace rostrum {

LinkScheduler::Request MakeUplinkRequest(const ObjectDescriptor& object, uint32_t index,
                                         TrafficClass traffic_class, bool is_from_holder,
                                         bool holds_share) {
  const uint64_t length = object.GetChunkLength(index);
  // A read from a holder goes from the first chunk to the last. A broadcast's piece stands alone.
  return {.traffic_class = traffic_class,
          .byte_count = length,
          .remaining_bytes = is_from_holder ? object.size - object.GetChunkOffset(index) : length,
          .holds_share = holds_share};
}

ChunkFetcher::ChunkFetcher(Rpc& rpc, const Store& store, Duration silence_timeout,
                           const TransferTunables& tunables)
    : tunables_(tunables),
      resources_{.copies = ServedCopies(store),
                 .uplink = std::make_shared<LinkScheduler>(rpc.loop(), tunables),
                 .downlink = std::make_shared<LinkScheduler>(rpc.loop(), tunables)},
      routes_(
          std::make_unique<RouteTable>(rpc, tunables_, *resources_.uplink, *resources_.downlink)),
      services_(std::make_unique<FetchServices>(FetchServices{
          rpc, rpc.loop(), tunables_, silence_timeout, *this, resources_.writer,
          *resources_.downlink, *routes_, resources_.last_contention_time, window_})) {
  ROSTRUM_CHECK(tunables.Validate().ok());
}

ChunkFetcher::~ChunkFetcher() = default;

Task<Status> ChunkFetcher::Fetch(std::shared_ptr<Copy> copy, FetchOptions options) {
  const bool is_partial = options.IsPartial();
  if (const std::vector<uint32_t> indexes = ListMissingChunks(*copy, options); !indexes.empty()) {
    const std::pair<const Copy*, TrafficClass> key(copy.get(), options.traffic_class);
    std::shared_ptr<CopyFetch> fetch = is_partial ? nullptr : shared_fetches_[key].lock();
    if (!fetch) fetch = std::make_shared<CopyFetch>(*services_, copy, indexes, repeated_bytes_);
    if (!is_partial) shared_fetches_[key] = fetch;
    const ScopeExit remove_entry([&] {
      if (!is_partial && fetch.use_count() == 1) shared_fetches_.erase(key);
    });
    auto transfer = fetch->FetchFromSources(std::move(options));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await transfer);
  }
  if (is_partial) co_return Status();
  co_return co_await AwaitCompletion(services_->loop, copy, kNoDeadline);
}

void ChunkFetcher::SetRelayLister(RelayLister list_relays) {
  routes_->SetRelayLister(list_relays);
  // Only a put's messages qualify, because its chunks take detours too. The timeouts of other calls
  // are how a broadcast, a repair or a get learns to choose another node.
  std::vector<MessageType> types;
  if (routes_->CanUseDetours())
    types = {StoreReplicaRequest::kType, ReplicaProgressNotice::kType, PutEndedNotice::kType};
  services_->rpc.EnableDetours(types, list_relays);
}

bool ChunkFetcher::HasRecentForeground() const {
  return resources_.uplink->HasRecentForeground() || resources_.downlink->HasRecentForeground();
}

bool ChunkFetcher::HasActiveForeground() const {
  return resources_.uplink->GetLoad().foreground_count > 0 ||
         resources_.downlink->GetLoad().foreground_count > 0;
}

TransferCounters ChunkFetcher::GetCounters() const {
  return {.sent_bytes = resources_.sent_bytes,
          .received_bytes = resources_.received_bytes,
          .relayed_bytes = resources_.relayed_bytes,
          .repeated_bytes = repeated_bytes_};
}

std::vector<SlowPath> ChunkFetcher::ListSlowPaths() const { return routes_->ListSlowPaths(); }

}  // namespace rostrum

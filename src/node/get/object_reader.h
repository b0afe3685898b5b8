#pragma once

#include <memory>
#include <variant>

#include "cluster/leader_client.h"
#include "node/get/cache_renewer.h"
#include "node/get/indirect_fetcher.h"
#include "node/get/object_fetcher.h"
#include "node/get/poll_aggregator.h"
#include "protocol/duration_histogram.h"
#include "protocol/session_messages.h"

namespace rostrum {

// A version that is ready to be handed to a client.
struct OpenedObject {
  using Data = std::variant<Bytes, std::shared_ptr<ArenaBuffer>, session::RemoteLocation>;

  VersionRecord record;
  Data data;
};

// Makes committed versions readable for this node's clients.
class ObjectReader {
 public:
  ObjectReader(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
               ObjectFetcher& fetcher)
      : loop_(rpc.loop()),
        view_(view),
        leaders_(leaders),
        store_(store),
        fetcher_(fetcher),
        indirect_fetcher_(rpc, view, fetcher),
        polls_(rpc, view, leaders),
        cache_renewer_(rpc.loop(), view, leaders, store) {}

  ObjectFetcher& fetcher() { return fetcher_; }
  PollAggregator& polls() { return polls_; }
  CacheRenewer& cache_renewer() { return cache_renewer_; }
  // See NodeUsage.
  DurationHistogram& handoff_times() { return handoff_times_; }
  const DurationHistogram& handoff_times() const { return handoff_times_; }

  // Tries the holders, and looks up the record again, until `deadline`. Fails with kRetired, kLost,
  // kNotFound after the stream's deletion, or kUnavailable. For `ignores_group_loss`, see
  // LookupRequest. `read_class` applies to an inline object.
  Task<Result<OpenedObject>> Open(VersionRecord record, bool is_local_client, TimePoint deadline,
                                  bool ignores_group_loss = false,
                                  ReadClass read_class = ReadClass::kAwaited);

  // Like Open, for a client that reads a part. It names the holders, and fetches nothing, unless
  // the whole object costs less than the further requests.
  Task<Result<OpenedObject>> OpenPart(VersionRecord record, bool is_local_client,
                                      TimePoint deadline);
  // Makes one attempt to bring the version into RAM, without pinning it or waiting for capacity.
  Task<> Prefetch(VersionRecord record);

 private:
  static constexpr uint64_t kNoRefusedSize = UINT64_MAX;

  enum class Access : uint8_t { kSharedMemory, kDownload, kSelection };

  Task<Result<OpenedObject>> OpenUntil(VersionRecord record, Access access, TimePoint deadline,
                                       bool ignores_group_loss, ReadClass read_class);
  // Updates `record` and `last_error` after each attempt that fails.
  Task<Result<OpenedObject>> OpenWithRetries(VersionRecord& record, Access access,
                                             bool ignores_group_loss, ReadClass read_class,
                                             Status& last_error);
  Task<Result<OpenedObject::Data>> OpenFromHolders(const VersionRecord& record, Access access,
                                                   ReadClass read_class, bool is_first_attempt);
  Task<Result<OpenedObject::Data>> ReadInline(const VersionRecord& record, ReadClass read_class,
                                              bool is_first_attempt);
  Task<Result<OpenedObject::Data>> LoadIntoArena(const VersionRecord& record);
  bool IsInMemory(ObjectId object) const;
  Result<OpenedObject::Data> LocateHolders(const VersionRecord& record) const;

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  ObjectFetcher& fetcher_;
  IndirectFetcher indirect_fetcher_;
  PollAggregator polls_;
  CacheRenewer cache_renewer_;
  DurationHistogram handoff_times_;
  // A read of about this size has timed out waiting for RAM, as it does while views fill the arena.
  // Reads of at least this size do not wait until one of them is admitted.
  uint64_t refused_size_ = kNoRefusedSize;
};

}  // namespace rostrum

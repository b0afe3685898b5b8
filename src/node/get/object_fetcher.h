#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/future.h"
#include "cluster/cluster_view.h"
#include "cluster/peer_watcher.h"
#include "net/rpc.h"
#include "node/get/read_lease_table.h"
#include "node/get/segment_relay.h"
#include "node/get/selection_fetcher.h"
#include "node/put/hedge_timeout.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"
#include "transfer/relay/reader_tracker.h"
#include "transfer/relay/relay.h"

namespace rostrum {

// Brings committed versions into the local Store. Concurrent callers share one transfer, which ends
// when the last of them is cancelled, unless it is a read that other nodes may be relaying from.
class ObjectFetcher {
 public:
  ObjectFetcher(Rpc& rpc, ClusterView& view, Store& store, BulkTransfer& transfer,
                TransferCounters& inline_counters);

  // Returns the complete local copy, whose checksum matches `record`. An existing copy keeps its
  // purpose. Fails with kBackpressure if the store has no capacity by `admission_deadline`, and
  // with kUnavailable once every holder in `record` has failed. From `overdue_time`, the transfer
  // of a replica is TrafficClass::kOverdue. `inline_data`, which must match `record`, replaces the
  // read from a holder.
  Task<Result<std::shared_ptr<Copy>>> Fetch(VersionRecord record, CopyPurpose purpose,
                                            TimePoint admission_deadline,
                                            TimePoint overdue_time = kNoDeadline,
                                            std::optional<Bytes> inline_data = std::nullopt);

  // For a client that downloads over TCP. If the version has more readers than holders, tries to
  // fetch it, so that the client can use this node's copy and leave the holders to the relays.
  Task<> FetchIfManyReaders(const VersionRecord& record);

  // For a client that downloads an object of which this node has no copy.
  Task<Result<session::LocateSegmentsRequest::Reply>> LocateSegments(
      session::LocateSegmentsRequest request);

  SelectionFetcher& selections() { return selections_; }
  bool IsFetching(ObjectId object) const { return fetches_.contains(object); }

  // Returns the verified bytes of an inline object from another holder, without storing them. If
  // a holder lacks it, `record` is probably outdated. With `may_look_up_again`, the call then waits
  // for the other holders only as long as for a hedge.
  Task<Result<Bytes>> ReadRemoteInline(const VersionRecord& record, ReadClass read_class,
                                       bool may_look_up_again = false);

  // Returns the other holders of `record`, in random order but with the responsive ones first.
  std::vector<NodeId> ListSources(const VersionRecord& record) const {
    return ListSources(record, loop_.GenerateRandom());
  }

 private:
  using CopyResult = Result<std::shared_ptr<Copy>>;
  struct SharedFetch;
  struct InlineRead;

  // Nodes that pass the same `rotation` get the same order.
  std::vector<NodeId> ListSources(const VersionRecord& record, uint64_t rotation) const;
  static Task<> KeepUntilFinished(std::shared_ptr<SharedFetch> fetch);
  Task<CopyResult> FetchCopy(VersionRecord record, CopyPurpose purpose,
                             TimePoint admission_deadline, TimePoint overdue_time,
                             std::optional<Bytes> inline_data);
  Task<Status> FetchChunks(const std::shared_ptr<Copy>& copy, const VersionRecord& record,
                           CopyPurpose purpose, TimePoint overdue_time);
  Task<Status> FetchInBackground(std::shared_ptr<Copy> copy, std::vector<NodeId> holders,
                                 TimePoint overdue_time);
  Task<bool> HasMoreReadersThan(const ObjectDescriptor& object, size_t holder_count);
  Task<Result<ReaderList>> FailAtSuspicion(NodeId tracker);
  Task<Result<ReaderList>> RegisterReader(const ObjectDescriptor& object, uint32_t sample_size);
  Task<> ReadInlineFrom(NodeId source, const VersionRecord& record, InlineRead& read,
                        bool is_repetition);

  EventLoop& loop_;
  Rpc& rpc_;
  ClusterView& view_;
  Store& store_;
  BulkTransfer& transfer_;
  TransferCounters& inline_counters_;
  HedgeTimeout hedge_;
  PeerWatcher watcher_;
  ReaderTracker tracker_;
  std::unique_ptr<Relay> relay_;
  SegmentRelay segment_relay_{rpc_, view_, store_, transfer_};
  ReadLeaseTable read_leases_{rpc_, view_, store_, transfer_};
  SelectionFetcher selections_{rpc_, view_, store_, transfer_, read_leases_, inline_counters_};
  std::map<ObjectId, std::weak_ptr<SharedFetch>> fetches_;
  TaskGroup relayed_fetches_;
};

}  // namespace rostrum

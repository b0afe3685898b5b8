#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_view.h"
#include "net/rpc.h"
#include "node/get/selection_server.h"
#include "node/put/hedge_timeout.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

struct SelectionTunables {
  // A request is hedged once it is slower than these rates, for the bytes that it returns and for
  // those that its holder verifies. They are low, because a healthy queue is no reason to hedge,
  // and a holder that becomes suspect is replaced at once.
  double min_send_bytes_per_second = 1e6;
  double min_verify_bytes_per_second = 50e6;

  bool IsValid() const { return min_send_bytes_per_second > 0 && min_verify_bytes_per_second > 0; }
};

// Reads selections of many objects, with one request to each holder. A read moves to its next
// holder if one fails, becomes suspect or is late, and finally to a peer that asks the holders.
class SelectionFetcher {
 public:
  SelectionFetcher(Rpc& rpc, ClusterView& view, Store& store, BulkTransfer& transfer,
                   const ReadLeaseTable& leases, TransferCounters& counters,
                   SelectionTunables tunables = {});

  // Returns one result for each of `reads`, which have passed ValidateReads. It tries each source
  // once, so after a failure the caller looks up the holders again.
  Task<std::vector<SelectedBytes>> FetchSelections(std::vector<SelectionRead> reads,
                                                   TimePoint deadline, bool may_forward = true);
  // Serves a client's request. `is_local_client` is false if the reply crosses the network.
  Task<Result<std::vector<SelectedBytes>>> ServeClient(session::ReadSelectionsRequest request,
                                                       bool is_local_client, ReplyLease& lease);

 private:
  struct Fetch;

  Task<Result<std::vector<SelectedBytes>>> ServePeer(ReadSelectionsRequest request,
                                                     ReplyLease& lease);
  // FetchSelections for a reply, once `budget` has room for the bytes that are not downloaded.
  Task<std::vector<SelectedBytes>> FetchWithinBudget(std::vector<SelectionRead> reads,
                                                     TimePoint deadline, bool may_forward,
                                                     ReadBudget& budget, ReplyLease& lease);
  // Puts this node first if it has a copy, omits unresponsive holders, and puts late ones last.
  void OrderHolders(SelectionRead& read) const;
  std::optional<NodeId> ChooseForwarder(const Fetch& fetch) const;
  Duration EstimateServiceTime(const std::vector<SelectionRead>& reads) const;
  // Reads `indexes` of the fetch from `source`. Returns the time at which to hedge the request.
  TimePoint StartRequest(NodeId source, std::vector<size_t> indexes, bool is_forwarded,
                         Fetch& fetch);
  Task<> RunRequest(NodeId source, std::vector<size_t> indexes, ReadSelectionsRequest request,
                    Fetch& fetch);
  // Removes the reads that are no longer missing from `indexes` and `request`, and sends the rest.
  Task<Result<std::vector<SelectedBytes>>> CallSource(NodeId source, std::vector<size_t>& indexes,
                                                      ReadSelectionsRequest& request,
                                                      const Fetch& fetch);
  Task<Result<std::vector<SelectedBytes>>> FailAtSuspicion(NodeId source);

  Rpc& rpc_;
  EventLoop& loop_;
  ClusterView& view_;
  TransferCounters& counters_;
  const SelectionTunables tunables_;
  SelectionOutbox outbox_;
  SelectionServer server_;
  // With one budget for both, two nodes that forward for each other could deadlock.
  ReadBudget client_reply_bytes_;
  ReadBudget forwarded_reply_bytes_;
  HedgeTimeout hedge_;
  std::map<NodeId, TimePoint> late_holders_;  // They are asked last until this time.
  RpcHandlers handlers_;
};

}  // namespace rostrum

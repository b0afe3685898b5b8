#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "net/rpc.h"
#include "transfer/bulk_transfer.h"
#include "transfer/link_scheduler.h"

namespace rostrum {

// What a node has learned about the paths from one source.
struct SourceHistory {
  uint64_t connection_count = 2;  // The second covers the retransmission timeouts of the first.
  std::optional<double> connection_bytes_per_second;
  Duration min_round_trip_time{};
  TimePoint last_failure_time;        // Of a direct connection that went silent or was refused.
  std::vector<NodeId> relays;         // Those whose detours won.
  std::optional<SlowPath> slow_path;  // The evidence of the latest win.
  TimePoint last_win_time;
  uint32_t win_count = 0;
  TimePoint expiry_time;
  Duration trial_backoff{};
  TimePoint next_trial_time;
};

// Remembers routes from one transfer to the next, and decides when a transfer may try a detour.
// Use it on the data plane's loop.
class RouteTable {
 public:
  enum class TrialReason : uint8_t {
    kSilence,   // The source has not answered, so the direct path may be cut.
    kHeadroom,  // This node's link has carried much more than it does now.
    kProbe,     // Either the link is full, or every path that it has used was slow.
  };

  RouteTable(Rpc& rpc, const TransferTunables& tunables, const LinkScheduler& uplink,
             const LinkScheduler& downlink);

  void SetRelayLister(BulkTransfer::RelayLister list_relays) {
    list_relays_ = std::move(list_relays);
  }
  bool CanUseDetours() const { return list_relays_ && tunables_.max_detour_count > 0; }

  // The reference stays valid. The history starts again after `route_lifetime` without a call.
  SourceHistory& GetHistory(NodeId source);
  std::vector<SlowPath> ListSlowPaths() const;

  // Returns a reason if a transfer from `source` that needs `remaining_time` should try a detour
  // now, at a cost of about `trial_bytes` per relay.
  std::optional<TrialReason> BeginTrial(NodeId source, Duration remaining_time,
                                        uint64_t trial_bytes);
  void RecordFailedTrial(NodeId source, TrialReason reason);
  void RecordWastedBytes(uint64_t byte_count);
  void RecordWinningDetour(NodeId relay, const SlowPath& evidence);
  void ForgetDetour(const Route& route);

  // Returns up to `count` nodes that answer, the least busy first.
  Task<std::vector<NodeId>> ChooseRelays(size_t count, std::vector<NodeId> excluded_nodes,
                                         Duration timeout);

 private:
  struct RelaySearch;

  Task<> AskForLoad(NodeId node, RelaySearch& search);
  void RefillTrialBudget();

  Rpc& rpc_;
  EventLoop& loop_;
  const TransferTunables& tunables_;
  const LinkScheduler& downlink_;
  BulkTransfer::RelayLister list_relays_;
  std::map<NodeId, SourceHistory> histories_;  // At most one entry per node of the map.
  Duration probe_backoff_{};
  TimePoint next_probe_time_;
  double trial_budget_bytes_;
  uint64_t budgeted_bytes_ = 0;  // The received bytes that the budget accounts for.
  RpcHandlers handlers_;
};

}  // namespace rostrum

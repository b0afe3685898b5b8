#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "net/rpc.h"
#include "transfer/bulk_transfer.h"
#include "transfer/link_scheduler.h"

namespace rostrum {

// The pause between two trials, which grows with each failure.
struct TrialBackoff {
  Duration duration{};
  TimePoint end_time;
};

struct SilentAdapter {
  TrialBackoff backoff;
  uint32_t evidence_count = 0;  // The silences during which another adapter received.
  TimePoint last_evidence_time;
};

// What a node has learned about the paths from one source.
struct SourceHistory {
  uint64_t connection_count = 2;  // The second covers the retransmission timeouts of the first.
  std::optional<double> connection_bytes_per_second;
  Duration min_round_trip_time{};
  // When a direct connection was last silent or refused, by Route::adapter_index.
  std::map<std::optional<uint8_t>, TimePoint> last_failure_times;
  std::map<uint8_t, SilentAdapter> silent_adapters;
  TimePoint last_receive_time;
  std::vector<NodeId> relays;         // Those whose detours won.
  std::optional<SlowPath> slow_path;  // The evidence of the wins. It outlasts the relays.
  bool has_late_relays = false;       // A late trial has added them.
  TimePoint last_win_time;
  TimePoint last_clear_win_time;  // These two cover the wins that are worth reporting.
  std::optional<TimePoint> first_clear_win_time;
  TrialBackoff backoff;
  TrialBackoff known_path_backoff;
  TrialBackoff late_backoff;
  TimePoint expiry_time;
};

// Remembers routes from one transfer to the next, and decides when a transfer may try a detour.
// Use it on the data plane's loop.
class RouteTable {
 public:
  enum class TrialReason : uint8_t {
    kSilence,        // The source has not answered, so the direct path may be cut.
    kHeadroom,       // This node's link has carried much more than it does now.
    kKnownSlowPath,  // It is as slow as when a detour last won, and has none now.
    kLag,            // The link is full, and its other connections are much faster.
    kProbe,          // Either the link is full, or every path that it has used was slow.
    kLate,           // A long transfer has much less than its share of the link's peak rate.
  };

  struct Trial {
    TrialReason reason = TrialReason::kSilence;
    NodeId source{};
    double connection_bytes_per_second = 0;  // These two describe the direct path.
    uint64_t connection_count = 0;
    Duration elapsed_time{};
    Duration remaining_time{};
    bool has_detour = false;
    uint64_t byte_count = 0;  // What the trial carries through each relay, unless it is late.
    uint64_t chunk_size = 0;
    std::optional<double> late_bytes_per_second;  // Of the whole transfer.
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

  // Returns the direct routes from `source` over `adapter_count` adapters, except those that have
  // lately been silent while others were not. `rotation` selects the first.
  std::vector<Route> ListDirectRoutes(NodeId source, size_t adapter_count, uint64_t rotation);
  // The adapter has not answered since `start_time`.
  void RecordSilentAdapter(NodeId source, uint8_t adapter_index, TimePoint start_time);

  // After this time, a rate no longer depends on how its transfer began.
  Duration GetSettlingTime() const { return 3 * tunables_.observation_time; }
  // True if this node receives at about its peak rate.
  bool IsLinkFull() const;
  // The transfer counts towards IsLinkContended until the result is destroyed.
  std::shared_ptr<void> RegisterTransfer() const { return transfer_registration_; }
  // True if so many transfers share this node's link that its own losses make any of them look
  // slow or cut. Detours would only add connections.
  bool IsLinkContended() const;
  // True if a detour from `source` has lately won against about this rate of a direct connection.
  bool IsKnownSlowPath(NodeId source, double connection_bytes_per_second);
  // True if a transfer at this rate is late, and no late trial for `source` has lately failed.
  bool IsLate(NodeId source, double bytes_per_second);

  // Returns a reason if `trial` may start now. It ignores `trial.reason`.
  std::optional<TrialReason> FindTrialReason(const Trial& trial);
  // The trial runs until the result is destroyed.
  std::shared_ptr<void> RegisterTrial() const { return trial_registration_; }
  // Returns up to `max_count` relays that answer, the least busy first. Returns none if their
  // answers show that a detour would not help.
  Task<std::vector<NodeId>> ChooseRelays(Trial trial, size_t max_count,
                                         std::vector<NodeId> excluded_nodes, Duration timeout);

  void RecordFailedTrial(NodeId source, TrialReason reason, uint64_t relayed_bytes);
  void RecordWinningDetour(NodeId relay, const SlowPath& evidence);
  void ForgetDetour(const Route& route, double direct_bytes_per_second);

 private:
  bool HasHeadroom(const Trial& trial) const;
  // Returns false, and postpones the next attempt, if the cheaper trials suffice.
  bool AdmitLateTrial(const Trial& trial, Duration round_trip_time);
  bool IsLagging(const Trial& trial) const;
  bool HasRecentWin() const;
  void ExtendBackoff(TrialBackoff& backoff, Duration min_duration) const;
  void RefillTrialBudget();

  Rpc& rpc_;
  EventLoop& loop_;
  const TransferTunables& tunables_;
  const LinkScheduler& uplink_;
  const LinkScheduler& downlink_;
  BulkTransfer::RelayLister list_relays_;
  std::map<NodeId, SourceHistory> histories_;  // At most one entry per node of the map.
  const std::shared_ptr<void> trial_registration_ = std::make_shared<bool>();
  const std::shared_ptr<void> transfer_registration_ = std::make_shared<bool>();
  TrialBackoff headroom_backoff_;  // This node's link may have become slower.
  TrialBackoff probe_backoff_;
  std::optional<TimePoint> last_win_time_;
  TimePoint late_end_time_;  // Until then, this node counts as the source of a late transfer.
  double trial_budget_bytes_;
  uint64_t budgeted_bytes_ = 0;  // The received bytes that the budget accounts for.
  RpcHandlers handlers_;
};

}  // namespace rostrum

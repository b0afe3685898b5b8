#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "net/rpc.h"
#include "support/simulated_loop.h"
#include "support/simulated_process_loop.h"

namespace rostrum {

struct NetworkConditions {
  // The one-way delay is uniform in this range. Messages within one node have no delay or faults.
  Duration min_delay = std::chrono::microseconds(50);
  Duration max_delay = std::chrono::microseconds(250);
  double loss_probability = 0;
  // TCP never duplicates a message, but a retry has the same effect.
  double duplication_probability = 0;
  // A duplicate or reordered message takes up to `max_reordering_delay` longer, and later messages
  // pass it, as they can across a reconnection.
  double reordering_probability = 0;
  Duration max_reordering_delay = std::chrono::milliseconds(500);
};

// The Rpc objects of many node processes on one SimulatedLoop, whose seed decides every fault.
//
// To crash a node: RemoveNode and destroy its services, in either order. To restart it: construct
// new services on GetRpc. Every Rpc stays valid for the lifetime of the network.
class SimulatedNetwork {
 public:
  enum class FailureMode {
    kReset,   // The process was killed: its peers' calls fail promptly.
    kSilent,  // The host lost power: its peers' calls time out.
  };

  explicit SimulatedNetwork(SimulatedLoop& loop, const NetworkConditions& conditions = {});
  ~SimulatedNetwork();

  // Starts a process for `node` unless one is running. `plane` is kControl, kConsensus or kData.
  // Give services the Rpc's loop(), which obeys PauseNode and RemoveNode.
  Rpc& GetRpc(NodeId node, Plane plane);
  Endpoint GetEndpoint(NodeId node) const;
  // Gives `node` a new endpoint. From the first call on, messages reach the node only from
  // processes that have passed its current endpoint to Rpc::SetEndpoint.
  void ChangePort(NodeId node) { ++ports_.try_emplace(node, kInitialPort).first->second; }

  // Ends the process. Its pending callbacks never run; messages that it has sent still arrive.
  void RemoveNode(NodeId node, FailureMode mode = FailureMode::kReset);
  // Defers the process's timers and incoming messages, as SIGSTOP does.
  void PauseNode(NodeId node);
  void ResumeNode(NodeId node);
  // Lasts until the process ends.
  void SetWallClockOffset(NodeId node, Duration offset);

  void SetConditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  // Silently drops what `source` sends to `destination`, replies included.
  void BlockLink(NodeId source, NodeId destination) { blocked_links_.emplace(source, destination); }
  void UnblockLink(NodeId source, NodeId destination) {
    blocked_links_.erase({source, destination});
  }
  // Adds `delay` to what `source` sends to `destination`, replies included.
  void SetLinkDelay(NodeId source, NodeId destination, Duration delay) {
    link_delays_[{source, destination}] = delay;
  }
  Duration GetLinkDelay(NodeId source, NodeId destination) const {
    const auto entry = link_delays_.find({source, destination});
    return entry == link_delays_.end() ? Duration::zero() : entry->second;
  }
  // Limits the chunks in each direction of each adapter of `node`, also after a restart. Concurrent
  // transfers share the rate equally.
  void SetLinkRate(NodeId node, uint64_t bytes_per_second) { link_rates_[node] = bytes_per_second; }
  // Limits the chunks that `source` sends to `destination`, in addition to both links. After an
  // idle time, `burst_bytes` pass at once, as through a token bucket.
  void SetPathRate(NodeId source, NodeId destination, uint64_t bytes_per_second,
                   uint64_t burst_bytes = 0) {
    RateLimit& limit = paths_[{source, destination}];
    limit.bytes_per_second = bytes_per_second;
    limit.burst_bytes = burst_bytes;
  }
  void ClearPathRate(NodeId source, NodeId destination) { paths_.erase({source, destination}); }
  // Queues `size` bytes on both links and on the path, and returns when they have passed all three.
  TimePoint ReserveTransmission(NodeId source, NodeId destination, uint64_t size,
                                uint8_t adapter_index = 0);

  // Blocks both directions between the two sides.
  void PartitionNodes(const std::vector<NodeId>& first_side,
                      const std::vector<NodeId>& second_side);
  // Blocks both directions between `node` and every other node.
  void IsolateNode(NodeId node) { isolated_nodes_.insert(node); }
  void ReconnectNode(NodeId node) { isolated_nodes_.erase(node); }
  // Undoes BlockLink, PartitionNodes and IsolateNode.
  void HealPartitions();

  bool IsRunning(NodeId node) const { return running_.contains(node); }
  bool IsPaused(NodeId node) const;
  bool IsLinkBlocked(NodeId source, NodeId destination) const;
  // True if `node` is not running and its host answers with connection resets.
  bool IsRefusingConnections(NodeId node) const {
    return !IsRunning(node) && !silent_nodes_.contains(node);
  }
  // Requests, replies and notifications that were sent between different nodes.
  uint64_t GetMessageCount() const { return message_count_; }
  uint64_t GetByteCount() const { return byte_count_; }  // Of their payloads.
  // Those of them that were sent by or to `node`.
  uint64_t GetMessageCount(NodeId node) { return node_message_counts_[node]; }

  // Whether a request to the consensus plane that contains `bytes` has been duplicated, which a
  // real Rpc never does.
  bool HasDuplicatedRequest(ByteView bytes) const;

  bool DrawBernoulli(double probability);

 private:
  static constexpr uint16_t kInitialPort = 1;

  class SimulatedRpc;
  struct Process;
  // The sending node and plane, then the receiving node and plane.
  using Channel = std::tuple<NodeId, Plane, NodeId, Plane>;

  struct RateLimit {
    uint64_t bytes_per_second = 1'000'000'000;
    uint64_t burst_bytes = 0;
    TimePoint idle_time;
  };

  uint16_t GetPort(NodeId node) const;
  Process* FindProcess(NodeId node) const;
  // Runs `deliver` on the shared loop zero, one or two times. Returns true for two.
  bool TransmitMessage(const Channel& channel, EventLoop::Callback deliver);
  Duration DrawDuration(Duration min, Duration max);

  SimulatedLoop& loop_;
  NetworkConditions conditions_;
  std::vector<std::unique_ptr<Process>> processes_;  // Includes the removed ones.
  std::map<NodeId, Process*> running_;
  std::map<NodeId, uint16_t> ports_;
  std::set<NodeId> silent_nodes_;
  std::set<NodeId> isolated_nodes_;
  std::set<std::pair<NodeId, NodeId>> blocked_links_;
  std::map<std::pair<NodeId, NodeId>, Duration> link_delays_;
  std::map<NodeId, uint64_t> link_rates_;
  std::map<std::pair<NodeId, uint8_t>, RateLimit> uplinks_;  // By node and adapter.
  std::map<std::pair<NodeId, uint8_t>, RateLimit> downlinks_;
  std::map<std::pair<NodeId, NodeId>, RateLimit> paths_;
  boost::unordered_flat_map<Channel, TimePoint> last_arrival_times_;
  uint64_t message_count_ = 0;
  uint64_t byte_count_ = 0;
  boost::unordered_flat_map<NodeId, uint64_t> node_message_counts_;
  bool has_duplicated_ = false;
  std::vector<Bytes> duplicated_requests_;
  SimulatedProcessLoop transit_loop_;  // Holds the messages in flight.
};

}  // namespace rostrum

// The state that the controller replicates and that every node and shard follows.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "protocol/contact.h"
#include "protocol/space_settings.h"
#include "rostrum/types.h"

namespace rostrum {

enum class NodeState : uint8_t {
  kUp,
  kDraining,  // Its replicas count and can be read, but it takes no new ones.
  kDead,      // Final for this incarnation.
};

struct NodeEntry {
  NodeContact contact;
  DomainId domain{};
  Incarnation incarnation{};
  NodeState state = NodeState::kUp;
};

// The nodes that should vote in a consensus group. The group's leader converges on them.
struct GroupPlacement {
  std::vector<NodeId> voters;  // The first is the preferred leader.
};

enum class StreamState : uint8_t {
  kOpen,
  kClosed,   // Refuses puts. Its subscriptions end after the last version.
  kDeleted,  // Behaves as an undeclared stream.
};

struct StreamEntry {
  StreamOptions options;
  StreamState state = StreamState::kOpen;
  // The epoch of the latest deletion. A shard forgets the stream's names when this increases.
  Epoch deletion_epoch{};
};

// What a version needs in order to count as protected.
struct Protection {
  uint32_t replica_count = 0;  // In distinct failure domains.
  Durability durability = Durability::kMemory;
};

struct ClusterMap {
  Epoch epoch{};          // 0 until `rostrum init` has formed the controller.
  bool is_ready = false;  // True once every group has reached its initial placement.
  uint32_t tolerated_failures = 0;
  FailureDomain failure_domain = FailureDomain::kHost;
  boost::container::flat_map<NodeId, NodeEntry> nodes;
  GroupPlacement controller;
  std::vector<GroupPlacement> shards;  // Indexed by GroupId. The count never changes.
  std::map<std::string, StreamEntry, std::less<>> streams;

  // Returns null for an unknown node.
  const NodeEntry* FindNode(NodeId node) const;
  bool IsLive(NodeId node, Incarnation incarnation) const;

  // Requires at least one shard.
  GroupId GetShard(std::string_view name) const;
  const GroupPlacement& GetPlacement(GroupId group) const;

  // `name` is an object name, a pattern or a stream. An undeclared stream has the default entry.
  const StreamEntry& GetStream(std::string_view name) const;
  Protection GetProtection(std::string_view name) const;
};

}  // namespace rostrum

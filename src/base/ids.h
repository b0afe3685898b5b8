// Identifiers. Each has its own type, so that exchanging two of them fails to compile.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <type_traits>

#include "base/hash.h"

namespace rostrum {

// The hash of a node's name, so it is known before the controller is available.
enum class NodeId : uint64_t {};
// The controller assigns a higher one whenever a node joins, after a restart or a declared death.
// 0 means that the node has not joined.
enum class Incarnation : uint32_t {};
// Numbers the replica claims of one incarnation in increasing order, from 1.
enum class Generation : uint64_t {};
// The hash of a failure domain's name.
enum class DomainId : uint64_t {};
// The version of the cluster map.
enum class Epoch : uint64_t {};
// A consensus group. Directory shards are numbered from 0.
enum class RaftGroupId : uint32_t {};
// Random, and new in every client process.
enum class ClientId : uint64_t {};
// Random. A subscription keeps it through client failover.
enum class SubscriptionId : uint64_t {};
// One session's reference to arena memory.
enum class PinId : uint64_t {};

inline constexpr RaftGroupId kControllerGroup{0xffff};

template <typename Id>
constexpr std::underlying_type_t<Id> ToInteger(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <typename Id>
constexpr Id GetSuccessor(Id id) {
  return static_cast<Id>(ToInteger(id) + 1);
}

constexpr NodeId MakeNodeId(std::string_view node_name) { return NodeId{HashText(node_name)}; }

// Identifies one put call through every retry, node and leader. `timestamp` is a hybrid logical
// clock in nanoseconds that increases with each call of `client`; safety needs only that order.
struct PutId {
  ClientId client{};
  uint64_t timestamp = 0;

  auto operator<=>(const PutId&) const = default;
};

// Identifies one immutable byte sequence. Every attempt of a put creates a new one.
struct ObjectId {
  uint64_t origin = 0;  // Random, and new in every node process.
  uint64_t counter = 0;

  auto operator<=>(const ObjectId&) const = default;
  // NOLINTNEXTLINE(readability-identifier-naming): the name is boost::hash's customization point.
  friend size_t hash_value(const ObjectId& id) { return MixBits(id.origin + id.counter); }
};

// Identifies one node's claim to hold a replica. It is never reused, so a delayed decision about
// one claim cannot affect a later copy of the same object.
struct ReplicaId {
  NodeId node{};
  Incarnation incarnation{};
  Generation generation{};

  auto operator<=>(const ReplicaId&) const = default;
};

}  // namespace rostrum

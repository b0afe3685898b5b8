// How much of a resource each failure domain has, and which domain limits the larger ones.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"

namespace rostrum {

enum class CapacityResource : uint8_t { kBytes, kDiskBytes, kCopyCount };

enum class CountedNodes : uint8_t {
  kUp,
  kMembers,  // Also those that are dead or draining, until they are removed.
};

using DomainCapacities = boost::unordered_flat_map<DomainId, uint64_t>;

// `own_entry` always counts, and its capacity stands in for an unknown one.
DomainCapacities SumDomainCapacities(const ClusterMap& map, const NodeEntry& own_entry,
                                     CapacityResource resource, CountedNodes counted_nodes);

std::vector<uint64_t> ListCapacities(const DomainCapacities& totals);

// Returns the (2f + 1)-th largest of the nonzero `capacities`, the least if there are fewer, or 0.
// The other domains cannot replace what a domain has beyond it.
uint64_t FindMaxCountedCapacity(std::vector<uint64_t> capacities, uint32_t tolerated_failures);

// Returns the part that `node` has of the sum of the live nodes' limits of puts.
double GetLimitFraction(const ClusterMap& map, NodeId node, CapacityResource resource);

// Returns a clause for a backpressure message, with a leading "; ", for the first resource of which
// a smaller domain makes over an eighth of the largest one unusable. It is empty if there is none.
std::string DescribeLimitingDomain(const ClusterMap& map, NodeId own_node, Durability durability);

}  // namespace rostrum

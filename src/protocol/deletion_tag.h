// A copy has only its object's id and name, and can outlive the deletion of its stream. So the high
// bits of ObjectId::counter identify the stream's last deletion before the put.
#pragma once

#include <string_view>

#include "protocol/cluster_map.h"

namespace rostrum {

// Returns the id for a new object of `name`. `id` is unique, and has no tag.
ObjectId AddDeletionTag(ObjectId id, std::string_view name, const ClusterMap& map);

// True if the stream of `name` has not been deleted since the put of `object` began. Two deletions
// have the same tag with a probability of 2^-19.
bool FollowsLastDeletion(ObjectId object, std::string_view name, const ClusterMap& map);

}  // namespace rostrum

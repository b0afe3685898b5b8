#include "protocol/deletion_tag.h"

namespace rostrum {
namespace {

constexpr int kTagShift = 44;  // 5 years of 100,000 puts per second through one node process.

// Returns 0, like the ids of earlier releases, only if the stream has never been deleted.
uint64_t ComputeTag(std::string_view name, const ClusterMap& map) {
  const Epoch epoch = map.GetDeletionEpochBound(name);
  return epoch == Epoch{} ? 0 : (MixBits(ToInteger(epoch)) >> kTagShift) | 1;
}

}  // namespace

ObjectId AddDeletionTag(ObjectId id, std::string_view name, const ClusterMap& map) {
  return {id.origin, id.counter + (ComputeTag(name, map) << kTagShift)};
}

bool FollowsLastDeletion(ObjectId object, std::string_view name, const ClusterMap& map) {
  return !map.MayBeDeletedAfter(name, Epoch{1}) ||
         object.counter >> kTagShift == ComputeTag(name, map);
}

}  // namespace rostrum

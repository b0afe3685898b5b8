#include "node/consumer_hints.h"

#include "protocol/subscription_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxHintCount = 65536;
// From this size, a round trip is under 2% of the transfer.
constexpr uint64_t kMinRefreshBytes = 64 * kMiB;

}  // namespace

Task<std::vector<NodeId>> ConsumerHints::FindConsumers(const ObjectDescriptor& object) {
  const uint64_t name_hash = HashText(object.name);
  if (object.size >= kMinRefreshBytes ||
      (!object.IsInline() && !nodes_by_name_hash_.contains(name_hash))) {
    FindConsumersRequest request{
        .name = object.name, .size = object.size, .producer = view_.local_node()};
    // The transfer should overlap an election, so it does not wait for a silent leader.
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout() / 8);
    Result<std::vector<NodeId>> nodes = co_await leaders_.CallShard(request, deadline);
    if (nodes.ok()) RecordConsumers(object.name, std::move(*nodes));
  }
  const auto entry = nodes_by_name_hash_.find(name_hash);
  co_return entry == nodes_by_name_hash_.end() ? std::vector<NodeId>() : entry->second;
}

void ConsumerHints::RecordConsumers(std::string_view name, std::vector<NodeId> nodes) {
  if (nodes_by_name_hash_.size() >= kMaxHintCount) nodes_by_name_hash_.clear();
  nodes_by_name_hash_[HashText(name)] = std::move(nodes);
}

}  // namespace rostrum

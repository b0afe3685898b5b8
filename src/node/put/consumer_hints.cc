#include "node/put/consumer_hints.h"

#include "protocol/subscription_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxHintCount = 65536;
// From this size, a round trip is under 2% of the transfer.
constexpr uint64_t kMinRefreshBytes = 64 * kMiB;

}  // namespace

Task<std::vector<NodeId>> ConsumerHints::FindConsumers(const ObjectDescriptor& object) {
  const bool is_hint_sufficient =
      object.IsInline() ||
      (object.size < kMinRefreshBytes && hints_by_name_hash_.contains(HashText(object.name)));
  // The transfer should overlap an election, so it does not wait for a silent leader.
  return RefreshConsumers(
      object, is_hint_sufficient ? Duration::zero() : view_.settings().GetSuspicionTimeout() / 8);
}

Task<std::vector<NodeId>> ConsumerHints::RefreshConsumers(const ObjectDescriptor& object,
                                                          Duration timeout) {
  if (timeout > Duration::zero()) {
    FindConsumersRequest request{
        .name = object.name, .size = object.size, .producer = view_.local_node()};
    Result<std::vector<NodeId>> nodes =
        co_await leaders_.CallShard(request, loop_.MakeDeadline(timeout));
    if (nodes.ok()) RecordConsumers(object.name, std::move(*nodes));
  }
  const auto entry = hints_by_name_hash_.find(HashText(object.name));
  if (entry == hints_by_name_hash_.end() ||
      (object.IsInline() && !loop_.HasPassed(entry->second.inline_resume_time))) {
    co_return std::vector<NodeId>();
  }
  co_return entry->second.nodes;
}

void ConsumerHints::RecordConsumers(std::string_view name, std::vector<NodeId> nodes) {
  if (hints_by_name_hash_.size() >= kMaxHintCount) hints_by_name_hash_.clear();
  hints_by_name_hash_[HashText(name)].nodes = std::move(nodes);
}

void ConsumerHints::SuspendInlineDeliveries(std::string_view name) {
  const auto entry = hints_by_name_hash_.find(HashText(name));
  if (entry == hints_by_name_hash_.end()) return;
  entry->second.inline_resume_time = loop_.MakeDeadline(std::chrono::seconds(1));
}

}  // namespace rostrum

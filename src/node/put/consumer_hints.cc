#include "node/put/consumer_hints.h"

#include "protocol/subscription_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxHintCount = 65536;
// From this size, a round trip is under 2% of the transfer.
constexpr uint64_t kMinRefreshBytes = 64 * kMiB;
// The same for a smaller object on a slow or busy link.
constexpr Duration kMinRefreshPutTime = std::chrono::milliseconds(100);

}  // namespace

Task<std::vector<NodeId>> ConsumerHints::FindConsumers(const ObjectDescriptor& object) {
  if (object.IsInline()) return RefreshConsumers(object, Duration::zero());
  // The transfer should overlap an election, so it does not wait for a silent leader.
  const Duration timeout = view_.settings().GetSuspicionTimeout() / 8;
  const auto entry = hints_by_name_hash_.find(HashText(object.name));
  if (entry == hints_by_name_hash_.end()) return RefreshConsumers(object, timeout);
  Hint& hint = entry->second;
  const Duration last_put_time =
      hint.update_time - std::exchange(hint.put_start_time, loop_.GetTime());
  if (last_put_time >= kMinRefreshPutTime) {  // The request may queue on the same links.
    return RefreshConsumers(object, std::clamp(last_put_time / 3, timeout, 4 * timeout));
  }
  return RefreshConsumers(object, object.size >= kMinRefreshBytes ? timeout : Duration::zero());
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
  const TimePoint now = loop_.GetTime();
  Hint& hint =
      hints_by_name_hash_.try_emplace(HashText(name), Hint{.put_start_time = now}).first->second;
  hint.nodes = std::move(nodes);
  hint.update_time = now;
}

void ConsumerHints::SuspendInlineDeliveries(std::string_view name) {
  const auto entry = hints_by_name_hash_.find(HashText(name));
  if (entry == hints_by_name_hash_.end()) return;
  entry->second.inline_resume_time = loop_.MakeDeadline(std::chrono::seconds(1));
}

}  // namespace rostrum

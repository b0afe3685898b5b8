#include "node/put/consumer_hints.h"

#include "protocol/subscription_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxHintCount = 65536;
constexpr uint64_t kMinLongWaitBytes = 256 * kKiB;
// From this size, a round trip is under 2% of the transfer.
constexpr uint64_t kMinRefreshBytes = 64 * kMiB;
// The same for a smaller object on a slow or busy link.
constexpr Duration kMinRefreshPutTime = std::chrono::milliseconds(100);

}  // namespace

std::optional<Duration> ConsumerHints::BeginPut(const ObjectDescriptor& object) {
  if (object.IsInline()) return std::nullopt;
  const Duration max_wait_time = view_.settings().GetSuspicionTimeout();
  const Duration min_wait_time = max_wait_time / 8;
  const auto entry = hints_by_name_hash_.find(HashText(object.name));
  // In the first burst, every producer connects to the leaders at once.
  if (entry == hints_by_name_hash_.end())
    return object.size >= kMinLongWaitBytes ? max_wait_time : min_wait_time;
  Hint& hint = entry->second;
  const Duration last_put_time =
      hint.update_time - std::exchange(hint.put_start_time, loop_.GetTime());
  if (last_put_time >= kMinRefreshPutTime)  // The request may queue on the same links.
    return std::clamp(last_put_time / 3, min_wait_time, max_wait_time / 2);
  return object.size >= kMinRefreshBytes ? std::optional(min_wait_time) : std::nullopt;
}

std::vector<NodeId> ConsumerHints::GetConsumers(const ObjectDescriptor& object) const {
  const auto entry = hints_by_name_hash_.find(HashText(object.name));
  if (entry == hints_by_name_hash_.end() ||
      (object.IsInline() && !loop_.HasPassed(entry->second.inline_resume_time))) {
    return {};
  }
  return entry->second.nodes;
}

Task<Result<std::vector<NodeId>>> ConsumerHints::QueryConsumers(const ObjectDescriptor& object,
                                                                Duration wait_time) {
  FindConsumersRequest request{.name = object.name,
                               .size = object.size,
                               .producer = view_.local_node(),
                               .object = object.id,
                               .timeout = wait_time};
  const TimePoint deadline = loop_.MakeDeadline(2 * view_.settings().GetSuspicionTimeout());
  const Result<std::vector<NodeId>> nodes = co_await leaders_.CallShard(request, deadline);
  if (nodes.ok()) RecordConsumers(object.name, *nodes);
  co_return nodes;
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

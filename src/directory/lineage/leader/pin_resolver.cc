#include "directory/lineage/leader/pin_resolver.h"

#include <chrono>
#include <map>

namespace rostrum {
namespace {

constexpr size_t kMaxPinsPerBatch = 512;
// Keeps the passes over the pins at a few percent of a core.
constexpr Duration kDelayPerPin = std::chrono::microseconds(50);

}  // namespace

void RemoveUnchangedQueries(const LineageTable& table, ResolvePinsRequest& request) {
  std::erase_if(request.queries, [&](const ResolvePinsRequest::Query& query) {
    const OutputRow* output = table.FindRegenerableOutput(query.owner.output);
    return output != nullptr &&
           (!query.requires_release || output->state == OutputState::kConverting);
  });
}

PinResolver::PinResolver(const LeaderContext& context, LeaderClient& leaders)
    : context_(context), table_(context.state().lineage()), leaders_(leaders) {}

void PinResolver::OnStateChanged() {
  if (table_.pin_index().empty()) return;
  const std::vector<ObjectId>& inputs = context_.state().effects().retired_inputs;
  retired_inputs_.insert(inputs.begin(), inputs.end());
  WatchRetiredInputs();
  if (scan_task_.GetTaskCount() == 0) scan_task_.Spawn(ScanAllPins());
}

void PinResolver::WatchRetiredInputs() {
  if (!retired_inputs_.empty() && retirement_task_.GetTaskCount() == 0) {
    retirement_task_.Spawn(ResolveRetiredInputs());
  }
}

uint64_t PinResolver::SumRetiredInputBytes() const {
  const Catalog& catalog = context_.state().catalog();
  uint64_t byte_count = 0;
  for (const ObjectId input : retired_inputs_) {
    if (const std::optional<VersionId> id = catalog.FindObject(table_.GetCurrentId(input)))
      byte_count += catalog.GetVersion(*id).size;
  }
  return byte_count;
}

// A retired input occupies its holders until its last pin is released, so this does not wait for
// the next scan.
Task<> PinResolver::ResolveRetiredInputs() {
  for (Duration delay{}; !retired_inputs_.empty();
       delay = context_.GetRetryDelay() + std::ssize(retired_inputs_) * kDelayPerPin) {
    co_await Sleep(context_.loop(), delay);
    auto resolution = ResolvePins(&retired_inputs_);
    co_await resolution;
    std::erase_if(retired_inputs_,
                  [this](ObjectId input) { return table_.GetPinnedReplicaCount(input) == 0; });
  }
}

// Finds the pins of outputs that have retired, taken replicas or never committed.
Task<> PinResolver::ScanAllPins() {
  while (!table_.pin_index().empty()) {
    co_await Sleep(context_.loop(),
                   context_.GetFailureTimeout() + std::ssize(table_.pin_index()) * kDelayPerPin);
    co_await ResolvePins(nullptr);
    WatchRetiredInputs();
  }
}

Task<> PinResolver::ResolvePins(const std::set<ObjectId>* inputs) {
  const auto& index = table_.pin_index();
  std::vector<PinRow> pins;
  for (auto entry = index.begin(); entry != index.end();) {
    const PinKey key = entry->first;
    if (inputs != nullptr && !inputs->contains(key.input)) {
      const auto next_input = inputs->upper_bound(key.input);
      entry = next_input == inputs->end() ? index.end() : index.lower_bound({*next_input});
      continue;
    }
    pins.push_back(table_.pins().GetRow(entry->second));
    if (pins.size() == kMaxPinsPerBatch) {
      co_await ResolveBatch(pins);
      pins.clear();
    }
    entry = index.upper_bound(key);
  }
  co_await ResolveBatch(pins);
}

Task<> PinResolver::ResolveBatch(const std::vector<PinRow>& pins) {
  const ShardState& state = context_.state();
  std::map<RaftGroupId, ResolvePinsRequest> requests;
  for (const PinRow& pin : pins) {
    const VersionId id = state.catalog().FindObject(table_.GetCurrentId(pin.input)).value();
    if (state.catalog().IsDetached(id)) retired_inputs_.insert(pin.input);
    const bool requires_release =
        state.catalog().IsDetached(id) || state.replicas().GetHealth(id) == Health::kLost;
    // A query would fence the put if it is still committing.
    const bool is_new = context_.GetLogTime() - pin.creation_time < context_.GetFailureTimeout();
    if (requires_release || !is_new) {
      requests[pin.owner.shard].queries.push_back({pin.owner, requires_release});
    }
  }
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 4);
  std::vector<Task<Result<std::vector<ObjectId>>>> calls;
  for (auto& [shard, request] : requests) {
    request.shard = shard;
    request.epoch = state.map().epoch;
    calls.push_back(leaders_.Call(shard, request, deadline));
  }
  auto all_calls = RunAll(context_.loop(), std::move(calls));
  const auto replies = co_await all_calls;

  std::set<ObjectId> released_outputs;
  for (const Result<std::vector<ObjectId>>& reply : replies) {
    if (reply.ok()) released_outputs.insert(reply->begin(), reply->end());
  }
  ReleasePinsCommand command;
  for (const PinRow& pin : pins) {
    if (released_outputs.contains(pin.owner.output)) command.pins.push_back(pin.GetKey());
  }
  if (command.pins.empty()) co_return;
  auto proposal = context_.Propose(std::move(command));
  std::ignore = co_await proposal;  // After a failure, the next pass finds the pins again.
}

}  // namespace rostrum

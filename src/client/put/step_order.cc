#include "client/put/step_order.h"

#include "protocol/names.h"

namespace rostrum::client {

StepOrder::Position StepOrder::AddPut(const std::string& name, RunStep step) {
  constexpr size_t kMaxNameCount = 65536;
  const auto run = runs_.try_emplace({std::string(GetStreamName(name)), step.run}).first;
  RunPuts& puts = run->second;
  const PutKey key(step.step, ++put_count_);
  puts.unfinished_puts.insert(puts.unfinished_puts.end(), key);
  if (puts.names.size() == kMaxNameCount) puts.names.clear();
  return {run, key, puts.names.insert(name).second};
}

void StepOrder::RemovePut(const Position& position) {
  std::set<PutKey>& puts = position.run->second.unfinished_puts;
  puts.erase(position.key);
  if (puts.empty()) runs_.erase(position.run);
}

bool StepOrder::IsBlocked(const Position& position) {
  if (!position.is_new_name) return false;
  for (const auto& [step, number] : position.run->second.unfinished_puts) {
    if (step >= position.key.first) break;
    if (number < position.key.second) return true;
  }
  return false;
}

}  // namespace rostrum::client

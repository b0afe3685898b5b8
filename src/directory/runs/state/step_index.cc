#include "directory/runs/state/step_index.h"

#include <algorithm>
#include <utility>

#include "protocol/names.h"

namespace rostrum {
namespace {

bool EraseVersion(StepIndex::StepMap& steps, int64_t step, VersionId id) {
  const auto entry = steps.find(step);
  if (entry == steps.end()) return false;
  StepIndex::VersionList& ids = entry->second;
  const VersionId* position = std::ranges::lower_bound(ids, id);
  if (position == ids.end() || *position != id) return false;
  ids.erase(position);
  if (ids.empty()) steps.erase(entry);
  return true;
}

}  // namespace

const StepIndex::StepMap& StepIndex::GetSteps(std::string_view stream) const {
  static const StepMap kNoSteps;
  const auto entry = streams_.find(stream);
  return entry == streams_.end() ? kNoSteps : entry->second;
}

void StepIndex::AddVersion(std::string_view name, int64_t step, VersionId id) {
  const std::string_view stream = GetStreamName(name);
  if (stream == name) return;
  auto entry = streams_.find(stream);
  if (entry == streams_.end()) entry = streams_.emplace(stream, StepMap()).first;
  VersionList& ids = entry->second[step];
  ids.insert(std::ranges::lower_bound(ids, id), id);
}

void StepIndex::RemoveVersion(std::string_view name, int64_t step, VersionId id) {
  const auto erase_from = [&](auto& streams) {
    for (auto [entry, end] = streams.equal_range(GetStreamName(name)); entry != end; ++entry) {
      if (!EraseVersion(entry->second, step, id)) continue;
      if (entry->second.empty()) streams.erase(entry);
      return true;
    }
    return false;
  };
  if (!erase_from(streams_)) erase_from(deleted_streams_);
}

void StepIndex::DeleteStream(const std::string& stream) {
  if (auto entry = streams_.extract(stream)) deleted_streams_.insert(std::move(entry));
}

}  // namespace rostrum

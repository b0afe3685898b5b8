#include "directory/state/stream_sweeper.h"

namespace rostrum {

void StreamSweeper::RunStep(Duration now) {
  size_t budget = kScanStepSize;
  const auto apply_options = [&](VersionId id) { ApplyOptions(id, now); };
  while (budget > 0 && !cursors_.empty()) {
    auto& [stream, cursor] = *cursors_.begin();
    if (ScanVersions(catalog_, stream + "/*", cursor, budget, apply_options)) {
      cursors_.erase(cursors_.begin());
    }
  }
  for (; budget > 0; --budget) {
    const std::optional<NameId> name = catalog_.FindNextDeletedName();
    if (!name) break;
    if (const std::span<const VersionId> ids = catalog_.GetVersions(*name); !ids.empty()) {
      retention_.RetireVersion(ids.back());
    } else {
      catalog_.EraseNextDeletedName();
    }
  }
  constexpr size_t kBlockCost = 4;
  ReclaimedNames& reclaimed_names = catalog_.reclaimed_names();
  for (; budget >= kBlockCost && !reclaimed_names.header().deleted_streams.empty();
       budget -= kBlockCost) {
    reclaimed_names.EraseDeletedBlock();
  }
}

void StreamSweeper::ApplyOptions(VersionId id, Duration now) {
  if (retention_.AllowsRetirement(id, now)) {
    retention_.RetireVersion(id);
    return;
  }
  counters_.RecountVersion(id, replicas_.GetCountedHealth(id));
  retention_.ScheduleAgeCheck(id);
  replicas_.ReassessVersion(id);
}

}  // namespace rostrum

#include "directory/state/name_reclamation.h"

#include <algorithm>

namespace rostrum {
namespace {

// A name is often idle only until its next put, so some keep their rows: no more than a listing can
// skip in one step, and than take about a thirtieth of the budget.
constexpr uint64_t kMaxIdleNameCount = 16384;
constexpr uint64_t kBudgetBytesPerIdleName = 12 * kKiB;
constexpr uint64_t kIdleBudgetDivisor = 24;  // For names with many event sequences.
constexpr size_t kNamesPerStep = kScanStepSize / 2;

bool HasExcessIdleNames(const ShardState& state) {
  return state.catalog().idle_names().size() >
             std::min(kMaxIdleNameCount, state.memory_budget_bytes() / kBudgetBytesPerIdleName) ||
         state.catalog().idle_name_bytes() > state.memory_budget_bytes() / kIdleBudgetDivisor;
}

}  // namespace

bool NeedsReclamation(const ShardState& state) {
  const ReclaimedNames& names = state.catalog().reclaimed_names();
  const auto [lower, higher] =
      std::minmax({names.header().charged_bytes, names.rows().memory_bytes()});
  return HasExcessIdleNames(state) || higher - lower > state.memory_budget_bytes() / 256;
}

void PlanReclamation(const ShardState& state, TickCommand& tick) {
  const Catalog& catalog = state.catalog();
  tick.reclaimed_name_bytes = catalog.reclaimed_names().rows().memory_bytes();
  if (!HasExcessIdleNames(state)) return;
  size_t source_count = 0;
  catalog.idle_names().VisitIds(NameId{}, [&](NameId id) {
    tick.idle_names.emplace_back(catalog.GetName(id).name());
    source_count += catalog.GetName(id).details->event_sequences->entries.size();
    return tick.idle_names.size() < kNamesPerStep &&
           source_count < EventSequenceSet::kMaxSourceCount;
  });
}

}  // namespace rostrum

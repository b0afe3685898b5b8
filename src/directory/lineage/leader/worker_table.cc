#include "directory/lineage/leader/worker_table.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr size_t kMaxWorkerCount = 16384;
constexpr int kOverdueFactor = 4;

}  // namespace

const RecipeRow& WorkerTable::GetRecipeRow() const {
  static const RecipeRow kUnknownRecipe;
  const LineageTable::RecipeMap& recipes = context_.state().lineage().recipes();
  const auto entry = recipes.find(recipe_);
  return entry == recipes.end() ? kUnknownRecipe : entry->second;
}

bool WorkerTable::HasReconnectingWorker() const {
  return std::ranges::any_of(entries_, [this](const auto& entry) {
    const WorkerEntry& worker = entry.second;
    return !worker.node && !context_.loop().HasPassed(worker.reconnection_deadline) &&
           IsServing(worker) && GetRecipeRow().worker_trust.contains(worker.id);
  });
}

Result<WorkerEntry*> WorkerTable::RenewWorker(const WorkerReport& report,
                                              std::optional<NodeId> node) {
  if (entries_.size() >= kMaxWorkerCount && !entries_.contains(report.worker)) {
    return MakeError(ErrorCode::kBackpressure, "recipe {:?} is at its limit of {} workers", recipe_,
                     kMaxWorkerCount);
  }
  const bool is_new = !entries_.contains(report.worker);
  WorkerEntry& worker = entries_[report.worker];
  if (is_new || worker.node)
    worker.reconnection_deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  worker.id = report.worker;
  worker.node = node;
  worker.expiry = context_.loop().MakeDeadline(GetReportLifetime(context_));
  worker.is_leaving |= report.is_leaving;
  return &worker;
}

WorkerEntry* WorkerTable::FindLiveWorker(WorkerId id) {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && IsAlive(entry->second) ? &entry->second : nullptr;
}

const WorkerEntry* WorkerTable::FindLiveWorker(WorkerId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && IsAlive(entry->second) ? &entry->second : nullptr;
}

void WorkerTable::RemoveExpiredWorkers() {
  std::erase_if(entries_,
                [&](const auto& entry) { return context_.loop().HasPassed(entry.second.expiry); });
}

void WorkerTable::ForgetRegeneratedOutput(ObjectId output) {
  for (auto& [id, worker] : entries_) {
    if (worker.regenerated_output == output) worker.regenerated_output.reset();
  }
}

std::vector<WorkerId> WorkerTable::ListExpiredWorkers() const {
  std::vector<WorkerId> ids;
  if (IsDiscovering()) return ids;
  const auto add_expired_keys = [&](const auto& map) {
    for (const auto& entry : map) {
      if (!entries_.contains(entry.first)) ids.push_back(entry.first);
    }
  };
  add_expired_keys(GetRecipeRow().assigned_outputs);
  add_expired_keys(GetRecipeRow().worker_trust);
  return ids;
}

bool WorkerTable::IsAlive(const WorkerEntry& worker) const {
  return !context_.loop().HasPassed(worker.expiry) &&
         (!worker.node || !context_.view().map().IsDead(*worker.node));
}

bool WorkerTable::IsOverdue(const WorkerEntry& worker) const {
  return worker.assignment &&
         context_.loop().HasPassed(worker.assignment->start_time + GetRunTimeLimit());
}

Duration WorkerTable::GetRunTimeLimit() const {
  return context_.GetFailureTimeout() + kOverdueFactor * GetLongestRunTime();
}

bool WorkerTable::IsServing(const WorkerEntry& worker) const {
  return !worker.is_leaving && IsAlive(worker) && !IsOverdue(worker);
}

std::optional<DomainId> WorkerTable::FindServedDomain(const WorkerEntry& worker) const {
  if (!worker.node || !IsServing(worker)) return std::nullopt;
  return context_.view().map().FindNode(*worker.node)->domain;
}

Duration WorkerTable::GetLongestRunTime() const {
  return std::max(longest_run_time_, GetRecipeRow().run_time);
}

void WorkerTable::RecordRunTime(Duration run_time) {
  longest_run_time_ = std::max(longest_run_time_, run_time);
}

}  // namespace rostrum

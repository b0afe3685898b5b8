#include "directory/repair/loss_detector.h"

#include <map>

#include "base/future.h"
#include "base/log.h"
#include "directory/forwarded_call.h"

namespace rostrum {
namespace {

constexpr size_t kMaxObjectsPerCheck = 4096;

}  // namespace

void LossDetector::WatchVersion(VersionId id) {
  ScheduleCheck(context_.state().catalog().GetVersion(id).object);
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RunChecks());
}

void LossDetector::ScheduleCheck(ObjectId object) {
  const TimePoint check_time = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  check_times_[object] = check_time;
  checks_.emplace_back(check_time, object);
}

Task<> LossDetector::RunChecks() {
  EventLoop& loop = context_.loop();
  while (!checks_.empty()) {
    co_await Sleep(loop, loop.GetTimeUntil(checks_.front().first));
    Task<> check = CheckObjects(TakeDueObjects());
    co_await check;
  }
  check_times_ = {};
}

std::vector<ObjectId> LossDetector::TakeDueObjects() {
  std::vector<ObjectId> objects;
  while (!checks_.empty() && context_.loop().HasPassed(checks_.front().first) &&
         objects.size() < kMaxObjectsPerCheck) {
    const auto [check_time, object] = checks_.front();
    checks_.pop_front();
    const TimePoint* current_time = check_times_.FindValue(object);
    if (current_time == nullptr || *current_time != check_time) continue;
    check_times_.EraseKey(object);
    objects.push_back(object);
  }
  return objects;
}

Task<> LossDetector::CheckObjects(std::vector<ObjectId> objects) {
  const ShardState& state = context_.state();
  MarkLostCommand command{.probe_epoch = state.map().epoch};
  std::map<NodeId, std::vector<ObjectId>> objects_by_holder;
  for (const ObjectId object : objects) {
    const std::optional<VersionId> id = state.catalog().FindObject(object);
    if (!id || state.replicas().GetHealth(*id) != Health::kUnavailable) continue;
    if (const OutputRow* output = state.lineage().FindRegenerableOutput(object);
        output != nullptr && output->failure.empty()) {
      ScheduleCheck(object);
      continue;
    }
    command.objects.push_back(object);
    for (const Replica& replica : state.catalog().GetVersion(*id).replicas) {
      objects_by_holder[replica.node].push_back(object);
    }
  }

  auto probes = FindRecoverableObjects(std::move(objects_by_holder));
  const std::set<ObjectId> recoverable_objects = co_await probes;
  for (const ObjectId object : recoverable_objects) ScheduleCheck(object);
  std::erase_if(command.objects,
                [this](ObjectId object) { return check_times_.FindValue(object) != nullptr; });
  if (command.objects.empty()) co_return;

  auto proposal = context_.Propose(command);
  const Result<EmptyReply> result = co_await proposal;
  if (result.ok()) {
    Log(LogLevel::kError,
        "shard {}: {} versions are lost, because none of their holders has a copy",
        ToInteger(context_.shard()), command.objects.size());
  } else {
    for (const ObjectId object : command.objects) ScheduleCheck(object);
  }
}

Task<Result<std::vector<ObjectId>>> LossDetector::ConfirmLosses(
    std::vector<VersionRecord> records) {
  std::vector<ObjectId> objects;
  std::map<NodeId, std::vector<ObjectId>> objects_by_holder;
  for (const VersionRecord& record : records) {
    objects.push_back(record.object.id);
    for (const ReplicaId& replica : record.replicas)
      objects_by_holder[replica.node].push_back(record.object.id);
  }
  auto probes = FindRecoverableObjects(std::move(objects_by_holder));
  const std::set<ObjectId> recoverable_objects = co_await probes;
  std::erase_if(objects, [&](ObjectId object) { return recoverable_objects.contains(object); });
  co_return objects;
}

Task<std::set<ObjectId>> LossDetector::FindRecoverableObjects(
    std::map<NodeId, std::vector<ObjectId>> objects_by_holder) {
  std::vector<Task<std::vector<ObjectId>>> probes;
  probes.reserve(objects_by_holder.size());
  for (auto& [node, objects] : objects_by_holder)
    probes.push_back(ProbeHolder(node, std::move(objects)));
  auto all_probes = RunAll(context_.loop(), std::move(probes));
  const std::vector<std::vector<ObjectId>> replies = co_await all_probes;
  std::set<ObjectId> recoverable_objects;
  for (const std::vector<ObjectId>& objects : replies)
    recoverable_objects.insert(objects.begin(), objects.end());
  co_return recoverable_objects;
}

Task<std::vector<ObjectId>> LossDetector::ProbeHolder(NodeId node, std::vector<ObjectId> objects) {
  if (!context_.AllowsRepair()) co_return objects;
  EventLoop& loop = context_.loop();
  const Duration timeout = context_.GetFailureTimeout() / 4;
  if (loop.HasPassed(next_probe_times_[node])) {
    const ProbeCopiesRequest request{.objects = objects, .includes_stalled_copies = true};
    Result<std::vector<ObjectId>> reply =
        co_await ProbeNode(context_, node, request, loop.MakeDeadline(timeout));
    if (reply.ok()) co_return std::move(*reply);
    next_probe_times_[node] = loop.MakeDeadline(timeout);
  }
  // A node that has rejoined will either answer or be declared dead again.
  if (context_.state().map().IsDead(node)) objects.clear();
  co_return objects;
}

}  // namespace rostrum

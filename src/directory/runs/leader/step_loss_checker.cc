#include "directory/runs/leader/step_loss_checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/future.h"
#include "directory/forwarded_call.h"

namespace rostrum {
namespace {

std::string JoinHolderNames(std::vector<std::string> names) {
  constexpr size_t kMaxNameCount = 16;
  std::ranges::sort(names);
  if (const size_t count = names.size(); count > kMaxNameCount) {
    names.resize(kMaxNameCount);
    names.push_back(fmt::format("and {} more", count - kMaxNameCount));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

Task<std::optional<RevocableLoss>> StepLossChecker::FindRevocableLoss(
    const std::vector<LostStep>& steps, bool accepts_loss) {
  std::map<NodeId, std::vector<ObjectId>> objects_by_holder;
  for (const LostStep& step : steps) {
    for (const auto& [node, objects] : step.objects)
      std::ranges::copy(objects, std::back_inserter(objects_by_holder[node]));
  }
  std::vector<Task<HolderReply>> probes;
  probes.reserve(objects_by_holder.size());
  for (auto& [node, objects] : objects_by_holder)
    probes.push_back(AskHolder(node, std::move(objects)));
  auto all_probes = RunAll(context_.loop(), std::move(probes));
  std::vector<HolderReply> ordered_replies = co_await all_probes;
  std::map<NodeId, HolderReply> replies;
  for (size_t index = 0; const auto& [node, objects] : objects_by_holder)
    replies[node] = std::move(ordered_replies[index++]);

  for (const LostStep& step : steps) {
    const auto has_enough = [&](std::set<ObjectId> HolderReply::*field, std::set<ObjectId> copies) {
      for (const auto& [node, objects] : step.objects) {
        std::ranges::copy_if(
            objects, std::inserter(copies, copies.end()),
            [&, id = node](ObjectId object) { return (replies.at(id).*field).contains(object); });
      }
      return copies.size() >= step.missing_count;
    };
    if (has_enough(&HolderReply::returning_objects, {})) {
      co_return RevocableLoss{
          step.step, {ErrorCode::kUnavailable, "its holders have not offered their copies again"}};
    }
    if (accepts_loss) continue;
    if (has_enough(&HolderReply::undenied_objects, {}))
      co_return RevocableLoss{step.step, DescribeHolders(step, replies)};
    std::set<ObjectId> outputs;
    for (const auto& [output, inputs] : step.output_inputs) outputs.insert(output);
    if (has_enough(&HolderReply::undenied_objects, outputs)) {
      co_return RevocableLoss{
          step.step,
          MakeError(ErrorCode::kLost,
                    "{} of them return once a worker of their recipe reproduces them "
                    "(start one, or wait for its result)",
                    outputs.size()),
          outputs.size() >= step.missing_count};
    }
  }
  co_return std::nullopt;
}

Task<StepLossChecker::HolderReply> StepLossChecker::AskHolder(NodeId node,
                                                              std::vector<ObjectId> objects) {
  HolderReply reply;
  ProbeCopiesRequest request{std::move(objects), /*includes_unreadable_copies=*/true};
  const Result<std::vector<ObjectId>> undenied_objects = co_await ProbeCopies(node, request);
  if (!undenied_objects.ok()) {
    reply.is_silent = true;
    const ClusterMap& map = context_.view().map();
    const NodeEntry* entry = map.FindNode(node);
    // Only a recovery of the controller drops a node from the map. Otherwise this map is outdated.
    const bool is_removed =
        entry == nullptr ? map.controller.generation != RecoveryGeneration{} : entry->IsRemoved();
    if (!is_removed) reply.undenied_objects.insert(request.objects.begin(), request.objects.end());
    // A node that is not dead will either answer or be declared dead.
    if (entry == nullptr || entry->state != NodeState::kDead)
      reply.returning_objects = reply.undenied_objects;
    co_return reply;
  }
  if (undenied_objects->empty()) co_return reply;
  reply.undenied_objects.insert(undenied_objects->begin(), undenied_objects->end());
  request = {*undenied_objects};
  const Result<std::vector<ObjectId>> readable_objects = co_await ProbeCopies(node, request);
  const std::vector<ObjectId>& returning =
      readable_objects.ok() ? *readable_objects : request.objects;
  reply.returning_objects.insert(returning.begin(), returning.end());
  co_return reply;
}

Task<Result<std::vector<ObjectId>>> StepLossChecker::ProbeCopies(
    NodeId node, const ProbeCopiesRequest& request) {
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 4);
  return ProbeNode(context_, node, request, deadline);
}

Status StepLossChecker::DescribeHolders(const LostStep& step,
                                        const std::map<NodeId, HolderReply>& replies) const {
  std::vector<std::string> silent_names;
  std::vector<std::string> unreadable_names;
  for (const auto& [node, objects] : step.objects) {
    const HolderReply& reply = replies.at(node);
    const bool may_have_copy = std::ranges::any_of(objects, [&](ObjectId object) {
      return reply.undenied_objects.contains(object) && !reply.returning_objects.contains(object);
    });
    if (!may_have_copy) continue;
    (reply.is_silent ? silent_names : unreadable_names)
        .push_back(context_.view().map().GetNodeName(node));
  }
  std::vector<std::string> clauses;
  if (!silent_names.empty()) {
    clauses.push_back(fmt::format(
        "no answer from {} (start those nodes, or run `rostrum node-remove` for each that will not "
        "return)",
        JoinHolderNames(std::move(silent_names))));
  }
  if (!unreadable_names.empty()) {
    clauses.push_back(fmt::format("unreadable files on {} (repair those disks)",
                                  JoinHolderNames(std::move(unreadable_names))));
  }
  return MakeError(ErrorCode::kLost, "its holders may still have the copies: {}",
                   fmt::join(clauses, "; "));
}

}  // namespace rostrum

#include "node/put/put_lineage.h"

#include <algorithm>
#include <vector>

#include "protocol/admission_messages.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

TimePoint MakeFallbackDeadline(const PutServices& services) {
  return services.loop.MakeDeadline(services.view.settings().GetSuspicionTimeout());
}

AssessRecipeRequest MakeAssessmentRequest(const ClusterMap& map, const std::string& name,
                                          const std::string& recipe, ClientId producer) {
  return {map.GetShard(recipe), recipe, std::string(GetStreamName(name)), producer,
          map.GetProtection(name).replica_count};
}

}  // namespace

Task<RecipeAssessment> AssessRecipe(PutServices& services, const std::string& name,
                                    const std::string& recipe, ClientId producer) {
  const Protection protection = services.view.map().GetProtection(name);
  if (protection.replica_count == 1 || protection.durability == Durability::kDisk)
    co_return RecipeAssessment::kInsufficient;
  const AssessRecipeRequest request =
      MakeAssessmentRequest(services.view.map(), name, recipe, producer);
  const Result<RecipeAssessment> assessment =
      co_await services.leaders.Call(request.shard, request, MakeFallbackDeadline(services));
  co_return assessment.ok() ? *assessment : RecipeAssessment::kInsufficient;
}

Task<bool> HasCapacityForLineage(PutServices& services, const ObjectDescriptor& object) {
  constexpr size_t kMaxFailureCount = 3;
  const ClusterView& view = services.view;
  const uint32_t replica_count = view.map().GetProtection(object.name).replica_count;
  const NodeEntry* local_entry = view.map().FindNode(view.local_node());
  CopyOptions options(CopyPurpose::kPut);
  options.missing_replica_count = replica_count - 1;
  if (local_entry == nullptr || !services.store.HasCapacityFor(object, options)) co_return false;

  std::vector<DomainId> domains{local_entry->domain};
  std::vector<NodeId> failed_nodes;
  const ReplicaPlacer::NodeFilter is_candidate = [&](NodeId node, DomainId domain) {
    return std::ranges::count(domains, domain) == 0 && std::ranges::count(failed_nodes, node) == 0;
  };
  const CheckCapacityRequest request{object};
  while (domains.size() < replica_count && failed_nodes.size() < kMaxFailureCount) {
    // No bytes are sent, so the size must not enter the placer's estimates of the links' load.
    const std::optional<NodeId> node =
        services.placer.ChooseTarget(/*object_size=*/0, is_candidate, /*holders=*/{});
    if (!node) break;
    const DomainId domain = view.map().FindNode(*node)->domain;
    const Result<EmptyReply> reply =
        co_await services.rpc.Call(*node, request, MakeFallbackDeadline(services));
    if (reply.ok()) {
      domains.push_back(domain);
    } else {
      services.placer.RecordFailure(*node);
      failed_nodes.push_back(*node);
    }
  }
  co_return domains.size() == replica_count;
}

Task<bool> VerifyProducer(PutServices& services, SampleNotice sample, TimePoint deadline) {
  const SpaceSettings& settings = services.view.settings();
  const Duration request_timeout = 2 * settings.GetSuspicionTimeout();
  const TimePoint end_time = services.loop.MakeDeadline(
      std::min<Duration>(services.loop.GetTimeUntil(deadline) / 2, settings.failure_timeout));
  AssessRecipeRequest request = MakeAssessmentRequest(services.view.map(), sample.job.output.name,
                                                      sample.job.lineage.recipe, sample.producer);
  request.sample = std::move(sample);
  while (!services.loop.HasPassed(end_time)) {
    const TimePoint request_deadline =
        std::min(end_time, services.loop.MakeDeadline(request_timeout));
    const Result<RecipeAssessment> assessment =
        co_await services.leaders.Call(request.shard, request, request_deadline);
    if (!assessment.ok()) break;
    if (*assessment != RecipeAssessment::kAwaitsSample)
      co_return *assessment == RecipeAssessment::kSufficient;
  }
  co_return false;
}

Task<std::optional<InputPins>> PinInputs(PutServices& services, const CommitRequest& request,
                                         const ReplicaId& claim,
                                         const InputChecksums& input_checksums) {
  const ClusterMap& map = services.view.map();
  InputPins pins{.replica_count = map.GetProtection(request.object.name).replica_count, .depth = 1};
  const PinOwner owner{request.object.id, request.shard, claim, pins.replica_count};
  std::vector<Task<Result<PinInputReply>>> calls;
  for (const VersionReference& input : request.lineage.value().inputs) {
    PinInputRequest pin{map.GetShard(input.name), map.epoch, input, owner};
    pin.checks_identity = true;
    if (calls.size() < input_checksums.size()) pin.checksum = input_checksums[calls.size()];
    calls.push_back(services.leaders.Call(pin.shard, pin, MakeFallbackDeadline(services)));
  }
  auto all_calls = RunAll(services.loop, std::move(calls));
  const auto replies = co_await all_calls;
  for (const Result<PinInputReply>& reply : replies) {
    if (!reply.ok() || reply->depth >= kMaxLineageDepth) co_return std::nullopt;
    pins.inputs.push_back(reply->input);
    pins.input_runs.push_back(reply->run);
    pins.depth = std::max(pins.depth, reply->depth + 1);
  }
  co_return pins;
}

SampleNotice MakeSample(const PutServices& services, const session::PutHeader& header,
                        const ObjectDescriptor& output, uint64_t checksum) {
  const Lineage& lineage = header.lineage.value();
  return {services.view.map().GetShard(lineage.recipe),
          {.lineage = lineage,
           .output = output,
           .checksum = checksum,
           .input_checksums = header.input_checksums},
          services.view.local_node(),
          header.id.client};
}

void OfferSample(PutServices& services, const SampleNotice& sample) {
  services.leaders.SendNotice(sample.shard, sample);
}

}  // namespace rostrum

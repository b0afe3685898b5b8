#include "base/clock.h"
#include "cli/status_report.h"

namespace rostrum {
namespace {

Json ConvertNode(const NodeStatus& node) {
  const NodeContact& contact = node.entry.contact;
  const NodeUsage& usage = node.usage;
  const std::string_view state = GetStateName(node);
  return {{"name", contact.name},
          {"rack", contact.rack},
          {"host", contact.host},
          {"address", contact.endpoint.address},
          {"port", contact.endpoint.port},
          {"pid", contact.pid},
          {"state", state == "draining" ? "up" : state},
          {"draining", node.entry.state == NodeState::kDraining},
          {"incarnation", ToInteger(node.entry.incarnation)},
          {"ram_used_bytes", usage.ram_used_bytes},
          {"ram_capacity_bytes", usage.ram_capacity_bytes},
          {"disk_used_bytes", usage.disk_used_bytes},
          {"disk_capacity_bytes", usage.disk_capacity_bytes},
          {"replica_bytes", usage.capacity.used_bytes},
          {"replica_limit_bytes", usage.capacity.limit_bytes},
          {"sent_bytes", usage.sent_bytes},
          {"hedged_bytes", usage.hedged_bytes},
          {"received_bytes", usage.received_bytes},
          {"relayed_bytes", usage.relayed_bytes},
          {"repeated_bytes", usage.repeated_bytes},
          {"disk_written_bytes", usage.disk_written_bytes},
          {"disk_read_bytes", usage.disk_read_bytes},
          {"cpu_seconds", ToSeconds(usage.cpu_time)},
          {"shared_spill", node.entry.capacity.HasSharedFilesystem()},
          {"logs_in_ram", node.entry.capacity.has_logs_in_ram},
          {"limits", node.usage.limits},
          {"disk_error", usage.disk_error}};
}

Json ConvertGroup(const RaftGroupSummary& group) {
  return {{"leader", group.leader.empty() ? Json() : Json(group.leader)}, {"voters", group.voters}};
}

Json ConvertCounts(const StreamStatus& stream) {
  return {{"live", stream.live.version_count},
          {"live_bytes", stream.live.byte_count},
          {"under_protected", stream.under_protected_count},
          {"lost", stream.lost_count}};
}

Json ConvertStream(const StreamStatus& stream) {
  Json value = ConvertCounts(stream);
  value["closed"] = stream.is_closed;
  Json& groups = value["groups"] = Json::object();
  for (const auto& [group, lag] : stream.unacknowledged) {
    groups[group] = {{"unacknowledged", lag.version_count},
                     {"unacknowledged_bytes", lag.byte_count}};
  }
  return value;
}

}  // namespace

Json ConvertToJson(const SpaceStatus& status) {
  Json nodes = Json::array();
  for (const NodeStatus& node : status.nodes) nodes.push_back(ConvertNode(node));
  Json shards = Json::array();
  for (const RaftGroupSummary& shard : status.shards) {
    shards.push_back({{"id", shards.size()}, {"memory_bytes", shard.usage.memory_bytes}});
    shards.back().update(ConvertGroup(shard));
  }
  Json streams = Json::object();
  for (const auto& [name, stream] : status.streams) streams[name] = ConvertStream(stream);
  Json recipes = Json::object();
  for (const auto& [name, recipe] : status.recipes) {
    Json recipe_streams = Json::object();
    for (const auto& [stream_name, stream] : recipe.streams) {
      recipe_streams[stream_name] = {{"trust", GetTrustName(stream.trust)},
                                     {"worker_domains", stream.worker_domain_count},
                                     {"dependent_versions", stream.dependent_count},
                                     {"regenerating_versions", stream.regenerating_count}};
    }
    recipes[name] = {{"trust", GetTrustName(recipe.trust)},
                     {"matched_samples", recipe.matched_sample_count},
                     {"workers", recipe.worker_count},
                     {"worker_domains", recipe.worker_domain_count},
                     {"dependent_versions", recipe.dependent_count},
                     {"regenerations", recipe.regeneration_count},
                     {"streams", recipe_streams}};
  }
  return {{"tolerated_failures", status.tolerated_failures},
          {"survivable_failures", status.survivable_failures},
          {"failure_domain", GetFailureDomainName(status.failure_domain)},
          {"problems", status.problems},
          {"usable_capacity_bytes", SumUsableCapacity(status).usable_bytes},
          {"used_capacity_bytes", SumUsableCapacity(status).used_bytes},
          {"versions", ConvertCounts(SumStreams(status))},
          {"streams", streams},
          {"recipes", recipes},
          {"controller", ConvertGroup(status.controller)},
          {"shards", shards},
          {"nodes", nodes}};
}

}  // namespace rostrum

#include "cli/status_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/units.h"
#include "net/listen_address.h"
#include "protocol/usable_capacity.h"

namespace rostrum {
namespace {

// Table rows by a byte count, the highest first.
using RankedRows = std::multimap<uint64_t, TableRow, std::greater<>>;

std::vector<TableRow> ListRows(const RankedRows& ranked_rows) {
  std::vector<TableRow> rows;
  for (const auto& [rank, row] : ranked_rows) rows.push_back(row);
  return rows;
}

std::string FormatCount(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string FormatUse(uint64_t used_bytes, uint64_t capacity_bytes) {
  if (capacity_bytes == 0) return "-";
  return fmt::format("{} of {} ({}%)", FormatSize(used_bytes), FormatSize(capacity_bytes),
                     100 * used_bytes / capacity_bytes);
}

std::string DescribeNodeStates(const SpaceStatus& status) {
  std::map<std::string_view, std::vector<std::string>, std::greater<>> names_by_state;
  for (const NodeStatus& node : status.nodes) {
    names_by_state[GetStateName(node)].push_back(node.entry.contact.name);
  }
  std::vector<std::string> parts;
  for (const auto& [state, names] : names_by_state) {
    parts.push_back(fmt::format("{} {}", names.size(), state));
    if (state != "up") parts.back() += fmt::format(" ({})", SummarizeList(names));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string DescribeDirectory(const SpaceStatus& status) {
  const auto has_leader = [](const RaftGroupSummary& group) { return !group.leader.empty(); };
  return fmt::format(
      "{} of {} shards available; controller {}", std::ranges::count_if(status.shards, has_leader),
      status.shards.size(),
      has_leader(status.controller) ? "on " + status.controller.leader : "unavailable");
}

// Shows the interface only on a host that runs a node.
std::string DescribeNetwork(const SpaceStatus& status) {
  if (status.nodes.empty()) return "";
  const auto get_address = [](const NodeStatus& node) {
    return node.entry.contact.endpoint.address;
  };
  std::string text = get_address(status.nodes.front());
  if (const std::string last = get_address(status.nodes.back()); last != text)
    text += " to " + last;
  const Result<std::vector<InterfaceAddress>> interfaces = ListInterfaceAddresses();
  if (!interfaces.ok()) return text;
  for (const InterfaceAddress& local : *interfaces) {
    if (std::ranges::count(status.nodes, local.address, get_address) > 0)
      return fmt::format("{} ({})", text, local.interface);
  }
  return text;
}

// Returns an empty string if no node has --spill-dir.
std::string DescribeSharedSpill(const SpaceStatus& status) {
  size_t node_count = 0;
  bool has_logs_in_ram = false;
  for (const NodeStatus& node : status.nodes) {
    if (node.entry.IsRemoved() || !node.entry.capacity.HasSharedFilesystem()) continue;
    ++node_count;
    has_logs_in_ram |= node.entry.capacity.has_logs_in_ram;
  }
  if (node_count == 0) return "";
  return fmt::format("the spilled replicas of {} share one filesystem{}",
                     FormatCount(node_count, "node"), has_logs_in_ram ? "; logs are in RAM" : "");
}

}  // namespace

std::string_view GetStateName(const NodeStatus& node) {
  if (node.entry.state == NodeState::kDead) return "dead";
  if (node.is_suspect) return "suspect";
  if (node.condition.IsDegraded()) return "degraded";
  return node.entry.state == NodeState::kDraining ? "draining" : "up";
}

uint64_t SumUsage(const SpaceStatus& status, uint64_t NodeUsage::*field) {
  uint64_t sum = 0;
  for (const NodeStatus& node : status.nodes) sum += node.usage.*field;
  return sum;
}

StreamStatus SumStreams(const SpaceStatus& status) {
  StreamStatus sum;
  for (const auto& [name, stream] : status.streams) {
    sum.live.version_count += stream.live.version_count;
    sum.live.byte_count += stream.live.byte_count;
    sum.under_protected_count += stream.under_protected_count;
    sum.lost_count += stream.lost_count;
  }
  return sum;
}

std::string DescribeProtection(const SpaceStatus& status) {
  const std::string_view domain_name = GetFailureDomainName(status.failure_domain);
  std::string text = FormatCount(status.nodes.size(), "node");
  if (status.failure_domain != FailureDomain::kNode) {
    std::set<DomainId> domains;
    for (const NodeStatus& node : status.nodes) domains.insert(node.entry.domain);
    text += " in " + FormatCount(domains.size(), domain_name);
  }
  if (status.survivable_failures == 0) return text + "; survives no failure";
  return text + "; survives the failure of any " +
         FormatCount(status.survivable_failures, domain_name);
}

void PrintReadiness(SpaceStatus status) {
  std::erase_if(status.nodes, [](const NodeStatus& node) { return !node.is_ready; });
  fmt::print("Ready: {}\n", DescribeProtection(status));
}

std::string FormatSection(TableRow header, std::vector<TableRow> rows, size_t row_limit) {
  if (rows.empty()) return "";
  const size_t omitted_count = rows.size() - std::min(rows.size(), row_limit);
  rows.resize(rows.size() - omitted_count);
  rows.insert(rows.begin(), std::move(header));
  return "\n" + FormatTable(std::move(rows)) +
         (omitted_count > 0 ? fmt::format("... and {} more\n", omitted_count) : "");
}

UsableCapacity SumUsableCapacity(const SpaceStatus& status) {
  UsableCapacity total;
  for (const NodeStatus& node : status.nodes) {
    total.used_bytes += node.usage.capacity.used_bytes;
    if (node.entry.state == NodeState::kUp)
      total.usable_bytes += GetStreamLimit(node.usage.capacity.limit_bytes);
  }
  const uint32_t replica_count = status.tolerated_failures + 1;
  return {total.used_bytes / replica_count, total.usable_bytes / replica_count};
}

std::string FormatSummary(const SpaceStatus& status) {
  const UsableCapacity capacity = SumUsableCapacity(status);
  const StreamStatus versions = SumStreams(status);
  std::vector<TableRow> rows = {
      {"Space", DescribeProtection(status)},
      {"Nodes", DescribeNodeStates(status)},
      {"Network", DescribeNetwork(status)},
      {"Directory", DescribeDirectory(status)},
      {"RAM", FormatUse(SumUsage(status, &NodeUsage::ram_used_bytes),
                        SumUsage(status, &NodeUsage::ram_capacity_bytes))},
      {"Disk", FormatUse(SumUsage(status, &NodeUsage::disk_used_bytes),
                         SumUsage(status, &NodeUsage::disk_capacity_bytes))},
      {"Usable", FormatUse(capacity.used_bytes, capacity.usable_bytes)},
      {"Versions", fmt::format("{} live ({}), {} awaiting repair, {} lost",
                               versions.live.version_count, FormatSize(versions.live.byte_count),
                               versions.under_protected_count, versions.lost_count)},
  };
  if (std::string text = DescribeSharedSpill(status); !text.empty())
    rows.push_back({"Spill", std::move(text)});
  return FormatTable(std::move(rows));
}

std::string FormatProblems(const SpaceStatus& status, size_t row_limit) {
  std::vector<TableRow> rows;
  for (const std::string& problem : status.problems) rows.push_back({problem});
  return FormatSection({"PROBLEMS"}, std::move(rows), row_limit);
}

std::string FormatStreams(const SpaceStatus& status, size_t row_limit) {
  RankedRows rows;
  for (const auto& [name, stream] : status.streams) {
    rows.emplace(
        stream.live.byte_count,
        TableRow{name, std::to_string(stream.live.version_count),
                 FormatSize(stream.live.byte_count), std::to_string(stream.under_protected_count),
                 std::to_string(stream.lost_count), stream.is_closed ? "closed" : "open"});
  }
  return FormatSection({"STREAM", "VERSIONS", "SIZE", "AWAITING REPAIR", "LOST", "STATE"},
                       ListRows(rows), row_limit);
}

std::string FormatGroups(const SpaceStatus& status, size_t row_limit) {
  RankedRows rows;
  for (const auto& [stream_name, stream] : status.streams) {
    for (const auto& [group, lag] : stream.unacknowledged) {
      rows.emplace(lag.byte_count, TableRow{group, stream_name, std::to_string(lag.version_count),
                                            FormatSize(lag.byte_count)});
    }
  }
  return FormatSection({"GROUP", "STREAM", "UNACKNOWLEDGED", "SIZE"}, ListRows(rows), row_limit);
}

std::string FormatRecipes(const SpaceStatus& status, size_t row_limit) {
  std::vector<TableRow> rows;
  for (const auto& [name, recipe] : status.recipes) {
    // Samples cannot show that a recipe is deterministic.
    const bool is_sampled = recipe.trust == RecipeTrust::kVerified;
    rows.push_back({name, is_sampled ? "sampled" : GetTrustName(recipe.trust),
                    std::to_string(recipe.matched_sample_count),
                    std::to_string(recipe.worker_count), std::to_string(recipe.dependent_count),
                    std::to_string(recipe.regeneration_count)});
  }
  return FormatSection(
      {"RECIPE", "TRUST", "MATCHED SAMPLES", "WORKERS", "DEPENDENT VERSIONS", "REGENERATIONS"},
      std::move(rows), row_limit);
}

std::string FormatNodes(const SpaceStatus& status, size_t row_limit) {
  std::vector<NodeStatus> nodes = status.nodes;
  // Ordering by length first puts n2 before n10.
  std::ranges::sort(nodes, {}, [](const NodeStatus& node) {
    return std::pair(node.entry.contact.name.size(), std::string_view(node.entry.contact.name));
  });
  if (nodes.size() > row_limit) {
    std::ranges::stable_sort(nodes, std::greater(), [](const NodeStatus& node) {
      return std::pair(GetStateName(node) != "up",
                       node.usage.ram_used_bytes + node.usage.disk_used_bytes);
    });
    // Dead nodes stay in the map, so in a long campaign they could take every row.
    size_t dead_count = 0;
    std::vector<NodeStatus> ordered_nodes;
    std::vector<NodeStatus> last_nodes;
    for (NodeStatus& node : nodes) {
      const bool is_last = node.entry.state == NodeState::kDead && ++dead_count > row_limit / 4;
      (is_last ? last_nodes : ordered_nodes).push_back(std::move(node));
    }
    nodes = std::move(ordered_nodes);
    nodes.insert(nodes.end(), last_nodes.begin(), last_nodes.end());
  }
  std::vector<TableRow> rows;
  for (const NodeStatus& node : nodes) {
    const NodeContact& contact = node.entry.contact;
    const NodeUsage& usage = node.usage;
    rows.push_back({contact.name, contact.rack.empty() ? "-" : contact.rack,
                    std::string(GetStateName(node)),
                    FormatUse(usage.ram_used_bytes, usage.ram_capacity_bytes),
                    FormatUse(usage.disk_used_bytes, usage.disk_capacity_bytes),
                    FormatSize(usage.sent_bytes), FormatSize(usage.received_bytes)});
  }
  return FormatSection({"NODE", "RACK", "STATE", "RAM", "DISK", "SENT", "RECEIVED"},
                       std::move(rows), row_limit);
}

}  // namespace rostrum

#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "bench/history.h"

namespace rostrum {

// The state of a whole space at one time: the details of a "status" record.
struct StatusSample {
  std::vector<std::string> dead_nodes;
  std::vector<std::string> shard_leaders;  // An element is empty if that shard did not answer.
  std::vector<std::string> problems;
  uint64_t live_count = 0;
  uint64_t under_protected_count = 0;
  uint64_t lost_count = 0;
  uint64_t ram_used_bytes = 0;
  uint64_t disk_used_bytes = 0;
  // These are cumulative, and include the last values of nodes that no longer answer.
  uint64_t sent_bytes = 0;
  uint64_t disk_written_bytes = 0;
  uint64_t disk_read_bytes = 0;
  Duration cpu_time{};
  std::map<std::string, uint64_t> node_written_bytes;  // Omits the nodes with 0.
  std::map<std::string, uint64_t> node_read_bytes;

  bool AreDead(const std::vector<std::string>& nodes) const {
    return std::ranges::all_of(
        nodes, [&](const std::string& node) { return std::ranges::count(dead_nodes, node) > 0; });
  }

  // True if `failed_nodes` are declared dead and every version is protected again.
  bool IsRepaired(const std::vector<std::string>& failed_nodes) const {
    return AreDead(failed_nodes) && under_protected_count == 0 &&
           std::ranges::count(shard_leaders, "") == 0;
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StatusSample, dead_nodes, shard_leaders, live_count,
                                                under_protected_count, lost_count, ram_used_bytes,
                                                disk_used_bytes, sent_bytes, disk_written_bytes,
                                                disk_read_bytes, cpu_time, node_written_bytes,
                                                node_read_bytes, problems)

}  // namespace rostrum

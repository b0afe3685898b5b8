#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/space_directory.h"

namespace rostrum {

struct NodeOptions {
  std::string name;
  std::string rack;
  uint64_t ram_bytes = 0;
  uint64_t disk_bytes = 0;
  std::filesystem::path data_directory;
  // If not empty, it has the spill files and the saved logs. See docs/diskless-hosts.md.
  std::string spill_directory;
  std::string listen;  // See NetworkOptions.
  uint16_t port = 0;
  std::vector<Endpoint> join_endpoints;
  uint32_t thread_count = 0;    // The limit on transfer threads. 0 derives it from the core count.
  uint32_t nodes_per_host = 1;  // They share the memory limit.
  bool allows_any_filesystem = false;  // For both directories.
  // See StoreOptions.
  uint64_t max_copy_count = 0;
  bool use_huge_pages = true;
  bool use_lru_eviction = false;
  bool use_local_spill_only = false;
  bool use_unpaced_spill = false;
  bool use_idle_peer_placement = false;  // See PutServices.
  // Writes the record of this process again, after another process of the node has replaced it.
  std::function<Status()> write_process_record = [] { return Status(); };
  // Receives the last cluster map, after the node has stopped.
  std::function<void(const ClusterMap&)> report_final_map;
};

// Runs a node on real sockets and disks until the space is shut down, or a signal stops it.
// The caller holds the results of LockNodeDirectory and, for `spill_directory`,
// LockSharedDirectory.
Status RunNode(const SpaceDirectory& space, const NodeOptions& options);

}  // namespace rostrum

#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {

inline constexpr uint32_t kMaxShapedHosts = 4096;

struct ShapedNetworkOptions {
  uint32_t host_count = 0;
  uint64_t link_bytes_per_second = 0;  // In each direction. 0 means no limit.
  // Each direction has one FIFO queue, which drops the packets that would wait longer than this.
  Duration queue_delay = std::chrono::milliseconds(20);
};

// One queue for the packets from each of `sources` to each of `destinations`, behind their links.
struct PathLimit {
  std::vector<uint32_t> sources;
  std::vector<uint32_t> destinations;
  uint64_t bytes_per_second = 0;  // With 0, the packets are dropped.
};

// Test hosts on one machine: a network namespace each, linked to one router by a rate-limited link.
// Nothing connects them to the machine's own network. The namespaces have no names, so concurrent
// users cannot collide, and the kernel frees them with the last process in them, also after a
// crash. It needs root, or `unshare --map-root-user --net`, and the programs ip, tc and nsenter.
// SetPathLimits and DropPackets also need nft.
class ShapedNetwork {
 public:
  // Moves the calling thread to the router until the network is destroyed, on the same thread. The
  // threads and processes that it starts meanwhile reach every host by TCP.
  static Result<std::unique_ptr<ShapedNetwork>> Create(const ShapedNetworkOptions& options);
  ~ShapedNetwork();

  static std::string GetAddress(uint32_t host);
  uint32_t GetHostCount() const { return hosts_.size(); }
  std::string GetNamespacePath(uint32_t host) const;

  // Makes the command run on `host`. A client has shared memory only with a node on its own host.
  void WrapCommand(uint32_t host, std::vector<std::string>& arguments) const;
  // The same for `rostrum node`. It fits LocalSpaceOptions::edit_command.
  void WrapNodeCommand(uint32_t host, std::vector<std::string>& arguments) const;
  // Moves the calling thread, and the threads and processes that it starts later, to `host`.
  Status EnterHost(uint32_t host) const;

  Status SetLinkRate(const std::vector<uint32_t>& hosts, uint64_t bytes_per_second) const;
  // Replaces the previous limits. A path that several have gets the first.
  Status SetPathLimits(const std::vector<PathLimit>& limits) const;
  // From now on, silently drops `percent` of the packets to and from `host` that exceed
  // `min_bytes`.
  Status DropPackets(uint32_t host, uint32_t percent, uint32_t min_bytes) const;
  // These drop packets silently, until HealPartitions. BlockTraffic affects one direction.
  Status IsolateHosts(const std::vector<uint32_t>& hosts) const;
  Status BlockTraffic(const std::vector<uint32_t>& sources,
                      const std::vector<uint32_t>& destinations) const;
  Status HealPartitions() const;

 private:
  explicit ShapedNetwork(Duration queue_delay) : queue_delay_(queue_delay) {}

  Status CreateRouter();
  Status CreateHosts(uint32_t host_count);
  Status CreateCore() const;
  // Returns the parameters of a token bucket and of its queue.
  std::pair<uint64_t, uint64_t> GetBurstAndQueueBytes(uint64_t bytes_per_second) const;

  Duration queue_delay_;
  FileDescriptor original_namespace_;
  FileDescriptor router_;
  std::vector<FileDescriptor> hosts_;
  mutable bool has_core_ = false;
};

}  // namespace rostrum

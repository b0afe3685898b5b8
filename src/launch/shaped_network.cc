#include "launch/shaped_network.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/scope_exit.h"
#include "launch/process.h"
#include "net/socket.h"

namespace rostrum {
namespace {

// The network is routed, because a bridge would flood each ARP request to every host. Its
// addresses are in 198.18.0.0/15, which is reserved for benchmarks.
constexpr std::string_view kRouterAddress = "198.19.0.1";
constexpr int kMtu = 9000;
constexpr int kPartitionRulePriority = 100;
constexpr size_t kMaxPathLimitCount = 65'000;  // A class id has 16 bits.

// Two 64 KiB GSO packets. With less, tbf segments each packet, which multiplies its CPU cost.
constexpr uint64_t kMinBurstBytes = 132 * kKiB;
constexpr Duration kBurstDuration = std::chrono::milliseconds(2);
constexpr uint64_t kMinQueueBytes = 256 * kKiB;

// Valid in every process of this user, while this one is alive.
std::string GetPathForChild(const FileDescriptor& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get());
}

Result<FileDescriptor> OpenCurrentNamespace() {
  return OpenFile("/proc/thread-self/ns/net", O_RDONLY);
}

Status EnterNamespace(const FileDescriptor& network_namespace) {
  if (setns(network_namespace.get(), CLONE_NEWNET) == 0) return {};
  return MakeSystemError("enter a network namespace");
}

Status WriteSysctl(const std::string& name, std::string_view value) {
  const Result<FileDescriptor> file = OpenFile("/proc/sys/net/" + name, O_WRONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  return WriteAt(*file, 0, AsBytes(value));
}

Result<FileDescriptor> CreateAndEnterNamespace() {
  if (unshare(CLONE_NEWNET) != 0) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "{}; run as root or under `unshare --map-root-user --net`",
                     MakeSystemError("create a network namespace").message());
  }
  // Address autoconfiguration only adds traffic. The file is absent on a kernel without IPv6.
  std::ignore = WriteSysctl("ipv6/conf/default/disable_ipv6", "1");
  return OpenCurrentNamespace();
}

// Runs ip, tc or nft in `network_namespace`, with one command per line of `script`.
Status RunBatch(const FileDescriptor& network_namespace, const std::string& program,
                const std::string& script) {
  const FileDescriptor input(memfd_create("script", MFD_CLOEXEC));
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  ROSTRUM_RETURN_IF_ERROR(WriteAt(input, 0, AsBytes(script)));
  Result<Process> process = Process::Spawn(
      {.arguments = {"nsenter", "--net=" + GetPathForChild(network_namespace), program,
                     program == "nft" ? "--file" : "-batch", GetPathForChild(input)},
       .output_path = GetPathForChild(output)});
  ROSTRUM_RETURN_IF_ERROR(process);
  if (process->WaitForExit(std::chrono::minutes(2)) == 0) return {};
  const Result<Bytes> text = ReadFile(GetPathForChild(output), kMiB);
  ROSTRUM_RETURN_IF_ERROR(text);
  return MakeError(ErrorCode::kIoError, "{} failed: {}", program, AsText(*text));
}

std::string MakeDropRule(std::string_view source, std::string_view destination) {
  return fmt::format("rule add priority {} from {} to {} blackhole\n", kPartitionRulePriority,
                     source, destination);
}

}  // namespace

Result<std::unique_ptr<ShapedNetwork>> ShapedNetwork::Create(const ShapedNetworkOptions& options) {
  if (options.host_count > kMaxShapedHosts) {
    return MakeError(ErrorCode::kInvalidArgument, "host_count {} exceeds the limit of {}",
                     options.host_count, kMaxShapedHosts);
  }
  RaiseDescriptorLimit();
  std::unique_ptr<ShapedNetwork> network(new ShapedNetwork(options.queue_delay));
  ROSTRUM_RETURN_IF_ERROR(network->CreateRouter());
  ROSTRUM_RETURN_IF_ERROR(network->CreateHosts(options.host_count));
  if (options.link_bytes_per_second > 0) {
    std::vector<uint32_t> hosts(options.host_count);
    std::iota(hosts.begin(), hosts.end(), 0);
    ROSTRUM_RETURN_IF_ERROR(network->SetLinkRate(hosts, options.link_bytes_per_second));
  }
  return network;
}

ShapedNetwork::~ShapedNetwork() { std::ignore = EnterNamespace(original_namespace_); }

Status ShapedNetwork::CreateRouter() {
  Result<FileDescriptor> original = OpenCurrentNamespace();
  ROSTRUM_RETURN_IF_ERROR(original);
  original_namespace_ = std::move(*original);
  Result<FileDescriptor> router = CreateAndEnterNamespace();
  ROSTRUM_RETURN_IF_ERROR(router);
  router_ = std::move(*router);
  // Reverse-path filtering would turn a one-way partition into a two-way one.
  ROSTRUM_RETURN_IF_ERROR(WriteSysctl("ipv4/conf/all/rp_filter", "0"));
  ROSTRUM_RETURN_IF_ERROR(WriteSysctl("ipv4/conf/default/rp_filter", "0"));
  // Forwarding would overwrite the priority with which SetPathLimits selects a class.
  ROSTRUM_RETURN_IF_ERROR(WriteSysctl("ipv4/ip_forward_update_priority", "0"));
  return WriteSysctl("ipv4/ip_forward", "1");
}

Status ShapedNetwork::CreateHosts(uint32_t host_count) {
  const ScopeExit return_to_router([this] { std::ignore = EnterNamespace(router_); });
  std::string script = fmt::format("link set lo up\naddress add {} dev lo\n", kRouterAddress);
  for (uint32_t host = 0; host < host_count; ++host) {
    Result<FileDescriptor> host_namespace = CreateAndEnterNamespace();
    ROSTRUM_RETURN_IF_ERROR(host_namespace);
    hosts_.push_back(std::move(*host_namespace));
    script += fmt::format(
        "link add host{0} up mtu {1} type veth peer eth0 mtu {1} netns {2}\n"
        "route add {3} dev host{0}\n",
        host, kMtu, GetPathForChild(hosts_.back()), GetAddress(host));
  }
  ROSTRUM_RETURN_IF_ERROR(RunBatch(router_, "ip", script));
  for (uint32_t host = 0; host < host_count; ++host) {
    ROSTRUM_RETURN_IF_ERROR(RunBatch(hosts_[host], "ip",
                                     fmt::format("link set lo up\nlink set eth0 up\n"
                                                 "address add {} dev eth0\n"
                                                 "route add default via {} dev eth0 onlink\n",
                                                 GetAddress(host), kRouterAddress)));
  }
  return {};
}

std::string ShapedNetwork::GetAddress(uint32_t host) {
  constexpr uint32_t kHostsPerOctet = 100;
  return fmt::format("198.18.{}.{}", host / kHostsPerOctet, kHostsPerOctet + host % kHostsPerOctet);
}

std::string ShapedNetwork::GetNamespacePath(uint32_t host) const {
  return GetPathForChild(hosts_.at(host));
}

void ShapedNetwork::WrapCommand(uint32_t host, std::vector<std::string>& arguments) const {
  arguments.insert(arguments.begin(), {"nsenter", "--net=" + GetNamespacePath(host)});
}

void ShapedNetwork::WrapNodeCommand(uint32_t host, std::vector<std::string>& arguments) const {
  WrapCommand(host, arguments);
  arguments.push_back("--listen=" + GetAddress(host));
}

Status ShapedNetwork::EnterHost(uint32_t host) const { return EnterNamespace(hosts_.at(host)); }

std::pair<uint64_t, uint64_t> ShapedNetwork::GetBurstAndQueueBytes(
    uint64_t bytes_per_second) const {
  const auto count_bytes = [&](Duration duration) {
    return static_cast<uint64_t>(static_cast<double>(bytes_per_second) * ToSeconds(duration));
  };
  return {std::max(kMinBurstBytes, count_bytes(kBurstDuration)),
          std::max(kMinQueueBytes, count_bytes(queue_delay_))};
}

Status ShapedNetwork::SetLinkRate(const std::vector<uint32_t>& hosts,
                                  uint64_t bytes_per_second) const {
  const auto [burst_bytes, queue_bytes] = GetBurstAndQueueBytes(bytes_per_second);
  const std::string queue = fmt::format("root tbf rate {}bps burst {} limit {}\n", bytes_per_second,
                                        burst_bytes, queue_bytes);
  std::string router_script;
  for (const uint32_t host : hosts) {
    ROSTRUM_RETURN_IF_ERROR(RunBatch(hosts_.at(host), "tc", "qdisc replace dev eth0 " + queue));
    router_script += fmt::format("qdisc replace dev host{} {}", host, queue);
  }
  return RunBatch(router_, "tc", router_script);
}

// A marked packet loops through the router's `core` link, which has a class for each limit.
Status ShapedNetwork::CreateCore() const {
  ROSTRUM_RETURN_IF_ERROR(
      RunBatch(router_, "ip",
               fmt::format("link add core up mtu {0} address {1} arp off type veth "
                           "peer core-return mtu {0} address {1}\nlink set core-return up\n"
                           "route add default dev core table {2}\n"
                           "rule add priority {2} fwmark 1 table {2}\n",
                           kMtu, "02:00:00:00:00:01", kPartitionRulePriority + 1)));
  return RunBatch(router_, "tc", "qdisc add dev core root handle 1: htb\n");
}

Status ShapedNetwork::SetPathLimits(const std::vector<PathLimit>& limits) const {
  if (limits.size() > kMaxPathLimitCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} path limits exceed the maximum of {}",
                     limits.size(), kMaxPathLimitCount);
  }
  if (!std::exchange(has_core_, true)) ROSTRUM_RETURN_IF_ERROR(CreateCore());
  std::string classes;
  std::string rules = R"(table ip paths
delete table ip paths
table ip paths {
  map classes { type ipv4_addr . ipv4_addr : classid; }
  set cuts { type ipv4_addr . ipv4_addr; }
  chain classify {
    type filter hook prerouting priority 0
    iifname "core-return" meta mark set 0 accept
    ip saddr . ip daddr @cuts drop
    meta priority set ip saddr . ip daddr map @classes meta mark set 1
  }
}
)";
  std::set<std::string> paths;
  for (size_t id = 2; const PathLimit& limit : limits) {
    const auto [burst_bytes, queue_bytes] = GetBurstAndQueueBytes(limit.bytes_per_second);
    if (limit.bytes_per_second > 0) {
      classes += fmt::format(
          "class replace dev core parent 1: classid 1:{0:x} htb rate {1}bps burst {2} cburst {2} "
          "quantum 65536\nqdisc replace dev core parent 1:{0:x} handle {0:x}: bfifo limit {3}\n",
          id, limit.bytes_per_second, burst_bytes, queue_bytes);
    }
    for (const uint32_t source : limit.sources) {
      for (const uint32_t destination : limit.destinations) {
        const std::string path = GetAddress(source) + " . " + GetAddress(destination);
        if (!paths.insert(path).second) continue;
        rules += limit.bytes_per_second == 0
                     ? fmt::format("add element ip paths cuts {{ {} }}\n", path)
                     : fmt::format("add element ip paths classes {{ {} : 1:{:x} }}\n", path, id);
      }
    }
    ++id;
  }
  ROSTRUM_RETURN_IF_ERROR(RunBatch(router_, "tc", classes));
  return RunBatch(router_, "nft", rules);
}

Status ShapedNetwork::DropPackets(uint32_t host, uint32_t percent, uint32_t min_bytes) const {
  std::string rules =
      "add table ip loss\nadd chain ip loss drops { type filter hook forward priority 0; }\n";
  for (const char* field : {"saddr", "daddr"}) {
    rules += fmt::format(
        "add rule ip loss drops oifname != core ip {} {} meta length > {} "
        "numgen random mod 100 offset 1 <= {} drop\n",
        field, GetAddress(host), min_bytes, percent);
  }
  return RunBatch(router_, "nft", rules);
}

Status ShapedNetwork::IsolateHosts(const std::vector<uint32_t>& hosts) const {
  std::string script;
  for (const uint32_t host : hosts) {
    script += MakeDropRule(GetAddress(host), "all") + MakeDropRule("all", GetAddress(host));
  }
  return RunBatch(router_, "ip", script);
}

Status ShapedNetwork::BlockTraffic(const std::vector<uint32_t>& sources,
                                   const std::vector<uint32_t>& destinations) const {
  std::string script;
  for (const uint32_t source : sources) {
    for (const uint32_t destination : destinations) {
      script += MakeDropRule(GetAddress(source), GetAddress(destination));
    }
  }
  return RunBatch(router_, "ip", script);
}

Status ShapedNetwork::HealPartitions() const {
  return RunBatch(router_, "ip", fmt::format("rule flush priority {}\n", kPartitionRulePriority));
}

}  // namespace rostrum

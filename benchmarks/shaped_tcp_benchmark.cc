// The limit for `rostrum bench fan-in` on this machine: plain TCP through the same rate-limited
// links. Every host sends to three others and receives from three others, without checksums, and
// with all the data available from the start. It needs the privileges of ShapedNetwork.

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <array>
#include <fstream>
#include <latch>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "launch/shaped_network.h"
#include "net/socket.h"

namespace rostrum {
namespace {

// Host `i` sends to the hosts `i + offset`.
constexpr std::array kPeerOffsets = {1U, 5U, 11U};

struct Connection {
  FileDescriptor sender;
  FileDescriptor receiver;
};

// Returns the busy time of this process's cores since an arbitrary moment. The process's own time
// would miss the interrupts that move the packets while a core is otherwise idle.
double GetBusySeconds() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof(cores), &cores);
  double seconds = CPU_COUNT(&cores) * ToSeconds(Clock::now().time_since_epoch());
  std::ifstream file("/proc/stat");
  std::string line;
  std::array<double, 5> ticks{};  // User, nice, system, idle and iowait.
  for (std::string label; std::getline(file, line) >> label && label.starts_with("cpu");) {
    for (double& count : ticks) file >> count;
    if (!CPU_ISSET(std::stoul(label.substr(3)), &cores)) continue;
    seconds -= (ticks[3] + ticks[4]) / static_cast<double>(sysconf(_SC_CLK_TCK));
  }
  return seconds;
}

// Returns blocking sockets.
Connection ConnectHosts(const ShapedNetwork& network, uint32_t source, uint32_t destination) {
  ROSTRUM_CHECK(network.EnterHost(source).ok());
  Endpoint endpoint{ShapedNetwork::GetAddress(source)};
  const FileDescriptor listener = *ListenOnTcp(endpoint);
  ROSTRUM_CHECK(network.EnterHost(destination).ok());
  FileDescriptor receiver = *StartTcpConnection(endpoint, "");
  for (const int socket : {listener.get(), receiver.get()}) fcntl(socket, F_SETFL, 0);
  return {FileDescriptor(accept(listener.get(), nullptr, nullptr)), std::move(receiver)};
}

void SendFile(int socket, int file, off_t size, const std::latch& start) {
  start.wait();
  for (off_t offset = 0; offset < size;) {
    ROSTRUM_CHECK(sendfile(socket, file, &offset, size - offset) > 0);
  }
  shutdown(socket, SHUT_WR);
}

void ReceiveBytes(const FileDescriptor& socket, off_t size) {
  Bytes buffer(256 * kKiB);
  SetReceiveLowWatermark(socket, buffer.size());
  while (size > 0) {
    const ssize_t byte_count = recv(socket.get(), buffer.data(), buffer.size(), 0);
    ROSTRUM_CHECK(byte_count > 0);
    size -= byte_count;
  }
}

void MeasureTransfers(const ShapedNetwork& network, const ShapedNetworkOptions& options,
                      uint64_t size) {
  const auto part_size = static_cast<off_t>(size / kPeerOffsets.size());
  const FileDescriptor file(memfd_create("payload", MFD_CLOEXEC));
  ROSTRUM_CHECK(WriteAt(file, 0, Bytes(part_size, std::byte{1})).ok());
  std::vector<Connection> connections;
  for (uint32_t host = 0; host < options.host_count; ++host) {
    for (const uint32_t offset : kPeerOffsets) {
      connections.push_back(ConnectHosts(network, host, (host + offset) % options.host_count));
    }
  }
  std::latch start(1);
  std::vector<std::jthread> threads;
  for (const Connection& connection : connections) {
    threads.emplace_back(SendFile, connection.sender.get(), file.get(), part_size,
                         std::cref(start));
    threads.emplace_back(ReceiveBytes, std::cref(connection.receiver), part_size);
  }
  const double initial_busy_seconds = GetBusySeconds();
  const TimePoint start_time = Clock::now();
  start.count_down();
  threads.clear();
  const auto byte_count = static_cast<double>(size);
  fmt::print("slowest host: {:.3f} T; {:.2f} CPU-seconds per GB\n",
             ToSeconds(Clock::now() - start_time) *
                 static_cast<double>(options.link_bytes_per_second) / byte_count,
             (GetBusySeconds() - initial_busy_seconds) * 1e9 / byte_count / options.host_count);
}

}  // namespace
}  // namespace rostrum

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end the benchmark.
int main(int argc, char** argv) {
  rostrum::ShapedNetworkOptions options{.host_count = 300, .link_bytes_per_second = 25'000'000};
  uint64_t size = 200'000'000;
  CLI::App app("Time plain TCP between many hosts behind rate-limited links");
  app.add_option("--hosts", options.host_count)->check(CLI::Range(12, 1000));
  app.add_option("--link-rate", options.link_bytes_per_second, "Bytes per second");
  app.add_option("--size", size, "Bytes that each host receives")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const auto network = rostrum::ShapedNetwork::Create(options);
  if (!network.ok()) {
    fmt::print(stderr, "{}\n", network.status().message());
    return 1;
  }
  rostrum::MeasureTransfers(**network, options, size);
}

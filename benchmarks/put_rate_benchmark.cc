// Measures the rate of small asynchronous puts from many clients to a running space.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "call_timing.h"
#include "rostrum/client.h"

namespace rostrum {
namespace {

struct Options {
  std::string space;
  uint32_t node_count = 3;
  uint32_t client_count = 300;
  uint32_t window_size = 128;
  uint32_t name_count = 1;
  uint32_t object_bytes = 100;
  double seconds = 10;
};

// Returns the latency of each put.
std::vector<Duration> RunClient(const Options& options, Client& client, uint32_t client_index,
                                TimePoint end_time) {
  const Bytes data(options.object_bytes);
  std::deque<std::pair<TimePoint, PutFuture>> window;
  std::vector<Duration> latencies;
  for (uint64_t index = client_index; Clock::now() < end_time || !window.empty();) {
    if (Clock::now() < end_time && window.size() < options.window_size) {
      const std::string name = fmt::format("rate/{}", index % options.name_count);
      index += options.client_count + 1;
      window.emplace_back(Clock::now(), GetValue(client.PutAsync(name, ByteView(data))));
    } else {
      GetValue(window.front().second.Wait());
      latencies.push_back(Clock::now() - window.front().first);
      window.pop_front();
    }
  }
  return latencies;
}

void MeasureRate(const Options& options) {
  std::vector<Client> clients;
  for (uint32_t index = 0; index < options.client_count; ++index) {
    const std::string node = fmt::format("n{}", index % options.node_count);
    clients.push_back(GetValue(Client::Connect({options.space, node})));
  }
  const TimePoint start_time = Clock::now();
  const TimePoint end_time = start_time + FromSeconds(options.seconds);
  std::mutex mutex;
  std::vector<Duration> latencies;
  std::vector<std::jthread> threads;
  for (uint32_t index = 0; index < options.client_count; ++index) {
    threads.emplace_back([&, index] {
      const std::vector<Duration> own = RunClient(options, clients[index], index, end_time);
      const std::scoped_lock lock(mutex);
      latencies.insert(latencies.end(), own.begin(), own.end());
    });
  }
  threads.clear();
  std::ranges::sort(latencies);
  fmt::print("{:.0f} puts/s, p50 {:.3f} s, p99 {:.3f} s\n",
             static_cast<double>(latencies.size()) / ToSeconds(Clock::now() - start_time),
             ToSeconds(latencies.at(latencies.size() / 2)),
             ToSeconds(latencies.at(latencies.size() * 99 / 100)));
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  rostrum::Options options;
  CLI::App app("Rate of small puts to the stream \"rate\" of a space with nodes n0, n1, ...");
  app.option_defaults()->always_capture_default();
  app.add_option("--space", options.space, "Space directory")->required();
  app.add_option("--nodes", options.node_count, "Nodes that the clients use")
      ->check(CLI::PositiveNumber);
  app.add_option("--clients", options.client_count, "Clients, with one thread each")
      ->check(CLI::PositiveNumber);
  app.add_option("--window", options.window_size, "Outstanding puts of each client")
      ->check(CLI::PositiveNumber);
  app.add_option("--names", options.name_count, "Names that the clients share")
      ->check(CLI::PositiveNumber);
  app.add_option("--size", options.object_bytes, "Bytes of each object");
  app.add_option("--seconds", options.seconds, "Time in which puts begin")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  rostrum::MeasureRate(options);
}

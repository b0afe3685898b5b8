// Measures calls between two nodes over loopback, and the event loop's primitives beside Asio's.

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>
#include <numeric>

#include "base/errors.h"
#include "base/future.h"
#include "net/epoll_loop.h"
#include "net/node_network.h"

namespace rostrum {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(10);
constexpr int kCycleCount = 200'000;
constexpr NodeId kClient{1};
constexpr NodeId kServer{2};

struct EchoRequest {
  static constexpr MessageType kType{Plane::kData, "Echo"};
  using Reply = Bytes;

  Bytes data;
};

// A cycle is what each call asks of its loop: start a timer, post a callback, cancel the timer.
double MeasureAsioCycleSeconds() {
  boost::asio::io_context context(1);
  boost::asio::steady_timer timer(context);
  int cycle_count = 0;
  std::function<void()> run_cycle = [&] {
    timer.cancel();
    if (++cycle_count == kCycleCount) return;
    timer.expires_after(kCallTimeout);
    timer.async_wait([](const boost::system::error_code& /*error*/) {});
    boost::asio::post(context, std::ref(run_cycle));
  };
  const TimePoint start_time = Clock::now();
  run_cycle();
  context.run();
  return ToSeconds(Clock::now() - start_time) / kCycleCount;
}

double MeasureEpollCycleSeconds() {
  const std::shared_ptr<EpollLoop> loop = *EpollLoop::Create();
  TimerId timer{};
  int cycle_count = 0;
  std::promise<void> done;
  std::function<void()> run_cycle = [&] {
    loop->CancelTimer(timer);
    if (++cycle_count == kCycleCount) return done.set_value();
    timer = loop->StartTimer(loop->MakeDeadline(kCallTimeout), [] {});
    loop->Post(std::ref(run_cycle));
  };
  const TimePoint start_time = Clock::now();
  run_cycle();
  ROSTRUM_CHECK(loop->Start("benchmark").ok());
  done.get_future().wait();
  loop->Stop();
  return ToSeconds(Clock::now() - start_time) / kCycleCount;
}

Task<int> CallUntil(Rpc& rpc, TimePoint end_time) {
  const EchoRequest request{Bytes(kKiB)};
  int call_count = 0;
  for (; !rpc.loop().HasPassed(end_time); ++call_count) {
    const auto reply = co_await rpc.Call(kServer, request, rpc.loop().MakeDeadline(kCallTimeout));
    ROSTRUM_CHECK(reply.ok() && reply->size() == request.data.size());
  }
  co_return call_count;
}

Task<> CountCallsInOneSecond(Rpc& rpc, size_t concurrency, std::promise<int>& total) {
  const TimePoint end_time = rpc.loop().MakeDeadline(std::chrono::seconds(1));
  std::vector<Task<int>> callers;
  while (callers.size() < concurrency) callers.push_back(CallUntil(rpc, end_time));
  const std::vector<int> counts = co_await RunAll(rpc.loop(), std::move(callers));
  total.set_value(std::accumulate(counts.begin(), counts.end(), 0));
}

int MeasureCallsPerSecond(size_t concurrency) {
  const auto client = *NodeNetwork::Listen({.local_node = kClient, .listen = "lo"});
  const auto server = *NodeNetwork::Listen({.local_node = kServer, .listen = "lo"});
  RpcHandlers handlers(server->GetRpc(Plane::kData).dispatcher());
  handlers.Register<EchoRequest>([](EchoRequest request) { return std::move(request.data); });
  Rpc& rpc = client->GetRpc(Plane::kData);
  rpc.SetEndpoint(kServer, server->GetEndpoint());
  std::promise<int> total;
  TaskGroup task;
  task.Spawn(CountCallsInOneSecond(rpc, concurrency, total));
  ROSTRUM_CHECK(server->Start({}).ok());
  ROSTRUM_CHECK(client->Start({}).ok());
  const int call_count = total.get_future().get();
  client->Stop();
  server->Stop();
  return call_count;
}

}  // namespace
}  // namespace rostrum

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end the benchmark.
int main() {
  for (int round = 0; round < 3; ++round) {
    fmt::print("ns per cycle: Asio {:.0f}, EpollLoop {:.0f}; ",
               rostrum::MeasureAsioCycleSeconds() * 1e9, rostrum::MeasureEpollCycleSeconds() * 1e9);
    fmt::print("1 KiB calls per second: {} with 1 in flight, {} with 256\n",
               rostrum::MeasureCallsPerSecond(1), rostrum::MeasureCallsPerSecond(256));
  }
}

#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <list>

#include "bench/bench_space.h"

namespace rostrum {

// Runs functions on their own threads, each with a client on the host of one node.
class ClientThreads {
 public:
  // `call` is interrupted by Stop.
  using Function = std::function<Status(Client& client, const CallOptions& call)>;

  // `network` is null for nodes on loopback.
  ClientThreads(const BenchSpace& space, const ShapedNetwork* network)
      : space_(space), network_(network) {}
  ~ClientThreads() { std::ignore = Stop(); }

  // Returns once the client has connected.
  void Start(uint32_t node_index, Function function);
  // These join the threads, and return the first error that Stop did not cause.
  Status Join();
  Status Stop();

 private:
  const BenchSpace& space_;
  const ShapedNetwork* network_;
  std::atomic<bool> is_stopping_ = false;
  std::list<std::future<Status>> outcomes_;
};

}  // namespace rostrum

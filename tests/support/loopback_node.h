// Runs a real NodeNetwork on the loopback interface, and coroutines on its threads.
#pragma once

#include <future>
#include <memory>
#include <string>

#include "net/node_network.h"

namespace rostrum {

inline constexpr SpaceToken kTestToken{std::byte{1}};

inline TimePoint MakeTestDeadline() { return Clock::now() + std::chrono::seconds(30); }

class LoopbackNode {
 public:
  explicit LoopbackNode(std::string name, const SpaceToken& token = kTestToken,
                        const std::string& listen = "lo")
      : name_(std::move(name)),
        network_(*NodeNetwork::Listen({.local_node = GetId(), .token = token, .listen = listen})) {}
  ~LoopbackNode() { Stop(); }

  NodeNetwork& network() const { return *network_; }
  NodeId GetId() const { return MakeNodeId(name_); }
  Rpc& GetRpc(Plane plane = Plane::kData) const { return network_->GetRpc(plane); }
  NodeContact GetContact() const {
    return {.name = name_,
            .endpoint = network_->GetEndpoint(),
            .socket_name = network_->GetSocketName()};
  }

  void Stop() {
    network_->Stop();
    tasks_.CancelAll();
  }

  // Calls `function` on the data plane's loop, and waits for its result.
  template <typename Function>
  auto RunOnLoop(Function function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto result = task->get_future();
    GetRpc().loop().Post([task] { (*task)(); });
    return result.get();
  }

  // Starts `task` on the data plane's loop.
  template <typename T>
  std::future<T> StartTask(Task<T> task) {
    std::promise<T> promise;
    std::future<T> result = promise.get_future();
    RunOnLoop([&] { tasks_.Spawn(FulfillPromise(std::move(task), std::move(promise))); });
    return result;
  }

  void CancelTasks() {
    RunOnLoop([this] { tasks_.CancelAll(); });
  }

  void AddPeer(const LoopbackNode& peer) {
    RunOnLoop([&] { GetRpc().SetEndpoint(peer.GetId(), peer.network().GetEndpoint()); });
  }

 private:
  template <typename T>
  static Task<> FulfillPromise(Task<T> task, std::promise<T> promise) {
    T value = co_await task;
    promise.set_value(std::move(value));
  }

  std::string name_;
  std::unique_ptr<NodeNetwork> network_;
  TaskGroup tasks_;
};

}  // namespace rostrum

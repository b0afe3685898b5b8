// Times the C++ client's operations for `python -m operations`, which starts the space. Prints the
// name and the median milliseconds of each.

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstring>
#include <map>
#include <stdexcept>
#include <thread>

#include "base/errors.h"
#include "bench/payload.h"
#include "call_timing.h"
#include "client/memory/memory_region.h"
#include "rostrum/client.h"

namespace rostrum {
namespace {

constexpr int kNodeCount = 5;
constexpr int64_t kItemSize = sizeof(uint32_t);

class OperationTimer {
 public:
  OperationTimer(const std::string& space, uint64_t side, int repeat_count)
      : space_(space),
        repeat_count_(repeat_count),
        tcp_client_(GetValue(Client::Connect({space, "n0", false}))),
        // Huge pages, which NumPy requests too.
        elements_(GetValue(client::AllocatePrivateMemory(side * side * kItemSize))),
        matrix_(ViewElements({side, side})) {
    FillPayload(side, elements_.bytes);
    for (int i = 0; i < kNodeCount; ++i) {
      const std::string node = fmt::format("n{}", i);
      clients_.emplace(node, GetValue(Client::Connect({space, node})));
    }
  }

  void TimePuts();
  void TimeGets();
  void TimeSmallPutUnderLoad();
  void TimeMetadata();

 private:
  Client& GetLocalClient() { return clients_.at("n0"); }

  ArrayView ViewElements(std::vector<uint64_t> shape, std::vector<int64_t> strides = {},
                         uint64_t first_index = 0) const {
    return {"",
            "<u4",
            kItemSize,
            std::move(shape),
            std::move(strides),
            elements_.bytes.data() + first_index * kItemSize};
  }

  std::vector<ArrayView> SplitElements(uint64_t array_count) const {
    const uint64_t count = elements_.bytes.size() / kItemSize;
    std::vector<ArrayView> arrays;
    for (uint64_t i = 0; i < array_count; ++i) {
      const uint64_t first_index = count * i / array_count;
      arrays.push_back(
          ViewElements({count * (i + 1) / array_count - first_index}, {}, first_index));
      arrays.back().name = std::to_string(i);
    }
    return arrays;
  }

  void RetireVersion(const VersionInfo& info) {
    ThrowIfError(GetLocalClient().Retire(info.name, info.version));
  }

  void CheckObject(const Object& object) const {
    if (std::memcmp(object.arrays.at(0).data, matrix_.data, elements_.bytes.size()) != 0) {
      throw std::runtime_error(object.info.name + " has wrong elements");
    }
  }

  void TimePut(std::string_view operation, Client& client, const Payload& payload,
               std::string_view name = "memory/put") {
    TimeCalls(
        operation, repeat_count_, [&] { return client.Put(name, payload); },
        [&](const Result<VersionInfo>& info) { RetireVersion(*info); });
  }

  const std::string space_;
  const int repeat_count_;
  std::map<std::string, Client> clients_;
  Client tcp_client_;
  const client::MemoryRegion elements_;
  const ArrayView matrix_;
};

void OperationTimer::TimePuts() {
  Client& client = GetLocalClient();
  const uint64_t side = matrix_.shape[0];
  const auto cube_side = static_cast<uint64_t>(std::cbrt(side * side));
  const auto get_stride = [](uint64_t count) { return static_cast<int64_t>(count) * kItemSize; };
  TimePut("put", client, matrix_);
  TimePut("put of 100 named arrays", client, SplitElements(100));
  TimePut("put of reversed rows", client,
          ViewElements({side, side}, {get_stride(side), -kItemSize}, side - 1));
  TimePut("put of a transposed matrix", client,
          ViewElements({side, side}, {kItemSize, get_stride(side)}));
  TimePut("put of a Fortran-order cube", client,
          ViewElements({cube_side, cube_side, cube_side},
                       {kItemSize, get_stride(cube_side), get_stride(cube_side * cube_side)}));
  TimeCalls(
      "put_async, until it returns", repeat_count_,
      [&] { return client.PutAsync("memory/put", matrix_); },
      [&](const Result<PutFuture>& future) { RetireVersion(GetValue(future->Wait())); });
  TimeCalls(
      "allocate and commit", repeat_count_,
      [&] { return GetValue(client.Allocate("memory/put", matrix_)).Commit(); },
      [&](const Result<VersionInfo>& info) { RetireVersion(*info); });
  TimePut("put, two tolerated failures", client, matrix_, "default/put");
  TimePut("put, disk durability", client, matrix_, "disk/put");
  TimePut("put, no local node", tcp_client_, matrix_);
}

void OperationTimer::TimeGets() {
  const std::string name = "memory/get";
  Client& client = GetLocalClient();
  VersionInfo info = GetValue(client.Put(name, matrix_));
  const auto time_get = [&](std::string_view operation, const auto& get) {
    TimeCalls(operation, repeat_count_, get,
              [&](const Result<Object>& object) { CheckObject(*object); });
  };
  time_get("get, view", [&] { return client.Get(name, {.copy = false}); });
  time_get("get, copy", [&] { return client.Get(name); });
  const auto output = GetValue(client::AllocatePrivateMemory(elements_.bytes.size()));
  std::ranges::fill(output.bytes, std::byte{1});
  time_get("get, out", [&] { return client.Get(name, {.out = ByteView(output.bytes)}); });
  time_get("get, no local node", [&] { return tcp_client_.Get(name); });
  time_get("subscribe, until the first view", [&]() -> Result<Object> {
    const SubscribeOptions options{.start = StartPosition::kLatest, .copy = false};
    const std::optional<Event> event = GetValue(GetValue(client.Subscribe({name}, options)).Poll());
    if (event && event->object) return *event->object;
    return Status(ErrorCode::kNotFound, "the subscription delivered no object");
  });

  Client* reader = nullptr;
  const auto publish_version = [&] {
    RetireVersion(info);
    info = GetValue(client.Put(name, matrix_));
    reader = &std::ranges::find_if(clients_, [&](const auto& entry) {
                return std::ranges::count(info.replicas, entry.first, &ReplicaInfo::node) == 0;
              })->second;
  };
  publish_version();
  TimeCalls(
      "get, view, from another node", repeat_count_,
      [&] { return reader->Get(name, {.copy = false}); },
      [&](const Result<Object>& object) {
        CheckObject(*object);
        publish_version();
      });
  RetireVersion(info);
}

void OperationTimer::TimeSmallPutUnderLoad() {
  constexpr int kSmallPutCount = 51;
  Client& client = GetLocalClient();
  const std::jthread load([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) RetireVersion(GetValue(client.Put("memory/load", matrix_)));
  });
  const Bytes data(100);
  TimeCalls(
      "put of 100 bytes beside puts of this size", kSmallPutCount,
      [&] { return client.Put("memory/tiny", data); },
      [](const auto& /*info*/) { std::this_thread::sleep_for(std::chrono::milliseconds(5)); });
}

void OperationTimer::TimeMetadata() {
  Client& client = GetLocalClient();
  const auto time_calls = [&](std::string_view operation, const auto& function) {
    TimeCalls(operation, repeat_count_, function, [](const auto& /*result*/) {});
  };
  Version version = 0;
  time_calls("connect", [&] { return Client::Connect({space_, "n0"}); });
  time_calls("stat", [&] { return client.Stat("memory/small"); });
  time_calls("ack", [&] { return client.Ack("memory/small", ++version, "cpp"); });
  time_calls("subscribe", [&] { return client.Subscribe({"memory/none/*"}, {.group = "group"}); });
  time_calls("list of 1,000 names", [&] {
    NameIterator names = GetValue(client.List("names/*"));
    while (GetValue(names.GetNext())) {
    }
    return Status();
  });
}

}  // namespace
}  // namespace rostrum

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end the benchmark.
int main(int argc, char** argv) {
  std::string space;
  uint64_t side = 0;
  int repeat_count = 0;
  bool times_metadata = false;
  CLI::App app("Time the C++ client's operations");
  app.add_option("SPACE", space, "Space directory")->required();
  app.add_option("SIDE", side, "Rows and columns of the matrix")->required();
  app.add_option("REPEAT_COUNT", repeat_count, "Calls of each operation")->required();
  app.add_flag("--metadata", times_metadata, "Time the operations that move no data");
  CLI11_PARSE(app, argc, argv);

  rostrum::OperationTimer timer(space, side, repeat_count);
  if (times_metadata) {
    timer.TimeMetadata();
  } else {
    timer.TimePuts();
    timer.TimeGets();
    timer.TimeSmallPutUnderLoad();
  }
}

// Prints the median milliseconds of one checksum, one copy and one TCP transfer of a size, without
// any protocol. `python -m operations` derives the limits of the client's operations from them.

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>

#include "base/checksum.h"
#include "base/checksum_copy.h"
#include "call_timing.h"
#include "client/memory/memory_region.h"
#include "client/worker_pool.h"
#include "net/socket.h"
#include "store/shared_memory.h"

namespace rostrum {
namespace {

constexpr uint64_t kMaxConnectionCount = 8;
constexpr uint64_t kSendBytes = 4 * kMiB;
constexpr uint64_t kReceiveBytes = 256 * kKiB;

// Sends one block repeatedly, without a copy, and receives into a cached buffer.
class TcpConnection {
 public:
  TcpConnection() {
    Endpoint endpoint{.address = "127.0.0.1"};
    const FileDescriptor listener = GetValue(ListenOnTcp(endpoint));
    receiver_ = GetValue(StartTcpConnection(endpoint, ""));
    for (const int socket : {listener.get(), receiver_.get()}) fcntl(socket, F_SETFL, 0);
    sender_ = FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }

  Status SendBytes(uint64_t size) {
    while (size > 0) {
      off_t offset = 0;
      const ssize_t count =
          sendfile(sender_.get(), file_.get(), &offset, std::min(size, kSendBytes));
      if (count <= 0) return MakeSystemError("sendfile");
      size -= count;
    }
    return {};
  }

  Status ReceiveBytes(uint64_t size) {
    while (size > 0) {
      const ssize_t count = recv(receiver_.get(), buffer_.data(), buffer_.size(), 0);
      if (count <= 0) return MakeSystemError("recv");
      size -= count;
    }
    return {};
  }

 private:
  const client::MemoryRegion block_ = GetValue(client::ReserveAddressSpace(kSendBytes));
  const FileDescriptor file_ = GetValue(MapSharedMemory(block_.bytes, true));
  Bytes buffer_ = Bytes(kReceiveBytes);
  FileDescriptor sender_;
  FileDescriptor receiver_;
};

void TimeLimits(uint64_t size, int repeat_count) {
  const auto workers = std::make_shared<client::WorkerPool>();
  const auto time_tasks = [&](std::string_view name, uint32_t task_count, uint32_t thread_count,
                              const auto& run_task) {
    const auto run_tasks = [&] {
      client::CallContext call(CallOptions{});
      return workers->ForEachIndex(
          task_count, thread_count, call,
          [&](uint32_t index, client::CallContext& /*call*/) { return run_task(index); });
    };
    TimeCalls(name, repeat_count, run_tasks, [](const Status& /*status*/) {});
  };

  const auto input = GetValue(client::AllocatePrivateMemory(size));
  const auto output = GetValue(client::AllocatePrivateMemory(size));
  for (const MutableByteView bytes : {input.bytes, output.bytes})
    std::ranges::fill(bytes, std::byte{1});
  const auto get_block = [size](const client::MemoryRegion& region, uint32_t index) {
    return region.bytes.subspan(index * kMiB, std::min(kMiB, size - index * kMiB));
  };
  const uint32_t block_count = DivideRoundingUp(size, kMiB);
  const uint32_t thread_count = client::WorkerPool::ChooseThreadCount(size);
  time_tasks("read", block_count, thread_count, [&](uint32_t index) {
    ComputeChecksum(get_block(input, index));
    return Status();
  });
  time_tasks("copy", block_count, thread_count, [&](uint32_t index) {
    CopyWithChecksum(get_block(input, index), get_block(output, index), ChooseStoreMode(size));
    return Status();
  });

  std::vector<TcpConnection> connections(
      std::clamp<uint64_t>(size / (2 * kMiB), 1, kMaxConnectionCount));
  const uint32_t end_count = 2 * connections.size();
  time_tasks("transfer", end_count, end_count, [&](uint32_t index) {
    TcpConnection& connection = connections[index / 2];
    const uint64_t share = size / connections.size();
    return index % 2 == 0 ? connection.ReceiveBytes(share) : connection.SendBytes(share);
  });
}

}  // namespace
}  // namespace rostrum

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end the benchmark.
int main(int argc, char** argv) {
  uint64_t size = 0;
  int repeat_count = 0;
  CLI::App app("Time a checksum, a copy and a TCP transfer");
  app.add_option("SIZE", size, "Bytes")->required();
  app.add_option("REPEAT_COUNT", repeat_count, "Runs of each")->required();
  CLI11_PARSE(app, argc, argv);
  rostrum::TimeLimits(size, repeat_count);
}

#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "client/put/put_future.h"
#include "client/put/put_operation.h"
#include "client/put/put_table.h"

namespace rostrum::client {

// Finishes a client's asynchronous puts on one background thread, which exists only while there
// are any. Thread-safe.
class AsyncPutQueue : public std::enable_shared_from_this<AsyncPutQueue> {
 public:
  // Bounds private memory to kMaxInlineBytes for each, or 16 MiB. Larger objects are in the arena,
  // where the node applies backpressure.
  static constexpr size_t kMaxPutCount = 256;
  // A stream can have this many beyond that, so that a full stream does not block the next stage.
  static constexpr size_t kReservedPutCount = 16;
  // Each name may be a stream of its own. From this count, the put's thread must be below
  // kReservedPutCount too.
  static constexpr size_t kMaxCountWithReserves = 2 * kMaxPutCount;

  using PutFilter = std::function<bool(std::string_view name, std::optional<int64_t> step)>;

  // Sends the put's first attempt on the calling thread unless it is deferred, and returns once
  // the memory of its payload is reusable.
  Result<PutFuture> Submit(std::unique_ptr<PutOperation> operation, CallContext& call);
  // Waits for the puts whose Submit has returned, and that pass `filter` if that is set.
  // Fails with kOutcomeUnknown at the deadline.
  Status WaitForSubmittedPuts(CallContext& call, const PutFilter& filter = {});
  // Runs `remove_versions`, which waits for the submitted puts that pass `filter`, and then removes
  // their versions. Meanwhile those puts fail with kBackpressure instead of waiting for capacity,
  // which may depend on the removal. If that succeeds, only their futures report this failure.
  Status RunRemoval(const PutFilter& filter, const std::function<Status()>& remove_versions);
  // Returns a failure that neither its future nor this method has returned.
  Status TakeFailure() { return put_table_.TakeFailure(this); }
  // Prints those failures, and lets the thread exit. Requires that the connections are closed.
  void Close();

 private:
  struct Put {
    std::unique_ptr<PutOperation> operation;
    CallContext call;
    std::shared_ptr<PutFuture::Impl> future;
    uint64_t number = 0;
    std::thread::id thread = std::this_thread::get_id();  // That submitted it.
  };

  struct RunningPut {
    std::string name;
    std::optional<int64_t> step;
  };

  struct Removal {
    std::set<uint64_t> put_numbers;
    std::vector<PutFuture> refused_puts;
  };

  void CancelCapacityWaits(std::list<Put>& puts);
  Status AcquireSlot(std::string_view stream, CallContext& call);
  void ReleaseSlot(std::string_view stream, std::thread::id thread);  // Requires `mutex_`.
  void ResolveFuture(PutFuture::Impl& future, std::string_view name, Result<VersionInfo> result);
  void EndPut(Put& put, Result<VersionInfo> result);
  void RunThread();
  void WaitForProgress(const std::list<Put>& puts);

  PutTable& put_table_ = PutTable::GetInstance();
  std::mutex mutex_;
  std::condition_variable slot_released_;
  std::condition_variable put_submitted_;
  size_t used_slot_count_ = 0;
  std::map<std::string, size_t, std::less<>> slot_counts_by_stream_;
  std::map<std::thread::id, size_t> slot_counts_by_thread_;
  uint64_t submitted_count_ = 0;
  std::list<Removal> removals_;
  std::map<uint64_t, RunningPut> running_puts_;  // By Put::number.
  std::list<Put> submitted_puts_;                // Those that the thread has not taken yet.
  std::atomic<bool> has_submitted_puts_ = false;
  bool is_thread_running_ = false;
  bool is_closed_ = false;
};

}  // namespace rostrum::client

#include "client/get/batch_get.h"

#include <algorithm>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <numeric>

#include "base/checksum.h"
#include "client/get/object_loader.h"
#include "client/memory/memory_region.h"
#include "client/memory/object_encoding.h"
#include "protocol/batch_session_messages.h"

namespace rostrum::client {
namespace {

// Enough to overlap the work of the shards, the holders, the node and the client.
constexpr uint32_t kMaxConcurrentBatchCount = 4;

// One call of GetMany. It proceeds in rounds: the first learns the size of each object, and returns
// those that fit in a reply. Later rounds request the others in batches that fit.
class BatchGet {
 public:
  BatchGet(Session& session, std::span<const VersionKey> keys, const GetManyOptions& options)
      : session_(session),
        keys_(keys),
        options_{.copy = options.copy, .epoch = options.epoch},
        extends_timeout_(options.extends_timeout),
        results_(keys.size(), Status()),
        costs_(keys.size()),
        object_ids_(keys.size()) {}

  Result<std::vector<Result<Object>>> Run(CallContext& call, const ResultConsumer& consume) {
    timeout_ = call.GetRemainingTime();
    std::vector<size_t> pending_indexes(keys_.size());
    std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
    while (!pending_indexes.empty()) {
      const std::vector<std::span<const size_t>> batches = PlanBatches(pending_indexes);
      ROSTRUM_RETURN_IF_ERROR(RunRound(batches, consume, call));
      std::erase_if(pending_indexes, [this](size_t index) { return !IsPending(index); });
    }
    return std::move(results_);
  }

 private:
  struct Round {
    std::span<const std::span<const size_t>> batches;
    std::mutex mutex;
    std::condition_variable batch_finished;
    size_t started_count = 0;
    size_t running_count = 0;
    std::vector<size_t> finished_indexes;  // Of the results that have not been consumed.
  };

  Status RunRound(std::span<const std::span<const size_t>> batches, const ResultConsumer& consume,
                  CallContext& call) {
    Round round{batches};
    const bool overlaps = consume && batches.size() > 1;
    const uint32_t thread_count =
        std::min<size_t>(batches.size(), kMaxConcurrentBatchCount) + (overlaps ? 1 : 0);
    const auto run_thread = [&](uint32_t /*index*/, CallContext& thread_call) {
      const bool consumes = overlaps && &thread_call == &call;
      return consumes ? ConsumeBatches(round, consume, call) : GetBatches(round, thread_call);
    };
    return session_.workers->ForEachIndex(thread_count, thread_count, call, run_thread);
  }

  Status GetBatches(Round& round, CallContext& call) {
    std::unique_lock lock(round.mutex);
    while (round.started_count < round.batches.size()) {
      const std::span<const size_t> indexes = round.batches[round.started_count++];
      ++round.running_count;
      lock.unlock();
      Status status = call.CheckInterruption();
      if (status.ok() && extends_timeout_) {
        CallContext extended_call = call.WithDeadline(AddTimeout(Clock::now(), timeout_));
        extended_call.ExemptTransfers();
        status = GetBatch(indexes, extended_call);
      } else if (status.ok()) {
        status = GetBatch(indexes, call);
      }
      lock.lock();
      --round.running_count;
      round.batch_finished.notify_one();
      ROSTRUM_RETURN_IF_ERROR(status);
      std::ranges::copy_if(indexes, std::back_inserter(round.finished_indexes),
                           [this](size_t index) { return !IsPending(index); });
    }
    return {};
  }

  Status ConsumeBatches(Round& round, const ResultConsumer& consume, CallContext& call) {
    constexpr Duration kHelperStartTime = std::chrono::milliseconds(2);
    std::unique_lock lock(round.mutex);
    while (true) {
      const auto has_results = [&] { return !round.finished_indexes.empty(); };
      const bool is_idle = round.running_count == 0 && !has_results();
      if (is_idle && round.started_count == round.batches.size()) return {};
      if (!has_results()) {
        round.batch_finished.wait_for(lock, is_idle ? kHelperStartTime : kCheckInterval);
      }
      const std::vector<size_t> indexes = std::exchange(round.finished_indexes, {});
      const bool lacks_helpers = indexes.empty() && round.running_count == 0;
      lock.unlock();
      ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
      if (lacks_helpers) return GetBatches(round, call);
      if (!indexes.empty()) consume(indexes, results_);
      lock.lock();
    }
  }

  bool IsPending(size_t index) const {
    return !results_[index].ok() && results_[index].status().ok();
  }

  std::vector<std::span<const size_t>> PlanBatches(std::span<const size_t> indexes) const {
    // Each batch costs a request to every shard, so a few keys are not worth a concurrent one.
    constexpr size_t kMinKeysPerBatch = 256;
    const size_t batch_count =
        std::max(DivideRoundingUp(indexes.size(), kMaxKeysPerBatch),
                 std::min<size_t>(indexes.size() / kMinKeysPerBatch, kMaxConcurrentBatchCount));
    const size_t max_key_count = DivideRoundingUp(indexes.size(), batch_count);
    std::vector<std::span<const size_t>> batches;
    while (!indexes.empty()) {
      size_t count = 1;
      for (uint64_t cost = costs_[indexes[0]]; count < std::min(indexes.size(), max_key_count);
           ++count) {
        cost += costs_[indexes[count]];
        if (cost > session::kMaxBatchCost) break;
      }
      batches.push_back(indexes.first(count));
      indexes = indexes.subspan(count);
    }
    return batches;
  }

  // These fail only with kCancelled. Any other error is the result of a key.
  Status GetBatch(std::span<const size_t> indexes, CallContext& call) {
    // As for a get, small objects can be read with a timeout of 0.
    if (Clock::now() >= AddTimeout(call.deadline(), kReplyMargin / 2)) {
      for (const size_t index : indexes) {
        results_[index] = MakeError(ErrorCode::kUnavailable,
                                    "{:?} had not been read at the timeout", keys_[index].name);
      }
      return {};
    }
    if (indexes.size() == 1) return GetSingleObject(indexes.front(), call);

    session::GetManyRequest request;
    request.keys.reserve(indexes.size());
    for (const size_t index : indexes) request.keys.push_back(keys_[index]);
    if (options_.epoch) request.start_epoch = Epoch{*options_.epoch};
    auto reply = session_.connections->Call(std::move(request), call);
    if (reply.code() == ErrorCode::kCancelled) return reply.status();
    if (reply.ok() && reply->message.entries.size() != indexes.size()) {
      reply = Status(ErrorCode::kUnavailable, "the reply to GetMany is malformed");
    }
    if (!reply.ok()) {
      for (const size_t index : indexes) SetError(index, reply.status());
      return {};
    }
    const auto load_entry = [&](uint32_t position, CallContext& load_call) {
      return LoadEntry(indexes[position], *reply, position, load_call);
    };
    ROSTRUM_RETURN_IF_ERROR(session_.workers->ForEachIndex(
        indexes.size(), ChooseThreadCount(reply->message), call, load_entry));
    // Threads that took turns for each object would spend more time on the tables' mutexes.
    const std::lock_guard lock(record_mutex_);
    for (const size_t index : indexes) {
      if (results_[index].ok()) RecordRead(session_, results_[index]->info, object_ids_[index]);
    }
    return {};
  }

  // A download waits for its round trip, whatever its size.
  static uint32_t ChooseThreadCount(const session::GetManyReply& reply) {
    uint32_t download_count = 0;
    uint64_t shared_bytes = 0;
    for (const session::GetManyReply::Entry& entry : reply.entries) {
      if (!entry.object) continue;
      const session::DataLocation& location = entry.object->location;
      if (std::holds_alternative<session::RemoteLocation>(location)) ++download_count;
      if (std::holds_alternative<session::SharedLocation>(location)) shared_bytes += entry.cost;
    }
    return std::max(std::min(download_count, kMaxConcurrentBatchCount),
                    WorkerPool::ChooseThreadCount(shared_bytes));
  }

  Status LoadEntry(size_t index, Received<session::GetManyReply>& reply, size_t position,
                   CallContext& call) {
    session::GetManyReply::Entry& entry = reply.message.entries[position];
    if (!entry.status.ok()) {
      SetError(index, entry.status);
      return {};
    }
    if (!entry.object) {
      costs_[index] = std::max<uint64_t>(entry.cost, 1);
      return {};
    }
    object_ids_[index] = entry.object->object.id;
    Result<Object> object = entry.arena_offset ? CopyFromArena(entry, *reply.connection)
                                               : LoadFromLocation(entry, reply, call);
    if (object.code() == ErrorCode::kCancelled) return object.status();
    if (object.code() == ErrorCode::kUnavailable) {
      costs_[index] = session::kMaxBatchCost + 1;  // A get of its own tries the other copies.
      return {};
    }
    results_[index] = std::move(object);
    return {};
  }

  Result<Object> LoadFromLocation(session::GetManyReply::Entry& entry,
                                  Received<session::GetManyReply>& reply, CallContext& call) {
    ReceivedObject received{std::move(entry.object).value(), reply.connection};
    if (const auto* shared = std::get_if<session::SharedLocation>(&received.message.location)) {
      received.pins[shared->pin] = std::move(reply.pins.at(shared->pin));
    }
    if (extends_timeout_) call.ExemptTransfers();
    return LoadObject(session_, received, options_, /*attempt_number=*/1, call);
  }

  // As for a get, an inline object is a copy also without `options_.copy`.
  Result<Object> CopyFromArena(session::GetManyReply::Entry& entry, Connection& connection) const {
    session::ObjectReply& reply = entry.object.value();
    ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(reply.object));
    if (connection.arena() == nullptr) {
      return Status(ErrorCode::kUnavailable, "the node sent an arena location over TCP");
    }
    Result<MemoryRegion> memory = AllocatePrivateMemory(reply.object.size);
    ROSTRUM_RETURN_IF_ERROR(memory);
    const MutableByteView bytes = memory->bytes;
    if (!connection.arena()->ReadBytes(entry.arena_offset.value(), bytes).ok() ||
        ComputeChecksum(bytes) != reply.info.checksum) {
      return Status(ErrorCode::kUnavailable, "the node's copy fails its checksum");
    }
    Object object{.info = std::move(reply.info),
                  .kind = reply.kind,
                  .owner = std::move(memory->owner),
                  .writable = options_.copy};
    // A get of its own describes a malformed header.
    if (DecodeStoredBytes(bytes, object).ok()) return object;
    return Status(ErrorCode::kUnavailable, "the header is malformed");
  }

  Status GetSingleObject(size_t index, CallContext& call) {
    GetOptions options = options_;
    options.selector = keys_[index].selector;
    Result<Object>& result = results_[index];
    result = GetObject(session_, keys_[index].name, options, call);
    return result.code() == ErrorCode::kCancelled ? result.status() : Status();
  }

  void SetError(size_t index, const Status& error) {
    const VersionKey& key = keys_[index];
    const ErrorCode code = error.code();
    if (code == ErrorCode::kLost) session_.read_versions.ForgetSelection(key.name, key.selector);
    if (code == ErrorCode::kNotFound || code == ErrorCode::kRetired) {
      results_[index] = error;
      return;
    }
    // The error of a shard or a connection does not name the key.
    const bool is_final = code == ErrorCode::kLost || code == ErrorCode::kInvalidArgument;
    results_[index] = MakeError(is_final ? code : ErrorCode::kUnavailable, "cannot get {:?}: {}",
                                key.name, error.message());
  }

  Session& session_;
  const std::span<const VersionKey> keys_;
  const GetOptions options_;
  const bool extends_timeout_;
  Duration timeout_{};
  // Each element belongs to the thread that handles its key. Neither a value nor an error: pending.
  std::vector<Result<Object>> results_;
  std::vector<uint64_t> costs_;  // 0 until the node has reported it.
  std::vector<ObjectId> object_ids_;
  std::mutex record_mutex_;
};

}  // namespace

Result<std::vector<Result<Object>>> GetObjects(Session& session, std::span<const VersionKey> keys,
                                               const GetManyOptions& options, CallContext& call,
                                               const ResultConsumer& consume) {
  return BatchGet(session, keys, options).Run(call, consume);
}

}  // namespace rostrum::client

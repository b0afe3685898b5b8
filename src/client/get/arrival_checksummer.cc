#include "client/get/arrival_checksummer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/tuning.h"

namespace rostrum::client {
namespace {

constexpr size_t kMaxNameCount = 16;
constexpr size_t kMaxArrivalCount = 64;
constexpr Duration kRequestTimeout = std::chrono::seconds(10);

}  // namespace

Status ArrivalChecksummer::RunUntil(const std::function<bool()>& is_done, CallContext& call) {
  static const bool kIsEnabled = GetTuningValue("ROSTRUM_EARLY_VERIFICATION", 1) != 0;
  if (!kIsEnabled || names_.empty()) return {};
  // The oldest objects were aborted or went to other members, or the subscriber is far behind.
  if (arrivals_.size() == kMaxArrivalCount) arrivals_.resize(kMaxArrivalCount / 2);
  Status status;
  while (status.ok() && !is_done() && !call.HasExpired() && arrivals_.size() < kMaxArrivalCount) {
    status = ProcessNextBatch(is_done, call);
  }
  return status.code() == ErrorCode::kCancelled ? status : Status();
}

Status ArrivalChecksummer::ProcessNextBatch(const std::function<bool()>& is_done,
                                            CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
  if (!next_batch_) {
    session::AwaitArrivalRequest request{{names_.begin(), names_.end()}, {}, kRequestTimeout};
    for (const Arrival& arrival : arrivals_) {
      request.checksummed_chunk_counts[arrival.object] = arrival.checksums.size();
    }
    auto pending = PendingReply<std::optional<ObjectId>>::Start(connection_, request);
    ROSTRUM_RETURN_IF_ERROR(pending);
    next_batch_ = std::move(*pending);
  }
  PendingReply<std::optional<ObjectId>>& pending = *next_batch_;
  connection_->ProcessReplies([&] { return is_done() || pending.HasReply(); },
                              std::min(kCheckInterval, call.GetRemainingTime()));
  if (is_done() || !pending.HasReply()) return connection_->GetFailure();
  const auto reply = pending.TakeReply();
  next_batch_.reset();
  ROSTRUM_RETURN_IF_ERROR(reply);
  const std::optional<ObjectId>& object = reply->message;
  return object ? ChecksumReadyChunks(*object, call) : Status();
}

Status ArrivalChecksummer::ChecksumReadyChunks(ObjectId object, CallContext& call) {
  const auto reply = CallNode(connection_, session::OpenArrivalRequest{object}, call);
  ROSTRUM_RETURN_IF_ERROR(reply);
  const ObjectDescriptor& descriptor = reply->message.object;
  const auto* location = std::get_if<session::SharedLocation>(&reply->message.location);
  const uint32_t ready_count = reply->message.ready_chunk_count;
  ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(descriptor));
  if (location == nullptr || ready_count > descriptor.GetChunkCount()) {
    return {ErrorCode::kUnavailable, "the reply to OpenArrival is malformed"};
  }
  const Result<ObjectMemory> memory =
      GetSharedMemory(*reply, ArenaAccess::kReadOnly, PageRetention::kUntilIdle);
  ROSTRUM_RETURN_IF_ERROR(memory);

  Arrival arrival{object, location->allocation, RemoveArrival(object, location->allocation)};
  const uint32_t first_index = std::min<size_t>(arrival.checksums.size(), ready_count);
  arrival.checksums.resize(ready_count);
  const auto checksum_chunk = [&](uint32_t position, CallContext& /*call*/) {
    const uint32_t index = first_index + position;
    arrival.checksums[index] = ComputeChecksum(memory->FindContiguousRange(
        descriptor.GetChunkOffset(index), descriptor.GetChunkLength(index)));
    return Status();
  };
  // One thread keeps up with most links. More join in when it falls behind.
  const uint32_t chunk_count = ready_count - first_index;
  const uint64_t backlog_bytes = uint64_t{chunk_count} * descriptor.chunk_size;
  ROSTRUM_RETURN_IF_ERROR(workers_.ForEachIndex(
      chunk_count, WorkerPool::ChooseThreadCount(backlog_bytes / 4), call, checksum_chunk));
  arrivals_.push_front(std::move(arrival));
  return {};
}

std::vector<uint64_t> ArrivalChecksummer::TakeChecksums(const session::ObjectReply& delivery) {
  const auto* location = std::get_if<session::SharedLocation>(&delivery.location);
  if (location == nullptr || delivery.object.size < session::kMinArrivalBytes) return {};
  std::erase(names_, delivery.object.name);
  names_.push_front(delivery.object.name);
  if (names_.size() > kMaxNameCount) names_.pop_back();
  return RemoveArrival(delivery.object.id, location->allocation);
}

std::vector<uint64_t> ArrivalChecksummer::RemoveArrival(ObjectId object, uint64_t allocation) {
  const auto arrival = std::ranges::find(arrivals_, object, &Arrival::object);
  if (arrival == arrivals_.end()) return {};
  std::vector<uint64_t> checksums;
  if (arrival->allocation == allocation) checksums = std::move(arrival->checksums);
  arrivals_.erase(arrival);
  return checksums;
}

}  // namespace rostrum::client

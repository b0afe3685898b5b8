#include "node/session/arrival_handlers.h"

#include <algorithm>

#include "base/future.h"

namespace rostrum {
namespace {

// Each batch costs two round trips, and the last one should take less time than the commit.
constexpr uint64_t kBatchBytes = 8 * kMiB;

// Returns the last chunk that is not ready in the batch that starts at `first_index`.
std::optional<uint32_t> FindMissingChunk(const Copy& copy, uint32_t first_index) {
  const ObjectDescriptor& object = copy.GetDescriptor();
  uint32_t index =
      std::min<uint64_t>(first_index + kBatchBytes / object.chunk_size, object.GetChunkCount());
  while (index-- > first_index) {
    if (!copy.IsChunkReady(index)) return index;
  }
  return std::nullopt;
}

Task<> ForwardNotification(Notifier& notifier, Future<bool> future) {
  co_await notifier.Wait();
  future.SetValue(true);
}

}  // namespace

ArrivalHandlers::ArrivalHandlers(SessionContext& context, ReplicaHolder& holder)
    : context_(context), holder_(holder), handlers_(context.dispatcher) {
  handlers_.Register(this, &ArrivalHandlers::AwaitArrival);
  handlers_.Register(this, &ArrivalHandlers::OpenArrival);
}

Task<Result<std::optional<ObjectId>>> ArrivalHandlers::AwaitArrival(
    session::AwaitArrivalRequest request) {
  EventLoop& loop = context_.loop;
  const TimePoint deadline = loop.MakeDeadline(request.timeout);
  do {
    const Future<bool> change(loop);
    for (const std::shared_ptr<Copy>& copy : holder_.ListArrivingCopies()) {
      const ObjectDescriptor& object = copy->GetDescriptor();
      if (std::ranges::count(request.names, object.name) == 0 || !copy->PinMemory()) continue;
      const uint32_t first_index = request.checksummed_chunk_counts[object.id];
      if (first_index >= object.GetChunkCount()) continue;
      const std::optional<uint32_t> missing_index = FindMissingChunk(*copy, first_index);
      if (!missing_index) co_return std::optional(object.id);
      copy->ReadChunk(*missing_index, [&loop, change](const Result<ChunkBuffer>& chunk) {
        if (chunk.ok()) loop.Post([change] { change.SetValue(true); });
      });
    }
    TaskGroup forwarding;
    forwarding.Spawn(ForwardNotification(holder_.GetArrivalNotifier(), change));
    co_await change.Wait(deadline);
  } while (!loop.HasPassed(deadline));
  co_return std::optional<ObjectId>();
}

Result<session::OpenArrivalReply> ArrivalHandlers::OpenArrival(
    const session::OpenArrivalRequest& request) {
  const std::shared_ptr<Copy> copy = context_.store.FindCopy(request.object);
  std::shared_ptr<ArenaBuffer> memory = copy && context_.is_local ? copy->PinMemory() : nullptr;
  if (!memory) return Status(ErrorCode::kNotFound, "the object is not in the shared arena");
  session::OpenArrivalReply reply{copy->GetDescriptor(), context_.pins.AddPin(std::move(memory))};
  uint32_t& count = reply.ready_chunk_count;
  while (count < reply.object.GetChunkCount() && copy->IsChunkReady(count)) ++count;
  return reply;
}

}  // namespace rostrum

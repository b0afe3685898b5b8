#include "client/get/segment_download.h"

#include <algorithm>
#include <mutex>
#include <random>

namespace rostrum::client {
namespace {

// Some connections wait for relays that are still fetching, or that serve many readers.
constexpr uint32_t kConnectionCount = 8;
// From this attempt on, the client may be unable to reach the holders, or a relay may have cached
// wrong bytes. So the attempts alternate between relays and holders.
constexpr uint32_t kFirstAlternatingAttempt = 3;
// After this many consecutive rounds without a chunk, the rest comes from the holders.
constexpr uint32_t kMaxFailedRoundCount = 2;

// Recognizes a slow relay by the durations of the other segments. Thread-safe.
class SegmentTimer {
 public:
  explicit SegmentTimer(Duration min_timeout) : min_timeout_(min_timeout) {}

  void RecordDuration(Duration duration) {
    const std::lock_guard lock(mutex_);
    durations_.insert(std::ranges::upper_bound(durations_, duration), duration);
  }

  // The limit grows with `round_number`, because the client's own link may have slowed.
  bool IsOverdue(Duration elapsed, uint32_t round_number) const {
    constexpr int kOverdueFactor = 8;
    const std::lock_guard lock(mutex_);
    if (durations_.empty()) return false;
    const Duration median = durations_[durations_.size() / 2];
    return elapsed > round_number * std::max(min_timeout_, kOverdueFactor * median);
  }

 private:
  const Duration min_timeout_;
  mutable std::mutex mutex_;
  std::vector<Duration> durations_;  // Sorted.
};

}  // namespace

Result<std::vector<ChunkRange>> DownloadSegments(Session& session, const ReceivedObject& reply,
                                                 uint32_t attempt_number,
                                                 const ObjectMemory& destination,
                                                 std::span<uint64_t> checksums, CallContext& call) {
  const ObjectDescriptor& object = reply.message.object;
  std::vector<ChunkRange> direct_ranges =
      BulkClient::PlanDownload({0, object.GetChunkCount()}, object.chunk_size);
  session::LocateSegmentsRequest request{object};
  for (const NodeContact& node : std::get<session::RemoteLocation>(reply.message.location).nodes)
    request.holders.push_back(node.GetId());
  if (std::ranges::count(request.holders, reply.connection->node().GetId()) > 0)
    return direct_ranges;
  if (attempt_number >= kFirstAlternatingAttempt) {
    if (attempt_number % 2 != kFirstAlternatingAttempt % 2) return direct_ranges;
    request.retry_count = attempt_number / 2;
  }

  std::vector<ChunkRange> ranges;  // By segment index.
  for (uint32_t index = 0; index < CountSegments(object); ++index) {
    const auto [descriptor, first_index] = GetSegment(object, index);
    ranges.push_back({first_index, first_index + descriptor.GetChunkCount()});
    request.segment_indexes.push_back(index);
  }
  const std::vector<ChunkRange> initial_ranges = ranges;
  // Readers that use the same order would all load one relay at a time.
  std::ranges::shuffle(request.segment_indexes,
                       std::minstd_rand(MixBits(Clock::now().time_since_epoch().count())));

  SegmentTimer timer(2 * session.connections->GetSpaceAccess().suspicion_timeout);
  uint32_t round_number = 1;
  const auto download_segment = [&](uint32_t index, const NodeContact& relay,
                                    const CallContext& connection_call) {
    const TimePoint start_time = Clock::now();
    bool is_cancelled = false;
    CallContext segment_call = connection_call.WithInterruption([&](bool is_interrupted) {
      is_cancelled |= is_interrupted;
      return is_cancelled || timer.IsOverdue(Clock::now() - start_time, round_number);
    });
    const ObjectSegment segment = GetSegment(object, index);
    const Status status = session.bulk_client.DownloadRange(
        {object, relay, *reply.connection, 1 + round_number, &segment}, ranges[index], destination,
        checksums, segment_call, call);
    if (status.ok()) timer.RecordDuration(Clock::now() - start_time);
    return is_cancelled ? status : Status();
  };

  for (uint32_t failed_round_count = 0;
       !request.segment_indexes.empty() && failed_round_count < kMaxFailedRoundCount &&
       Clock::now() < call.GetTransferDeadline();
       ++round_number, ++request.retry_count) {
    CallContext locate_call = call.WithDeadline(call.GetTransferDeadline());
    const auto relays = CallNode(reply.connection, request, locate_call);
    if (relays.code() == ErrorCode::kCancelled) return relays.status();
    if (!relays.ok() || relays->message.size() != request.segment_indexes.size()) break;
    const std::vector<ChunkRange> previous_ranges = ranges;
    ROSTRUM_RETURN_IF_ERROR(session.workers->ForEachIndex(
        relays->message.size(), kConnectionCount, call,
        [&](uint32_t index, CallContext& connection_call) {
          const std::optional<NodeContact>& relay = relays->message[index];
          if (!relay || Clock::now() >= call.GetTransferDeadline()) return Status();
          return download_segment(request.segment_indexes[index], *relay, connection_call);
        }));
    failed_round_count = ranges == previous_ranges ? failed_round_count + 1 : 0;
    std::erase_if(request.segment_indexes, [&](uint32_t index) { return ranges[index].IsEmpty(); });
  }
  if (ranges == initial_ranges) return direct_ranges;
  std::erase_if(ranges, std::mem_fn(&ChunkRange::IsEmpty));
  return ranges;
}

}  // namespace rostrum::client

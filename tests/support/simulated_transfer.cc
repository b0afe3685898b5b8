#include "support/simulated_transfer.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "base/checksum.h"
#include "base/future.h"
#include "base/scope_exit.h"

namespace rostrum {
namespace {

constexpr int kChecksPerSilenceTimeout = 4;
// Transfers that share a link alternate in parts of a chunk.
constexpr uint64_t kSegmentsPerChunk = 4;
constexpr Duration kSimulatedKeepaliveDelay = std::chrono::milliseconds(10);
constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);

// A chunk in transit refers to no memory of the source, which may crash meanwhile.
Result<VerifiedChunk> CopyChunk(const Result<ChunkBuffer>& chunk) {
  ROSTRUM_RETURN_IF_ERROR(chunk);
  return VerifiedChunk{CopyBytes(chunk->data), chunk->checksum};
}

}  // namespace

class SimulatedTransfer::Connection : public ChunkConnection {
 public:
  Connection(SimulatedTransfer& reader, ReadTarget target)
      : reader_(reader),
        plane_(reader.plane_),
        loop_(reader.rpc_.loop()),
        target_(std::move(target)),
        hops_{target_.route.source} {
    if (target_.route.relay) hops_.push_back(*target_.route.relay);
    hops_.push_back(reader.rpc_.local_node());
  }

  void ReadBatch(ChunkBatch batch, Callback on_done) override {
    progress_.min_round_trip_time = {};
    for (size_t i = 1; i < hops_.size(); ++i) {
      progress_.min_round_trip_time += plane_.network.GetLinkDelay(hops_[i - 1], hops_[i]) +
                                       plane_.network.GetLinkDelay(hops_[i], hops_[i - 1]);
    }
    requests_.push_back(
        {std::move(batch), std::move(on_done), loop_.MakeDeadline(progress_.min_round_trip_time)});
    if (requests_.size() == 1) task_.Spawn(ReadBatches());
  }
  void LimitWindow(uint64_t byte_count) override { window_bytes_ = byte_count; }
  ConnectionProgress GetProgress() const override { return progress_; }

 private:
  struct Request {
    ChunkBatch batch;
    Callback on_done;
    TimePoint first_byte_time;
  };

  Task<> ReadBatches();
  Task<Result<BatchOutcome>> ReadChunks(const Request& request);
  Task<Result<VerifiedChunk>> ReadAtSource(uint32_t source_index);
  Task<Status> WaitForUplink(uint32_t source_index, bool holds_share);
  Task<Status> Transmit(uint64_t size);
  template <typename T>
  Task<> WaitWithKeepalive(const Future<T>& future);
  // Waits for up to the silence timeout. The result is valid until the next suspension.
  Task<Result<SimulatedTransfer*>> WaitForSource();
  bool IsRouteOpen() const;
  bool DrawPacketLoss();

  SimulatedTransfer& reader_;
  SimulatedBulkPlane& plane_;
  EventLoop& loop_;
  const ReadTarget target_;
  std::vector<NodeId> hops_;  // From the source to the reader.
  std::deque<Request> requests_;
  ObjectDescriptor source_object_;
  ConnectionProgress progress_;
  uint64_t window_bytes_ = ReceiveWindow::kUnlimitedBytes;
  std::unique_ptr<LinkScheduler::Grant> uplink_grant_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  TaskGroup task_;
};

Task<> SimulatedTransfer::Connection::ReadBatches() {
  while (!requests_.empty()) {
    Result<BatchOutcome> outcome = co_await ReadChunks(requests_.front());
    const bool has_failed = !outcome.ok();
    // The callback may request the next batch, which keeps the uplink, as it does over TCP.
    loop_.Post([this, is_alive = std::weak_ptr(is_alive_), on_done = requests_.front().on_done,
                outcome = std::move(outcome)]() mutable {
      if (!is_alive.expired()) on_done(std::move(outcome));
      if (!is_alive.expired() && requests_.empty()) uplink_grant_.reset();
    });
    if (has_failed) co_return;
    requests_.pop_front();
  }
}

Task<Result<BatchOutcome>> SimulatedTransfer::Connection::ReadChunks(const Request& request) {
  if (!loop_.HasPassed(request.first_byte_time))
    co_await Sleep(loop_, loop_.GetTimeUntil(request.first_byte_time));
  BatchOutcome outcome;
  for (const uint32_t index : request.batch.indexes) {
    const uint32_t source_index = target_.source_offset.first_chunk_index + index;
    Result<VerifiedChunk> chunk = co_await ReadAtSource(source_index);
    ROSTRUM_CO_RETURN_IF_ERROR(chunk);
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await WaitForUplink(source_index, !request.batch.is_limited_by_reader));
    progress_.is_source_waiting = false;
    // As over TCP, a chunk that is not a duplicate excludes other writers while it arrives.
    std::optional<ChunkWriter::Lock> lock;
    if (!request.batch.is_duplicate) {
      lock.emplace(reader_.resources().writer, *target_.copy, index);
      co_await lock->Acquire(loop_);
    }
    ROSTRUM_CO_RETURN_IF_ERROR(co_await Transmit(chunk->data.size()));
    lock.reset();
    if (plane_.network.DrawBernoulli(plane_.corruption_probability)) chunk->data[0] ^= std::byte{1};
    if (ComputeChecksum(chunk->data) != chunk->checksum) {
      outcome.damaged_indexes.push_back(index);
    } else if (request.batch.is_duplicate) {
      outcome.duplicate = std::move(*chunk);
    } else {
      auto store =
          reader_.resources().writer.StoreChunk(loop_, *target_.copy, index, std::move(*chunk));
      ROSTRUM_CO_RETURN_IF_ERROR(co_await store);
    }
  }
  co_return outcome;
}

Task<Result<VerifiedChunk>> SimulatedTransfer::Connection::ReadAtSource(uint32_t source_index) {
  const Future<Result<VerifiedChunk>> sent(loop_);
  for (std::weak_ptr<Copy> awaited_copy; !sent.IsReady();) {
    const Result<SimulatedTransfer*> source = co_await WaitForSource();
    ROSTRUM_CO_RETURN_IF_ERROR(source);
    progress_.has_answered = true;
    if (awaited_copy.expired()) {
      const std::shared_ptr<Copy> copy =
          (*source)->resources().copies.FindCopy(target_.source_offset.object);
      if (!copy || (target_.requires_complete_copy && !copy->GetChecksum()))
        co_return Status(ErrorCode::kNotFound, "the node has no copy of the object");
      copy->ReadChunk(source_index, [sent](const auto& chunk) { sent.SetValue(CopyChunk(chunk)); });
      awaited_copy = copy;
      source_object_ = copy->GetDescriptor();
    }
    if (!sent.IsReady()) uplink_grant_.reset();
    co_await WaitWithKeepalive(sent);
  }
  co_return std::move(sent.GetValue());
}

Task<Status> SimulatedTransfer::Connection::WaitForUplink(uint32_t source_index, bool holds_share) {
  const Future<bool> is_active(loop_);
  for (bool has_requested = false; !has_requested || !uplink_grant_->IsActive();) {
    const Result<SimulatedTransfer*> source = co_await WaitForSource();
    ROSTRUM_CO_RETURN_IF_ERROR(source);
    LinkScheduler& uplink = *(*source)->resources().uplink;
    if (std::exchange(has_requested, true)) {
      uplink.CheckForStall();
    } else {
      uplink_grant_ =
          uplink.RequestGrant(MakeUplinkRequest(source_object_, source_index, target_.traffic_class,
                                                target_.requires_complete_copy, holds_share),
                              [is_active] { is_active.SetValue(true); });
    }
    if (!uplink_grant_->IsActive()) co_await WaitWithKeepalive(is_active);
  }
  co_return Status();
}

Task<Status> SimulatedTransfer::Connection::Transmit(uint64_t size) {
  const uint64_t max_segment_size = DivideRoundingUp(size, kSegmentsPerChunk);
  for (uint64_t remaining_size = size; remaining_size > 0;) {
    for (Duration timeout = kRetransmissionTimeout; DrawPacketLoss(); timeout *= 2) {
      ++progress_.loss_count;
      co_await Sleep(loop_, timeout);
      if (!plane_.queue_bytes) break;
    }
    const Result<SimulatedTransfer*> source = co_await WaitForSource();
    ROSTRUM_CO_RETURN_IF_ERROR(source);
    const uint64_t segment_size = std::min(remaining_size, max_segment_size);
    remaining_size -= segment_size;
    // A window passes once per round trip.
    const Duration round_trip_time = progress_.min_round_trip_time + plane_.acknowledgement_delay;
    TimePoint arrival_time = loop_.MakeDeadline(round_trip_time * segment_size / window_bytes_);
    const auto window = reader_.busy_windows_->insert(reader_.busy_windows_->end(), window_bytes_);
    const ScopeExit remove_window(
        [windows = reader_.busy_windows_, window] { windows->erase(window); });
    for (size_t i = 1; i < hops_.size(); ++i) {
      plane_.transfers.at(hops_[i - 1])->resources().sent_bytes += segment_size;
      plane_.transfers.at(hops_[i])->resources().received_bytes += segment_size;
      arrival_time = std::max(arrival_time, plane_.network.ReserveTransmission(
                                                hops_[i - 1], hops_[i], segment_size,
                                                target_.route.adapter_index.value_or(0)));
    }
    std::unique_ptr<LinkScheduler::Grant> relay_grant;
    if (target_.route.relay) {
      TransferResources& relay = plane_.transfers.at(*target_.route.relay)->resources();
      relay.relayed_bytes += segment_size;
      relay_grant = relay.uplink->RequestGrant({});
    }
    co_await Sleep(loop_, loop_.GetTimeUntil(arrival_time));
    if (relay_grant) relay_grant->RecordProgress(segment_size);
    progress_.received_bytes += segment_size;
  }
  uplink_grant_->RecordProgress(size);
  co_return Status();
}

// A single connection is paced by its source's link. Several grow their windows until the reader's
// queue overflows, and a segment then sometimes waits for a retransmission timeout.
bool SimulatedTransfer::Connection::DrawPacketLoss() {
  constexpr double kOverflowLossProbability = 0.04;
  const std::list<uint64_t>& other_windows = *reader_.busy_windows_;
  const bool overflows =
      plane_.queue_bytes && !other_windows.empty() &&
      std::reduce(other_windows.begin(), other_windows.end(), window_bytes_) > plane_.queue_bytes;
  return plane_.network.DrawBernoulli(plane_.loss_probability +
                                      (overflows ? kOverflowLossProbability : 0));
}

// Returns once `future` is ready, or it is time to check the source again.
template <typename T>
Task<> SimulatedTransfer::Connection::WaitWithKeepalive(const Future<T>& future) {
  const bool is_ready = co_await future.Wait(loop_.MakeDeadline(
      progress_.is_source_waiting ? plane_.silence_timeout / kChecksPerSilenceTimeout
                                  : kSimulatedKeepaliveDelay));
  if (is_ready) co_return;
  progress_.is_source_waiting = true;
  ++progress_.source_wait_count;
}

Task<Result<SimulatedTransfer*>> SimulatedTransfer::Connection::WaitForSource() {
  const SimulatedNetwork& network = plane_.network;
  for (int i = 0; i < kChecksPerSilenceTimeout; ++i) {
    if (IsRouteOpen()) {
      if (std::ranges::any_of(hops_,
                              [&](NodeId node) { return network.IsRefusingConnections(node); }))
        break;
      const bool is_running = std::ranges::all_of(hops_, [&](NodeId node) {
        return network.IsRunning(node) && plane_.transfers.contains(node);
      });
      if (is_running) co_return plane_.transfers.at(hops_.front());
    }
    co_await Sleep(loop_, plane_.silence_timeout / kChecksPerSilenceTimeout);
  }
  co_return Status(ErrorCode::kUnavailable, "the source does not answer");
}

bool SimulatedTransfer::Connection::IsRouteOpen() const {
  const SimulatedNetwork& network = plane_.network;
  if (const std::optional<uint8_t> index = target_.route.adapter_index) {
    for (const NodeId node : hops_) {
      if (plane_.failed_adapters.contains({node, *index})) return false;
    }
  }
  return std::ranges::adjacent_find(hops_, [&](NodeId sender, NodeId receiver) {
           return network.IsPaused(sender) || network.IsLinkBlocked(sender, receiver) ||
                  network.IsLinkBlocked(receiver, sender) ||
                  plane_.failed_paths.contains({sender, receiver});
         }) == hops_.end();
}

TransferTunables DrawTransferTunables(EventLoop& loop) {
  const auto draw_count = [&](uint32_t min, uint32_t max) {
    return static_cast<uint32_t>(min + loop.GenerateRandom() % (max - min + 1));
  };
  const auto draw_time = [&](uint32_t min_milliseconds, uint32_t max_milliseconds) {
    return std::chrono::milliseconds(draw_count(min_milliseconds, max_milliseconds));
  };
  return {.max_connection_count = draw_count(1, 8),
          .connection_bytes_per_second = 1e6 * draw_count(1, 64),
          .max_batch_bytes = draw_count(0, 8) * kMiB,
          .batch_time = draw_time(10, 200),
          .background_batch_time = draw_time(2, 40),
          .check_interval = draw_time(10, 50),
          .observation_time = draw_time(50, 200),
          .queue_time = draw_time(0, 40),
          .window_lifetime = draw_time(100, 60'000),
          .max_detour_count = draw_count(1, 6),
          .min_detour_speedup = 0.1 * draw_count(11, 30),
          .trial_byte_share = 0.01 * draw_count(1, 10),
          .route_lifetime = draw_time(1'000, 60'000),
          .min_background_share = 0.01 * draw_count(5, 50),
          .max_read_count = draw_count(1, 96),
          .max_read_count_per_peer = draw_count(1, 32)};
}

SimulatedTransfer::SimulatedTransfer(SimulatedBulkPlane& plane, Rpc& rpc, Store& store)
    : ChunkFetcher(rpc, store, plane.silence_timeout, plane.tunables), plane_(plane), rpc_(rpc) {
  plane_.transfers[rpc_.local_node()] = this;
}

SimulatedTransfer::~SimulatedTransfer() {
  std::erase_if(plane_.transfers, [this](const auto& entry) { return entry.second == this; });
}

std::unique_ptr<ChunkConnection> SimulatedTransfer::OpenConnection(ReadTarget target) {
  return std::make_unique<Connection>(*this, std::move(target));
}

}  // namespace rostrum

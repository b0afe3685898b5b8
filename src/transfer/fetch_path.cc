#include "transfer/fetch_path.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/errors.h"
#include "net/bulk_frame.h"
#include "protocol/replica_messages.h"

namespace rostrum {
namespace {

// A further connection costs two thread wakeups, which fewer bytes than this do not amortize.
constexpr uint64_t kMinBytesPerConnection = 2 * kMiB;
constexpr double kMinBatchSeconds = 0.002;
constexpr uint64_t kFirstBatchBytes = 512 * kKiB;
// A duplicate is requested if it is expected in this share of the time.
constexpr double kMaxDuplicateTimeShare = 0.5;

}  // namespace

FetchPath::FetchPath(const FetchServices& services, ReadTarget target, ChunkQueue& queue,
                     Listener& listener)
    : services_(services),
      target_(std::move(target)),
      queue_(queue),
      listener_(listener),
      history_(services.routes.GetHistory(target_.route.source)),
      adapter_count_(route().adapter_index ? services.transport.CountSharedAdapters(route().source)
                                           : 1),
      start_time_(services.loop.GetTime()),
      update_time_(start_time_),
      total_rate_(services.tunables.observation_time),
      connection_rate_(services.tunables.observation_time) {}

FetchPath::~FetchPath() {
  UpdateProgress();
  CloseConnections();
  if (const std::optional<uint8_t> adapter_index = route().adapter_index) {
    if (!HasAnswered()) {
      if (busy_time_ >= services_.tunables.observation_time / 2 || !error_.ok())
        services_.routes.RecordSilentAdapter(route().source, *adapter_index, start_time_);
      return;  // Its rate says nothing about the other adapters.
    }
    history_.silent_adapters.erase(*adapter_index);
  }
  if (IsForeground() && !route().relay && busy_time_ > Duration::zero() && !IsLimitedBySource()) {
    services_.routes.GetHistory(route().source).connection_bytes_per_second =
        connection_rate_.GetRate();
  }
}

bool FetchPath::RequestBatch(double max_seconds) {
  if (queue_.GetUnrequestedCount() == 0) return false;
  Connection* connection = FindUnsaturatedConnection();
  if (connection == nullptr) return false;
  size_t chunk_count = ChooseBatchSize();
  const uint64_t backlog_bytes = connection->GetBacklogBytes();
  while (chunk_count > 0 &&
         EstimateSeconds(backlog_bytes + chunk_count * GetChunkSize()) > max_seconds)
    chunk_count /= 2;
  // Every fetch measures its path again, which may have recovered.
  if (chunk_count == 0 && (busy_time_ > Duration::zero() || IsBusy())) return false;
  chunk_count = std::max<size_t>(chunk_count, 1);
  if (!AcquireGrant(*connection, chunk_count * GetChunkSize())) return false;
  std::vector<uint32_t> indexes = queue_.TakeChunks(chunk_count);
  if (indexes.empty()) return false;
  StartBatch(*connection, {std::move(indexes)});
  return true;
}

bool FetchPath::RequestDuplicate(const OutstandingChunk& chunk) {
  Connection* connection = FindUnsaturatedConnection();
  if (connection == nullptr) return false;
  const double seconds = EstimateSeconds(connection->GetBacklogBytes() + GetChunkSize());
  if (seconds > kMaxDuplicateTimeShare * chunk.seconds ||
      seconds + ToSeconds(services_.tunables.check_interval) > chunk.seconds ||
      !AcquireGrant(*connection, GetChunkSize())) {
    return false;
  }
  queue_.AddDuplicate(chunk.index);
  StartBatch(*connection, {{chunk.index}, /*is_duplicate=*/true});
  return true;
}

std::optional<FetchPath::OutstandingChunk> FetchPath::FindLastChunk() const {
  std::optional<OutstandingChunk> last_chunk;
  for (const Connection& connection : connections_) {
    uint64_t byte_count = connection.GetBacklogBytes();
    for (const ChunkBatch& batch : connection.batches | std::views::reverse) {
      for (const uint32_t index : batch.indexes | std::views::reverse) {
        const double seconds = EstimateSeconds(byte_count);
        if ((!last_chunk || seconds > last_chunk->seconds) && queue_.CanDuplicate(index))
          last_chunk = {index, seconds};
        byte_count =
            SubtractSaturating(byte_count, target_.copy->GetDescriptor().GetChunkLength(index));
      }
    }
  }
  return last_chunk;
}

void FetchPath::AbandonChunk(uint32_t index) {
  const auto connection = std::ranges::find_if(connections_, [index](const Connection& candidate) {
    return std::ranges::any_of(candidate.batches, [index](const ChunkBatch& batch) {
      return std::ranges::count(batch.indexes, index) > 0;
    });
  });
  if (connection == connections_.end()) return;
  UpdateProgress();
  CloseConnection(connection);
}

void FetchPath::ReleaseUnusedGrants() {
  for (Connection& connection : connections_) {
    if (connection.grant && connection.batches.empty() && connection.grant->IsActive())
      connection.grant.reset();
  }
}

void FetchPath::UpdateWindows() {
  for (Connection& connection : connections_) {
    if (!connection.batches.empty()) UpdateWindow(connection);
  }
}

void FetchPath::UpdateProgress() {
  const TimePoint now = services_.loop.GetTime();
  const Duration elapsed = now - std::exchange(update_time_, now);
  uint64_t new_bytes = 0;
  uint32_t busy_count = 0;
  for (Connection& connection : connections_) {
    if (connection.batches.empty()) continue;
    ++busy_count;
    const ConnectionProgress progress = connection.transport->GetProgress();
    const ConnectionProgress previous = std::exchange(connection.progress, progress);
    has_answered_ |= progress.has_answered;
    services_.window.RecordRoundTripTime(progress.min_round_trip_time);
    if (progress.loss_count > previous.loss_count) services_.window.RecordLoss(now);
    if (progress.is_source_waiting || progress.source_wait_count > previous.source_wait_count)
      last_wait_time_ = now;
    if (const uint64_t byte_count = progress.received_bytes - previous.received_bytes) {
      connection.grant->RecordProgress(byte_count);
      new_bytes += byte_count;
    }
  }
  if (busy_count == 0) {
    // The reads that wait for a silent holder would otherwise time out one after another.
    if (error_.ok() && !route().relay && !HasAnswered() &&
        history_.last_failure_times[route().adapter_index] > start_time_) {
      StopWithError({ErrorCode::kUnavailable, "the peer has not answered earlier reads"});
    }
    return;
  }
  busy_time_ += elapsed;
  received_bytes_ += new_bytes;
  if (new_bytes > 0 && !route().relay) history_.last_receive_time = now;
  listener_.RecordReceivedBytes(new_bytes);
  // Bytes arrive in large packets, so the rates are averaged over at least a chunk per connection.
  bytes_per_connection_ += static_cast<double>(new_bytes) / busy_count;
  const double observed_bytes = (bytes_per_connection_ + GetUnreportedBytes()) *
                                ToSeconds(services_.tunables.observation_time) /
                                std::max(ToSeconds(busy_time_), 1e-9);
  const double weight = std::min(1.0, observed_bytes / static_cast<double>(GetChunkSize()));
  const Duration weighted_time = FromSeconds(weight * ToSeconds(elapsed));
  total_rate_.RecordSample(weight * static_cast<double>(new_bytes), weighted_time);
  connection_rate_.RecordSample(weight * static_cast<double>(new_bytes) / busy_count,
                                weighted_time);
}

// What a connection has on average in a packet that is in transit.
double FetchPath::GetUnreportedBytes() const { return static_cast<double>(GetChunkSize()) / 8; }

bool FetchPath::IsBusy() const {
  return std::ranges::any_of(
      connections_, [](const Connection& connection) { return !connection.batches.empty(); });
}

uint64_t FetchPath::GetBacklogBytes() const {
  uint64_t byte_count = 0;
  for (const Connection& connection : connections_) byte_count += connection.GetBacklogBytes();
  return byte_count;
}

bool FetchPath::IsLimitedBySource() const {
  return last_wait_time_ && update_time_ < *last_wait_time_ + services_.tunables.observation_time;
}

std::optional<double> FetchPath::GetConnectionRate() const {
  if (chunk_limit_ && completed_chunk_count_ == 1) return GetRate();
  // Until then, the first bytes may be a round trip away, or below the socket's low watermark.
  if (completed_chunk_count_ > 0 || busy_time_ >= services_.tunables.observation_time) {
    return connection_rate_.GetRate().value_or(0) +
           GetUnreportedBytes() /
               ToSeconds(std::max(busy_time_, services_.tunables.observation_time));
  }
  if (!IsForeground()) return std::nullopt;
  if (!route().relay) return history_.connection_bytes_per_second;
  if (chunk_limit_ || !history_.slow_path) return std::nullopt;
  return static_cast<double>(history_.slow_path->detour_bytes_per_second);
}

double FetchPath::GetMeanConnectionRate() const {
  return bytes_per_connection_ / std::max(ToSeconds(busy_time_), 1e-9);
}

size_t FetchPath::ChooseConnectionCount() const {
  if (route().relay || target_.traffic_class == TrafficClass::kBackground) return 1;
  const uint64_t total_bytes = queue_.missing_bytes() + queue_.stored_bytes();
  const TransferTunables& tunables = services_.tunables;
  uint64_t max_count = tunables.max_connection_count;
  if (static_cast<double>(history_.connection_count) * tunables.connection_bytes_per_second >=
      tunables.cpu_bound_bytes_per_second) {
    max_count += max_count / 2;
  }
  return std::max<uint64_t>(
      1, std::min({history_.connection_count, total_bytes / adapter_count_ / kMinBytesPerConnection,
                   max_count}));
}

size_t FetchPath::ChooseBatchSize() const {
  const std::optional<double> rate = GetConnectionRate();
  if (chunk_limit_ || (!rate && !IsForeground())) return 1;
  const TransferTunables& tunables = services_.tunables;
  // More connections make each slower, which must not multiply the batches and their wakeups.
  const auto pair_count = static_cast<int64_t>(DivideRoundingUp(ChooseConnectionCount(), 2));
  // A background connection is idle for a round trip after each batch.
  const Duration batch_time =
      IsForeground() ? pair_count * tunables.batch_time + 2 * history_.min_round_trip_time
                     : tunables.background_batch_time + 16 * history_.min_round_trip_time;
  const uint64_t byte_count =
      std::min(rate ? static_cast<uint64_t>(*rate * ToSeconds(batch_time)) : kFirstBatchBytes,
               tunables.max_batch_bytes);
  // The batches shrink towards the end, so that all connections finish together.
  const size_t connection_count = adapter_count_ * ChooseConnectionCount();
  // A batch that takes less time than this is not worth its wakeups.
  const size_t min_count =
      std::min(static_cast<uint64_t>(rate.value_or(0) * kMinBatchSeconds), kMaxChunkBytes) /
      GetChunkSize();
  const size_t share_count = DivideRoundingUp(queue_.GetUnrequestedCount(),
                                              connection_count == 1 ? 1 : 2 * connection_count);
  return std::max<size_t>(1,
                          std::min(byte_count / GetChunkSize(), std::max(share_count, min_count)));
}

FetchPath::Connection* FetchPath::FindUnsaturatedConnection() {
  if (!error_.ok() || HasReachedChunkLimit()) return nullptr;
  const size_t max_batch_count = IsForeground() && !chunk_limit_ ? 2 : 1;
  Connection* best = nullptr;
  bool is_any_waiting = false;
  for (Connection& connection : connections_) {
    if (connection.batches.empty() && connection.grant && !connection.grant->IsActive()) {
      is_any_waiting = true;
    } else if (connection.batches.size() < max_batch_count &&
               (best == nullptr || connection.GetBacklogBytes() < best->GetBacklogBytes())) {
      best = &connection;
    }
  }
  if ((best == nullptr || !best->batches.empty()) && !is_any_waiting &&
      connections_.size() < ChooseConnectionCount()) {
    return &connections_.emplace_back();
  }
  return best;
}

// A third of the source's link is what one connection gets beside a broadcast. If the transfers
// suffer nevertheless, this node's link is no longer full, and they hold their shares again.
bool FetchPath::IsLimitedByReader() const {
  constexpr uint32_t kMinTransferCount = 3;
  constexpr double kMinUtilization = 0.75;
  const LinkScheduler::Load load = services_.downlink.GetLoad();
  return IsForeground() && load.foreground_count >= kMinTransferCount * ChooseConnectionCount() &&
         load.bytes_per_second >= kMinUtilization * load.peak_bytes_per_second;
}

// A path without a measurement is assumed to be fast, so that it gets one.
double FetchPath::EstimateSeconds(uint64_t byte_count) const {
  const std::optional<double> rate = GetConnectionRate();
  return rate ? static_cast<double>(byte_count) / std::max(*rate, 1.0) : 0;
}

bool FetchPath::AcquireGrant(Connection& connection, uint64_t byte_count) {
  if (!connection.grant) {
    const LinkScheduler::Request request{
        .traffic_class = target_.traffic_class,
        .byte_count = byte_count,
        .remaining_bytes = queue_.missing_bytes(),
        // An incomplete source can wait for its producer for any time.
        .holder = target_.requires_complete_copy ? std::optional(route().source) : std::nullopt,
        // The version may have retired, and the holder keeps it only for a read that continues.
        .is_continuation = !IsBusy() && (route().relay || target_.copy->GetReadyBytes() > 0)};
    connection.grant = services_.downlink.RequestGrant(request, listener_.MakeWakeCallback());
  }
  return connection.grant->IsActive();
}

void FetchPath::UpdateWindow(Connection& connection) {
  const std::optional<uint64_t> byte_count = services_.window.UpdateShare(
      connection.window_share, services_.downlink.GetLoad(), services_.loop.GetTime());
  if (byte_count) connection.transport->LimitWindow(*byte_count);
}

void FetchPath::StartBatch(Connection& connection, ChunkBatch batch) {
  if (!connection.transport) connection.transport = services_.transport.OpenConnection(target_);
  if (connection.batches.empty()) UpdateWindow(connection);
  if (chunk_limit_) --*chunk_limit_;
  batch.is_limited_by_reader = IsLimitedByReader();
  for (const uint32_t index : batch.indexes) {
    const uint64_t length = target_.copy->GetDescriptor().GetChunkLength(index);
    connection.requested_bytes += length;
    requested_bytes_ += length;
  }
  connection.batches.push_back(batch);
  connection.transport->ReadBatch(std::move(batch),
                                  [this, &connection](Result<BatchOutcome> outcome) {
                                    FinishBatch(connection, std::move(outcome));
                                  });
}

void FetchPath::FinishBatch(Connection& connection, Result<BatchOutcome> outcome) {
  UpdateProgress();
  if (!outcome.ok()) {
    if (outcome.code() == ErrorCode::kCorruption) ReportDamage();
    if (!route().relay && outcome.code() == ErrorCode::kUnavailable && !HasAnswered())
      history_.last_failure_times[route().adapter_index] = update_time_;
    StopWithError(outcome.status());
    return listener_.HandleBatchEnd();
  }
  const ChunkBatch batch = std::move(connection.batches.front());
  connection.batches.pop_front();
  completed_chunk_count_ += batch.indexes.size();
  if (!route().relay) {
    history_.min_round_trip_time = connection.progress.min_round_trip_time;
    // A rate limiter passes a burst at once, which must not be taken for the rate of the path.
    if (received_bytes_ >= kFirstBatchBytes) {
      history_.connection_count = std::max(
          history_.connection_count,
          static_cast<uint64_t>(GetRate() / services_.tunables.connection_bytes_per_second));
    }
  } else if (chunk_limit_ && completed_chunk_count_ == 1) {
    // The first chunk of a trial has waited for two handshakes and for slow start.
    connection_rate_ = RateEstimator(services_.tunables.observation_time);
  }
  RecordChunks(batch, std::move(*outcome));
  if (consecutive_damaged_count_ >= kMaxConsecutiveDamagedCount) {
    StopWithError(MakeError(ErrorCode::kCorruption,
                            "{} consecutive chunks had a wrong checksum, the last with index {}",
                            consecutive_damaged_count_, batch.indexes.back()));
  } else if (!IsForeground()) {
    // The next request competes for the link that this grant frees.
    const std::unique_ptr<LinkScheduler::Grant> finished_grant = std::move(connection.grant);
    if (queue_.GetUnrequestedCount() > 0)
      AcquireGrant(connection, ChooseBatchSize() * GetChunkSize());
  }
  listener_.HandleBatchEnd();
}

void FetchPath::RecordChunks(const ChunkBatch& batch, BatchOutcome outcome) {
  for (const uint32_t index : batch.indexes) {
    if (std::ranges::count(outcome.damaged_indexes, index) > 0) {
      ++consecutive_damaged_count_;
      ReportDamage();
      // At the front, a chunk that is corrupt at its source would be in every later batch.
      queue_.ReturnChunk(index, ChunkQueue::Position::kBack);
      continue;
    }
    consecutive_damaged_count_ = 0;
    if (batch.is_duplicate) return listener_.HandleDuplicate(index, std::move(outcome.duplicate));
    queue_.MarkStored(index);
  }
}

void FetchPath::ReportDamage() {
  if (!std::exchange(has_reported_damage_, true))
    services_.rpc.Send(route().source, VerifyCopyNotice{target_.source_offset.object});
}

void FetchPath::StopWithError(Status error) {
  error_ = std::move(error);
  CloseConnections();
}

void FetchPath::CloseConnection(std::list<Connection>::iterator connection) {
  for (const ChunkBatch& batch : connection->batches | std::views::reverse) {
    for (const uint32_t index : batch.indexes | std::views::reverse) queue_.ReturnChunk(index);
  }
  connections_.erase(connection);
}

void FetchPath::CloseConnections() {
  while (!connections_.empty()) CloseConnection(connections_.begin());
}

}  // namespace rostrum

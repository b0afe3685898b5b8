#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "transfer/chunk_queue.h"
#include "transfer/chunk_transport.h"
#include "transfer/chunk_writer.h"
#include "transfer/link_scheduler.h"
#include "transfer/receive_window.h"
#include "transfer/route_table.h"

namespace rostrum {

// What the fetches of one node share.
struct FetchServices {
  Rpc& rpc;
  EventLoop& loop;
  const TransferTunables& tunables;
  Duration silence_timeout;
  ChunkTransport& transport;
  ChunkWriter& writer;
  LinkScheduler& downlink;
  RouteTable& routes;
  std::atomic<TimePoint>& last_contention_time;
  ReceiveWindow& window;
};

// The connections of one fetch on one route, with their batches and measured rates.
class FetchPath {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // A batch has ended. The call may destroy the path.
    virtual void HandleBatchEnd() = 0;
    // The listener takes over the chunk's request in the queue.
    virtual void HandleDuplicate(uint32_t index, VerifiedChunk chunk) = 0;
    virtual void RecordReceivedBytes(uint64_t byte_count) = 0;
    virtual uint64_t GetReceivedBytes() const = 0;
    // Returns a thread-safe function that makes the fetch review its paths.
    virtual std::function<void()> MakeWakeCallback() = 0;
  };

  struct OutstandingChunk {
    uint32_t index = 0;
    double seconds = 0;  // Until it is expected.
  };

  FetchPath(const FetchServices& services, ReadTarget target, ChunkQueue& queue,
            Listener& listener);
  FetchPath(const FetchPath&) = delete;
  FetchPath& operator=(const FetchPath&) = delete;
  ~FetchPath();

  const ReadTarget& target() const { return target_; }
  const Route& route() const { return target_.route; }
  // After an error the path has no connection, and requests nothing.
  const Status& error() const { return error_; }

  // Stops the path after `chunk_count` more chunks, which it requests one at a time.
  void LimitChunkCount(std::optional<uint32_t> chunk_count) { chunk_limit_ = chunk_count; }
  bool IsUnrestricted() const { return error_.ok() && !chunk_limit_; }
  bool HasReachedChunkLimit() const { return chunk_limit_ == 0U; }
  // Requests one batch if a connection has room for a chunk that would arrive in `max_seconds`.
  bool RequestBatch(double max_seconds);
  // Requests `chunk` a second time if this path would bring it much sooner.
  bool RequestDuplicate(const OutstandingChunk& chunk);
  // Returns the chunk that is expected last, of those that have only this request.
  std::optional<OutstandingChunk> FindLastChunk() const;
  // Closes the connection that would still write chunk `index`, and returns its chunks to the
  // queue.
  void AbandonChunk(uint32_t index);
  void ReleaseUnusedGrants();
  void UpdateWindows();

  size_t ChooseConnectionCount() const;

  // Polls the connections. The functions below report the state as of that call.
  void UpdateProgress();
  bool IsBusy() const;
  // True if the path has no batch, while those of other adapters may have.
  bool IsIdleAdapter() const { return route().adapter_index && !IsBusy(); }
  uint64_t GetBacklogBytes() const;
  bool HasAnswered() const { return has_answered_; }
  // True if the source has lately had nothing to send, so the rate is not that of the path.
  bool IsLimitedBySource() const;
  // In bytes per second. An idle path keeps its last rates.
  double GetRate() const { return total_rate_.GetRate().value_or(0); }
  std::optional<double> GetConnectionRate() const;
  double GetMeanConnectionRate() const;  // Over `busy_time`.
  Duration busy_time() const { return busy_time_; }
  uint64_t requested_bytes() const { return requested_bytes_; }
  uint64_t completed_chunk_count() const { return completed_chunk_count_; }

 private:
  struct Connection {
    std::unique_ptr<LinkScheduler::Grant> grant;  // Active while it has batches.
    std::unique_ptr<ChunkConnection> transport;   // Null until its first batch.
    std::deque<ChunkBatch> batches;
    uint64_t requested_bytes = 0;
    ConnectionProgress progress;
    ReceiveWindow::Share window_share;

    uint64_t GetBacklogBytes() const {
      return SubtractSaturating(requested_bytes, progress.received_bytes);
    }
  };

  bool IsForeground() const { return target_.traffic_class == TrafficClass::kForeground; }
  uint64_t GetChunkSize() const { return target_.copy->GetDescriptor().chunk_size; }
  double GetUnreportedBytes() const;
  size_t ChooseBatchSize() const;
  // Returns the connection with the least backlog, among those that may take a batch.
  Connection* FindUnsaturatedConnection();
  bool IsLimitedByReader() const;
  double EstimateSeconds(uint64_t byte_count) const;
  bool AcquireGrant(Connection& connection, uint64_t byte_count);
  void UpdateWindow(Connection& connection);
  void StartBatch(Connection& connection, ChunkBatch batch);
  void FinishBatch(Connection& connection, Result<BatchOutcome> outcome);
  void RecordChunks(const ChunkBatch& batch, BatchOutcome outcome);
  // Asks the source to verify its copy, once for each path.
  void ReportDamage();
  void StopWithError(Status error);
  void CloseConnection(std::list<Connection>::iterator connection);
  void CloseConnections();

  const FetchServices& services_;
  const ReadTarget target_;
  ChunkQueue& queue_;
  Listener& listener_;
  SourceHistory& history_;
  const size_t adapter_count_;  // The paths that divide the chunks of the source.
  const TimePoint start_time_;
  std::list<Connection> connections_;
  Status error_;
  std::optional<uint32_t> chunk_limit_;

  TimePoint update_time_;
  RateEstimator total_rate_;
  RateEstimator connection_rate_;
  Duration busy_time_{};
  std::optional<TimePoint> last_wait_time_;
  bool has_answered_ = false;
  double bytes_per_connection_ = 0;
  uint64_t requested_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t completed_chunk_count_ = 0;
  uint32_t consecutive_damaged_count_ = 0;
  bool has_reported_damage_ = false;
};

}  // namespace rostrum

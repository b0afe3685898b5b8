#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "net/connector.h"
#include "transfer/bulk_transfer.h"
#include "transfer/chunk_writer.h"
#include "transfer/traffic_gate.h"

namespace rostrum {

// Fetches chunks of one copy from one source, over streams on several threads. A stream takes the
// next chunk whenever it has received one, so a stream on a busy core does less of the work.
class SourceFetch {
 public:
  SourceFetch(const Connector& connector, ChunkWriter& writer, TrafficGate& gate, NodeId source,
              bool is_holder, std::shared_ptr<Copy> copy, std::vector<uint32_t> chunk_indexes,
              TrafficClass traffic_class, Duration silence_timeout)
      : connector_(connector),
        writer_(writer),
        gate_(gate),
        source_(source),
        is_holder_(is_holder),
        copy_(std::move(copy)),
        chunk_indexes_(std::move(chunk_indexes)),
        traffic_class_(traffic_class),
        silence_timeout_(silence_timeout) {}

  NodeId source() const { return source_; }
  bool IsBackground() const { return traffic_class_ == TrafficClass::kBackground; }
  uint64_t GetByteCount() const {
    return chunk_indexes_.size() * copy_->GetDescriptor().chunk_size;
  }

  // Runs one stream until no chunk is left, and returns its idle connection. It connects if
  // `socket` is closed or stale. Thread-safe.
  Task<Result<FileDescriptor>> RunStream(EpollLoop& loop, FileDescriptor socket);

 private:
  // `requested_chunks` holds the chunks that the stream has taken and not received.
  Task<Status> ReceiveChunks(BulkStream& stream, std::deque<uint32_t>& requested_chunks);
  void TakeChunks(std::deque<uint32_t>& requested_chunks);
  Task<Status> SendRequests(BulkStream& stream, const std::deque<uint32_t>& chunks,
                            size_t first_position);

  const Connector& connector_;
  ChunkWriter& writer_;
  TrafficGate& gate_;
  const NodeId source_;
  const bool is_holder_;
  const std::shared_ptr<Copy> copy_;
  const std::vector<uint32_t> chunk_indexes_;
  const TrafficClass traffic_class_;
  const Duration silence_timeout_;
  std::atomic<size_t> next_position_ = 0;
  std::atomic<TimePoint> last_receive_time_{};
};

}  // namespace rostrum

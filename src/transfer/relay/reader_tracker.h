#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "net/rpc.h"
#include "protocol/relay_messages.h"

namespace rostrum {

inline constexpr uint32_t kMaxTrackedReaders = 4096;

// Introduces the readers of an object to each other. It runs on the data plane, so a burst of
// readers does not delay the commits of the shard whose leader they ask.
class ReaderTracker {
 public:
  // An object is forgotten after one to two `retention_time` without a registration.
  ReaderTracker(Rpc& rpc, Duration retention_time);

 private:
  using ReaderTable = boost::unordered_flat_map<ObjectId, std::vector<NodeId>>;

  ReaderList RegisterReader(const RegisterReaderRequest& request);
  std::vector<NodeId>& GetReaders(ObjectId object);

  EventLoop& loop_;
  const Duration retention_time_;
  // Two generations expire entries without a timer or a scan.
  ReaderTable current_;
  ReaderTable previous_;
  size_t current_reader_count_ = 0;
  TimePoint rotation_time_;
  RpcHandlers handlers_;
};

}  // namespace rostrum

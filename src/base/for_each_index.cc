#include "base/for_each_index.h"

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "base/future.h"

namespace rostrum {
namespace {

Task<Status> RunRemainingIndexes(const IndexedOperation& operation, size_t& next_index,
                                 size_t count) {
  Status status;
  while (status.ok() && next_index < count) {
    const size_t index = next_index++;
    status = co_await operation(index);
  }
  next_index = count;
  co_return status;
}

}  // namespace

Task<Status> RunForEachIndex(EventLoop& loop, size_t count, size_t max_concurrency,
                             const IndexedOperation& operation) {
  size_t next_index = 0;
  if (count == 1) co_return co_await operation(0);
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(max_concurrency, count)) {
    workers.push_back(RunRemainingIndexes(operation, next_index, count));
  }
  const std::vector<Status> results = co_await RunAll(loop, std::move(workers));
  for (const Status& result : results) ROSTRUM_CO_RETURN_IF_ERROR(result);
  co_return Status();
}

}  // namespace rostrum

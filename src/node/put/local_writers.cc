#include "node/put/local_writers.h"

#include "base/hash.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr size_t kMaxStreamCount = 256;
constexpr size_t kMaxNamesPerStream = 4096;

}  // namespace

LocalWriters::LocalWriters(Rpc& rpc, const ClusterView& view)
    : view_(view), handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &LocalWriters::HandleList);
}

void LocalWriters::RecordPut(std::string_view name, RunId run) {
  if (run == 0) return;
  if (streams_.size() > kMaxStreamCount) streams_.clear();
  StreamWriters& writers = streams_[std::string(GetStreamName(name))];
  const RunKey key = MakeRunKey(name, run);
  if (key > writers.run) writers = {key};
  if (key == writers.run && writers.name_hashes.size() < kMaxNamesPerStream)
    writers.name_hashes.insert(HashText(name));
}

LocalWriters::RunKey LocalWriters::MakeRunKey(std::string_view stream, RunId run) const {
  return {view_.map().GetStream(stream).deletion_epoch, run};
}

Result<std::vector<uint64_t>> LocalWriters::HandleList(const ListLocalWritersRequest& request) {
  const auto entry = streams_.find(request.stream);
  if (entry == streams_.end() || entry->second.run != MakeRunKey(request.stream, request.run))
    return std::vector<uint64_t>();
  return std::vector<uint64_t>(entry->second.name_hashes.begin(), entry->second.name_hashes.end());
}

}  // namespace rostrum

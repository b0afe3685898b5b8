#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/cluster_view.h"
#include "net/rpc.h"

namespace rostrum {

// Returns the hashes of the names that clients on the node's host have put in `run`.
struct ListLocalWritersRequest {
  static constexpr MessageType kType{Plane::kData, "ListLocalWriters"};
  using Reply = std::vector<uint64_t>;

  std::string stream;
  RunId run = 0;
};

// Records the names that clients on this host put in the newest run of each stream. From these,
// `rostrum run` knows whether a dead host had a rank of its stage. If a name is missing here, it
// only restarts the stage needlessly.
class LocalWriters {
 public:
  LocalWriters(Rpc& rpc, const ClusterView& view);

  void RecordPut(std::string_view name, RunId run);

 private:
  using RunKey = std::pair<Epoch, RunId>;  // Run ids restart after a deletion of the stream.
  struct StreamWriters {
    RunKey run;
    boost::unordered_flat_set<uint64_t> name_hashes;
  };

  RunKey MakeRunKey(std::string_view stream, RunId run) const;
  Result<std::vector<uint64_t>> HandleList(const ListLocalWritersRequest& request);

  const ClusterView& view_;
  std::map<std::string, StreamWriters> streams_;
  RpcHandlers handlers_;
};

}  // namespace rostrum

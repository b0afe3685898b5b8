#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/future.h"
#include "cluster/cluster_view.h"
#include "net/rpc.h"
#include "store/store.h"

namespace rostrum {

// Has the holders of versions that a reader will need load them from disk into their RAM. The
// reader's own arena cannot take enough versions to keep every disk busy.
class HolderLoader {
 public:
  // The local window of smaller objects has enough of them.
  static constexpr uint64_t kMinObjectBytes = 256 * kKiB;
  // How far a reader may read ahead, as a multiple of its local window.
  static constexpr uint64_t kWindowFactor = 8;

  // One version at one holder. Destroying it lets the holder evict the copy for the next one.
  class Load {
   public:
    Load(HolderLoader& loader, NodeId holder, ObjectId object, std::function<void()> on_declined);
    Load(const Load&) = delete;
    Load& operator=(const Load&) = delete;
    ~Load();

    // Returns `record` without the other holders, which would read it from disk a second time,
    // unless the load has failed.
    VersionRecord RestrictSources(VersionRecord record) const;

   private:
    Task<> RequestLoad(std::function<void()> on_declined);

    HolderLoader& loader_;
    NodeId holder_;
    ObjectId object_;
    bool is_loading_or_loaded_ = true;
    TaskGroup request_;
  };

  HolderLoader(Rpc& rpc, const ClusterView& view, const Store& store)
      : rpc_(rpc), view_(view), store_(store) {}

  // Asks the holder with the fewest unanswered loads. Returns null if this node has a copy or no
  // holder is responsive. `on_declined` runs if the holder has no RAM to spare.
  std::unique_ptr<Load> StartLoad(const VersionRecord& record, std::function<void()> on_declined);

 private:
  Rpc& rpc_;
  const ClusterView& view_;
  const Store& store_;
  std::map<NodeId, size_t> unanswered_counts_;
};

}  // namespace rostrum

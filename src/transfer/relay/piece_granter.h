#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/notifier.h"
#include "store/copy.h"
#include "transfer/bulk_transfer.h"
#include "transfer/relay/piece_layout.h"
#include "transfer/relay/piece_timer.h"

namespace rostrum {

// A reader fetches this many pieces at a time. Fewer leave its link idle between pieces; more make
// each piece slower, and so delay its next hop.
inline constexpr uint32_t kMaxDownloadCount = 5;
// A piece in flight cannot yield, so a node that also serves puts and gets moves fewer at a time.
inline uint32_t ChooseDownloadCount(const BulkTransfer& transfer) {
  constexpr uint32_t kSharedLinkDownloadCount = 3;
  return transfer.HasRecentForeground() ? kSharedLinkDownloadCount : kMaxDownloadCount;
}

// A piece that takes this many times the median is overdue.
inline constexpr int kOverdueFactor = 4;

// Decides which readers fetch which pieces of one copy from this node. It caps the simultaneous
// uploads, and prefers the pieces that it has sent least often.
class PieceGranter {
 public:
  // A grant counts as an upload for at most `grant_timeout` until the usual duration is known.
  PieceGranter(EventLoop& loop, const BulkTransfer& transfer, const std::shared_ptr<Copy>& copy,
               Duration grant_timeout);

  Task<Result<PieceGrant>> GrantPiece(const GrantPieceRequest& request);
  void EndGrant(NodeId reader);
  void NotifyPieceReady() { piece_ready_.NotifyAll(); }

  // Null once the copy has been evicted.
  std::shared_ptr<Copy> LockCopy() const { return copy_.lock(); }
  bool HasBeenIdleFor(Duration duration);

 private:
  Result<PieceGrant> TryGrantPiece(const GrantPieceRequest& request);
  bool IsPieceReady(const Copy& copy, PieceIndex piece);
  uint32_t CountUploads();

  EventLoop& loop_;
  const BulkTransfer& transfer_;
  const std::weak_ptr<Copy> copy_;  // A reference would prevent the eviction of a cache copy.
  const PieceLayout layout_;
  const Duration grant_timeout_;
  std::vector<bool> is_ready_;          // By piece.
  std::vector<uint32_t> grant_counts_;  // By piece.
  uint64_t total_grant_count_ = 0;
  boost::container::flat_map<NodeId, TimePoint> grant_times_;
  PieceTimer timer_;
  TimePoint last_request_time_;
  std::optional<NodeId> last_reader_;
  Notifier piece_ready_;
};

}  // namespace rostrum

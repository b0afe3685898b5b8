#include "transfer/relay/piece_granter.h"

#include <algorithm>
#include <random>

#include "base/errors.h"

namespace rostrum {

PieceGranter::PieceGranter(EventLoop& loop, const BulkTransfer& transfer,
                           const std::shared_ptr<Copy>& copy, Duration grant_timeout)
    : loop_(loop),
      transfer_(transfer),
      copy_(copy),
      layout_(copy->GetDescriptor()),
      grant_timeout_(grant_timeout),
      is_ready_(layout_.GetPieceCount()),
      grant_counts_(layout_.GetPieceCount()),
      piece_ready_(loop) {}

Task<Result<PieceGrant>> PieceGranter::GrantPiece(const GrantPieceRequest& request) {
  EndGrant(request.reader);
  last_request_time_ = loop_.GetTime();
  const TimePoint deadline = loop_.MakeDeadline(std::min(request.wait_time, grant_timeout_));
  while (true) {
    Result<PieceGrant> grant = TryGrantPiece(request);
    ROSTRUM_CO_RETURN_IF_ERROR(grant);
    if (!grant->pieces.empty() || grant->is_busy || loop_.HasPassed(deadline)) {
      grant->other_reader = std::exchange(last_reader_, request.reader);
      co_return grant;
    }
    co_await piece_ready_.Wait(deadline);
  }
}

void PieceGranter::EndGrant(NodeId reader) {
  const auto entry = grant_times_.find(reader);
  if (entry == grant_times_.end()) return;
  timer_.RecordDuration(loop_.GetTime() - entry->second);
  grant_times_.erase(entry);
}

bool PieceGranter::HasBeenIdleFor(Duration duration) {
  return loop_.HasPassed(last_request_time_ + duration) && CountUploads() == 0;
}

Result<PieceGrant> PieceGranter::TryGrantPiece(const GrantPieceRequest& request) {
  const std::shared_ptr<Copy> copy = copy_.lock();
  if (!copy) return Status(ErrorCode::kNotFound, "the copy has been removed");
  std::vector<PieceIndex> pieces = request.needed_pieces;
  std::erase_if(pieces, [&](PieceIndex piece) { return !IsPieceReady(*copy, piece); });
  if (pieces.empty()) return PieceGrant();

  const uint32_t upload_count = CountUploads();
  // One more than the mean, so that a reader finds a source after a few requests.
  const uint32_t upload_limit = ChooseDownloadCount(transfer_) + 1;
  // After one copy, a holder leaves the pieces that it has sent to the relays.
  if (request.is_to_holder && !request.is_last_resort &&
      total_grant_count_ >= layout_.GetPieceCount()) {
    std::erase_if(pieces, [&](PieceIndex piece) { return grant_counts_[piece] > 0; });
  }
  if (upload_count >= upload_limit || pieces.empty()) return PieceGrant{.is_busy = true};

  // Random among equals, so that neighbors have different pieces to exchange. The alternatives
  // cover the pieces that the reader's other sources grant at the same moment.
  std::ranges::shuffle(pieces, std::minstd_rand(loop_.GenerateRandom()));
  const auto end = pieces.begin() + std::min<ptrdiff_t>(std::ssize(pieces), kMaxDownloadCount);
  std::ranges::partial_sort(pieces, end, {},
                            [&](PieceIndex piece) { return grant_counts_[piece]; });
  pieces.erase(end, pieces.end());
  ++grant_counts_[pieces.front()];
  ++total_grant_count_;
  grant_times_[request.reader] = loop_.GetTime();
  return PieceGrant{
      .pieces = std::move(pieces), .upload_count = upload_count + 1, .upload_limit = upload_limit};
}

bool PieceGranter::IsPieceReady(const Copy& copy, PieceIndex piece) {
  if (piece >= is_ready_.size()) return false;
  if (!is_ready_[piece]) {
    is_ready_[piece] = std::ranges::all_of(
        layout_.ListChunks(piece), [&](uint32_t index) { return copy.IsChunkReady(index); });
  }
  return is_ready_[piece];
}

// A slow or frozen reader hardly uses the uplink, so its grant must not exclude another reader.
uint32_t PieceGranter::CountUploads() {
  for (auto entry = grant_times_.begin(); entry != grant_times_.end();) {
    const Duration elapsed = loop_.GetTime() - entry->second;
    const bool is_overdue =
        timer_.GetMedian() ? timer_.IsOutlier(elapsed, kOverdueFactor) : elapsed > grant_timeout_;
    if (is_overdue) timer_.RecordDuration(elapsed);  // This node's own link may have slowed.
    entry = is_overdue ? grant_times_.erase(entry) : std::next(entry);
  }
  return grant_times_.size();
}

}  // namespace rostrum

#include "transfer/relay/swarm_fetch.h"

#include <algorithm>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "store/copy_completion.h"
#include "transfer/relay/piece_granter.h"

namespace rostrum {
namespace {

constexpr uint32_t kTrackerSampleSize = 8;
constexpr Duration kMinRetryInterval = std::chrono::milliseconds(1);
// A source whose piece took this many times the median is avoided for the next few such durations.
constexpr int kSlowFactor = 2;
constexpr int kSlowBackoffFactor = 8;
// In units of the silence timeout.
constexpr int kFailureBackoffFactor = 10;
constexpr int kGiveUpFactor = 2;
// Giving up discards the pieces received, and silent holders may only be overloaded.
constexpr int kPartialCopyGiveUpFactor = 6;

}  // namespace

SwarmFetch::SwarmFetch(Rpc& rpc, BulkTransfer& transfer, const SpaceSettings& settings,
                       std::shared_ptr<Copy> copy, RelaySources sources,
                       std::function<void()> on_piece)
    : rpc_(rpc),
      loop_(rpc.loop()),
      transfer_(transfer),
      silence_timeout_(settings.GetSuspicionTimeout()),
      copy_(std::move(copy)),
      sources_(std::move(sources)),
      on_piece_(std::move(on_piece)),
      layout_(copy_->GetDescriptor()),
      peers_(loop_, rpc.local_node(), sources_.holders),
      holder_phase_outcome_(loop_),
      swarm_phase_outcome_(loop_) {}

Task<Status> SwarmFetch::Run() {
  co_await RegisterWithTracker();
  // A tracker that does not answer may be flooded by readers, which must not all go to the holders.
  if (reader_count_ == 0 || holder_phase_outcome_.IsReady())
    ROSTRUM_CO_RETURN_IF_ERROR(co_await FetchFromSwarm());
  may_leave_swarm_ = false;
  if (copy_->GetChecksum()) co_return Status();
  Status status = co_await FetchFromHolders();
  if (!status.ok() && (status.code() != ErrorCode::kUnavailable || !HasReceivedChunks()))
    co_return status;
  if (copy_->GetChecksum()) co_return Status();
  co_return co_await FetchFromSwarm();
}

void SwarmFetch::AddReader(NodeId reader) {
  peers_.AddReader(reader);
  holder_phase_outcome_.SetValue({});
}

Task<Status> SwarmFetch::FetchFromHolders() {
  holder_phase_outcome_ = Future<Status>(loop_);
  TaskGroup tasks;
  tasks.Spawn(
      ResolveFuture(transfer_.Fetch(copy_, {.holders = sources_.holders}), holder_phase_outcome_));
  co_await holder_phase_outcome_.Wait();
  co_return holder_phase_outcome_.GetValue();
}

Task<Status> SwarmFetch::FetchFromSwarm() {
  swarm_phase_outcome_ = Future<Status>(loop_);
  needed_pieces_.clear();
  transit_count_ = relay_transit_count_ = 0;
  for (PieceIndex piece = 0; piece < layout_.GetPieceCount(); ++piece) {
    const FetchOptions options{.chunk_indexes = layout_.ListChunks(piece)};
    if (!ListMissingChunks(*copy_, options).empty()) needed_pieces_.push_back(piece);
  }
  last_relay_time_ = last_transit_time_ = loop_.GetTime();
  TaskGroup tasks;
  tasks.Spawn(RefreshPeers());
  for (uint32_t i = 0; i < kMaxDownloadCount; ++i) tasks.Spawn(DownloadPieces(i));
  co_await swarm_phase_outcome_.Wait();
  ROSTRUM_CO_RETURN_IF_ERROR(swarm_phase_outcome_.GetValue());
  if (!needed_pieces_.empty() || transit_count_ > 0) co_return Status();
  co_return co_await AwaitCompletion(loop_, copy_, kNoDeadline);
}

Task<> SwarmFetch::RegisterWithTracker() {
  const Result<ReaderList> list = co_await sources_.register_reader(kTrackerSampleSize);
  if (!list.ok()) co_return;
  reader_count_ = std::max(reader_count_, list->reader_count);
  for (const NodeId reader : list->readers) peers_.AddReader(reader);
  if (reader_count_ > sources_.holders.size()) holder_phase_outcome_.SetValue({});
}

// The first readers know few others, and a new shard leader knows none.
Task<> SwarmFetch::RefreshPeers() {
  const Duration max_interval = kFailureBackoffFactor * silence_timeout_;
  for (Duration interval = silence_timeout_ / 8;; interval = std::min(2 * interval, max_interval)) {
    co_await Sleep(loop_, interval);
    co_await RegisterWithTracker();
  }
}

Task<> SwarmFetch::DownloadPieces(uint32_t download_index) {
  const auto should_download = [&] {
    return !needed_pieces_.empty() && download_index < ChooseDownloadCount(transfer_);
  };
  while (!needed_pieces_.empty() || transit_count_ > 0) {
    if (ShouldGiveUp()) {
      swarm_phase_outcome_.SetValue(holder_error_);
      co_return;
    }
    Peer* peer = should_download() ? peers_.ChoosePeer() : nullptr;
    if (peer == nullptr) {
      co_await Sleep(loop_, GetRetryInterval());
      continue;
    }
    peer->is_in_use = true;
    bool has_grant = false;
    const ScopeExit leave_peer([&] {
      peer->is_in_use = false;
      if (has_grant) {
        rpc_.Send(peer->node, EndGrantNotice{copy_->GetDescriptor().id, rpc_.local_node()});
      }
    });
    // Staying with a source saves the search, and keeps the connection's congestion window.
    for (bool stays = true; stays && should_download();) {
      stays = co_await RequestPiece(*peer, has_grant);
    }
  }
  swarm_phase_outcome_.SetValue({});
}

Task<bool> SwarmFetch::RequestPiece(Peer& peer, bool& has_grant) {
  const GrantPieceRequest request{.object = copy_->GetDescriptor().id,
                                  .reader = rpc_.local_node(),
                                  .needed_pieces = needed_pieces_,
                                  .is_to_holder = peer.is_holder,
                                  .is_last_resort = !IsSuppliedByRelays(),
                                  .wait_time = GetRetryInterval()};
  const Result<PieceGrant> grant = co_await rpc_.Call(
      peer.node, request, loop_.MakeDeadline(request.wait_time + silence_timeout_));
  has_grant = grant.ok() && !grant->pieces.empty();
  if (!grant.ok()) {
    RecordFailure(peer, grant.status());
    co_return false;
  }
  if (grant->other_reader) peers_.AddReader(*grant->other_reader);
  peer.lacks_pieces = !has_grant && !grant->is_busy;
  if (!has_grant) {
    peer.has_failed = peer.is_holder && !grant->is_busy;  // A holder must have every piece.
    peer.retry_time = loop_.MakeDeadline(2 * GetRetryInterval());
    co_return false;
  }
  const auto piece = std::ranges::find_first_of(grant->pieces, needed_pieces_);
  if (piece == grant->pieces.end()) co_return true;
  const bool was_prompt = co_await TransferPiece(peer, *piece);
  // About one reader leaves a source with more than the mean number of uploads. Every node ends up
  // with the mean, at which all links are full.
  co_return was_prompt && (grant->upload_count < grant->upload_limit ||
                           loop_.GenerateRandom() % grant->upload_count != 0);
}

Task<bool> SwarmFetch::TransferPiece(Peer& peer, PieceIndex piece) {
  std::erase(needed_pieces_, piece);
  ++transit_count_;
  if (!peer.is_holder) ++relay_transit_count_;
  const FetchOptions options{.sources = {peer.node},
                             .traffic_class = ChooseTrafficClass(reader_count_),
                             .chunk_indexes = layout_.ListChunks(piece)};
  const TimePoint start_time = loop_.GetTime();
  const Future<Status> outcome(loop_);
  TaskGroup task;
  task.Spawn(ResolveFuture(transfer_.Fetch(copy_, options), outcome));
  // A holder's piece may exist nowhere else. Abandoning each one would stall the whole swarm.
  if (peer.is_holder) co_await outcome.Wait();
  while (!outcome.IsReady() && !timer_.IsOutlier(loop_.GetTime() - start_time, kOverdueFactor)) {
    const std::optional<Duration> limit = timer_.GetOutlierLimit(kOverdueFactor);
    const TimePoint check_time =
        limit ? start_time + *limit + kMinRetryInterval : loop_.MakeDeadline(silence_timeout_ / 8);
    co_await outcome.Wait(check_time);
  }
  --transit_count_;
  last_transit_time_ = loop_.GetTime();
  if (!peer.is_holder) {
    --relay_transit_count_;
    last_relay_time_ = last_transit_time_;
  }

  if (outcome.IsReady() && outcome.GetValue().ok()) {
    on_piece_();
    if (may_leave_swarm_ && IsOnlyReader()) swarm_phase_outcome_.SetValue({});
  } else {
    needed_pieces_.push_back(piece);
    if (outcome.IsReady()) {
      RecordFailure(peer, outcome.GetValue());
      co_return false;
    }
  }
  // An abandoned transfer counts too, so the median follows when this node's own link slows down.
  const Duration elapsed = loop_.GetTime() - start_time;
  const bool is_slow = timer_.IsOutlier(elapsed, kSlowFactor);
  timer_.RecordDuration(elapsed);
  peer.has_failed = false;
  if (is_slow)
    peer.retry_time =
        loop_.MakeDeadline(peer.is_holder ? GetRetryInterval() : kSlowBackoffFactor * elapsed);
  co_return !is_slow;
}

void SwarmFetch::RecordFailure(Peer& peer, const Status& error) {
  peer.has_failed = true;
  peer.retry_time =
      loop_.MakeDeadline((peer.is_holder ? 1 : kFailureBackoffFactor) * silence_timeout_);
  if (peer.is_holder) holder_error_ = Status(ErrorCode::kUnavailable, error.message());
}

Duration SwarmFetch::GetRetryInterval() const {
  const Duration time_scale =
      std::max(timer_.GetMedian().value_or(Duration::zero()), loop_.GetTime() - last_transit_time_);
  return std::max(std::min(time_scale / 4, silence_timeout_ / 2), kMinRetryInterval);
}

bool SwarmFetch::IsSuppliedByRelays() const {
  if (!peers_.HasWorkingReader()) return false;
  // On an overloaded node, the search for a relay slows down as much as the pieces do.
  const Duration piece_time = peers_.MayReaderHavePieces()
                                  ? timer_.GetMedian().value_or(Duration::zero())
                                  : Duration::zero();
  const Duration search_timeout = std::max(silence_timeout_, kOverdueFactor * piece_time);
  return relay_transit_count_ > 0 || !loop_.HasPassed(last_relay_time_ + search_timeout);
}

// Each grant of a holder names the reader that asked before, and the next reader asks this node.
bool SwarmFetch::IsOnlyReader() const {
  return !peers_.HasWorkingReader() &&
         ChooseTrafficClass(reader_count_) == TrafficClass::kForeground;
}

bool SwarmFetch::HasReceivedChunks() const {
  return ListMissingChunks(*copy_, {}).size() < copy_->GetDescriptor().GetChunkCount();
}

bool SwarmFetch::ShouldGiveUp() const {
  if (peers_.HasWorkingHolder() || transit_count_ > 0) return false;
  const int factor = HasReceivedChunks() ? kPartialCopyGiveUpFactor : kGiveUpFactor;
  return loop_.HasPassed(last_transit_time_ + factor * silence_timeout_);
}

}  // namespace rostrum

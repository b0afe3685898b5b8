#include "transfer/copy_fetch.h"

#include <algorithm>
#include <limits>

#include "base/scope_exit.h"

namespace rostrum {

CopyFetch::CopyFetch(const FetchServices& services, std::shared_ptr<Copy> copy,
                     const std::vector<uint32_t>& indexes, uint64_t& repeated_bytes)
    : services_(services),
      copy_(std::move(copy)),
      repeated_bytes_(repeated_bytes),
      queue_(*copy_, indexes) {
  tasks_.Spawn(ReviewPeriodically());
}

CopyFetch::~CopyFetch() {
  repeated_bytes_ += SubtractSaturating(received_bytes_, queue_.stored_bytes());
}

Task<Status> CopyFetch::FetchFromSources(FetchOptions options) {
  FetchPath::Listener& listener = *this;
  const auto sources = source_sets_.emplace(source_sets_.end(), services_, copy_,
                                            std::move(options), queue_, listener);
  const ScopeExit remove_sources([&] {
    source_sets_.erase(sources);
    if (!source_sets_.empty()) MakeWakeCallback()();
  });
  ReviewPaths();
  co_await sources->outcome().Wait();
  co_return sources->outcome().GetValue();
}

uint64_t CopyFetch::CountUnreceivedBytes() {
  uint64_t byte_count = queue_.GetUnrequestedCount() * copy_->GetDescriptor().chunk_size;
  for (const FetchPath* path : ListPaths()) byte_count += path->GetBacklogBytes();
  return std::min(byte_count, queue_.missing_bytes());
}

void CopyFetch::HandleDuplicate(uint32_t index, VerifiedChunk chunk) {
  for (FetchPath* path : ListPaths()) path->AbandonChunk(index);
  tasks_.Spawn(StoreDuplicate(index, std::move(chunk)));
}

std::function<void()> CopyFetch::MakeWakeCallback() {
  return [&loop = services_.loop, weak_fetch = weak_from_this()] {
    loop.Post([weak_fetch] {
      if (const std::shared_ptr<CopyFetch> fetch = weak_fetch.lock()) fetch->ReviewPaths();
    });
  };
}

Task<> CopyFetch::ReviewPeriodically() {
  while (true) {
    co_await Sleep(services_.loop, services_.tunables.check_interval);
    services_.downlink.CheckForStall();
    if (services_.routes.IsLinkContended())
      services_.last_contention_time = services_.loop.GetTime();
    ReviewPaths();
    for (FetchPath* path : ListPaths()) path->UpdateWindows();
  }
}

void CopyFetch::ReviewPaths() {
  for (FetchPath* path : ListPaths()) path->UpdateProgress();
  if (queue_.missing_bytes() > 0) {
    const Duration remaining_time = FromSeconds(EstimateRemainingSeconds());
    for (SourceSet& sources : source_sets_) sources.ReviewPaths(remaining_time);
    RequestBatches();
    if (queue_.GetUnrequestedCount() == 0) RequestDuplicates();
  }
  for (FetchPath* path : ListPaths()) path->ReleaseUnusedGrants();
  if (queue_.missing_bytes() > 0) return;
  for (const SourceSet& sources : source_sets_) sources.outcome().SetValue({});
}

const std::vector<FetchPath*>& CopyFetch::ListPaths() {
  paths_.clear();
  for (SourceSet& sources : source_sets_) sources.AppendPaths(paths_);
  return paths_;
}

double CopyFetch::EstimateRemainingSeconds() {
  double rate = 0;
  for (const FetchPath* path : ListPaths())
    rate += std::max(path->GetRate(), path->GetConnectionRate().value_or(0));
  return static_cast<double>(CountUnreceivedBytes()) / std::max(rate, 1.0);
}

// The paths take turns. All but the fastest take only chunks that would not delay the end.
void CopyFetch::RequestBatches() {
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  const double max_seconds = EstimateRemainingSeconds();
  const std::vector<FetchPath*>& paths = ListPaths();
  const auto fastest_path = std::ranges::max_element(paths, {}, [](const FetchPath* path) {
    return path->IsUnrestricted() ? path->GetConnectionRate().value_or(0) : -1;
  });
  for (bool has_requested = true; has_requested;) {
    has_requested = false;
    for (FetchPath* path : paths) {
      const bool is_limited = path != *fastest_path && path->IsUnrestricted();
      has_requested |= path->RequestBatch(is_limited ? max_seconds : kUnlimited);
    }
  }
}

void CopyFetch::RequestDuplicates() {
  const std::vector<FetchPath*>& paths = ListPaths();
  if (paths.size() < 2) return;
  for (const FetchPath* slow_path : paths) {
    // Another adapter of a source that may have failed is the last choice.
    for (const bool is_last_choice : {false, true}) {
      for (FetchPath* path : paths) {
        const bool has_same_source = path->route().source == slow_path->route().source;
        // No route to a source is faster while that has nothing to send.
        if (path == slow_path || (has_same_source && slow_path->IsLimitedBySource()) ||
            is_last_choice !=
                (has_same_source && path->route().adapter_index && !path->HasAnswered())) {
          continue;
        }
        std::optional<FetchPath::OutstandingChunk> chunk = slow_path->FindLastChunk();
        while (chunk && path->RequestDuplicate(*chunk)) chunk = slow_path->FindLastChunk();
      }
    }
  }
}

Task<> CopyFetch::StoreDuplicate(uint32_t index, VerifiedChunk chunk) {
  Status status;
  if (!queue_.IsStored(index)) {
    auto store = services_.writer.StoreChunk(services_.loop, *copy_, index, std::move(chunk));
    status = co_await store;
  }
  if (status.ok()) {
    queue_.MarkStored(index);
  } else {
    queue_.ReturnChunk(index);
    for (const SourceSet& sources : source_sets_) sources.outcome().SetValue(status);
  }
  MakeWakeCallback()();
}

}  // namespace rostrum

#include "transfer/source_set.h"

#include <algorithm>

namespace rostrum {
namespace {

// A smaller object comes from one holder, unless that is late.
constexpr uint64_t kMinParallelReadBytes = 2 * kMiB;

}  // namespace

SourceSet::SourceSet(const FetchServices& services, std::shared_ptr<Copy> copy,
                     FetchOptions options, ChunkQueue& queue, FetchPath::Listener& listener)
    : services_(services),
      copy_(std::move(copy)),
      options_(std::move(options)),
      queue_(queue),
      listener_(listener),
      outcome_(services.loop),
      round_start_bytes_(queue.stored_bytes()) {
  // A broadcast and a repair choose among many nodes themselves.
  if (options_.IsUrgent() && services.routes.CanUseDetours())
    detours_.emplace(services, queue, listener, direct_paths_);
}

void SourceSet::ReviewPaths(Duration remaining_time) {
  if (outcome_.IsReady()) return;
  ReportActivity();
  RemoveFailedPaths();
  if (detours_) detours_->ReviewDetours();
  if (!direct_paths_.empty()) return AddPathsIfLate(remaining_time);
  if (next_position_ < options_.GetNodeCount()) return AddNextSource();
  if (detours_ && detours_->BypassCutPaths(unreachable_targets_)) return RetryDirectPaths();
  if (BeginNextRound()) return AddNextSource();
  outcome_.SetValue(error_);
}

void SourceSet::AppendPaths(std::vector<FetchPath*>& paths) {
  for (FetchPath& path : direct_paths_) paths.push_back(&path);
  if (detours_) detours_->AppendPaths(paths);
}

void SourceSet::ReportActivity() {
  const uint64_t previous_bytes = std::exchange(reported_bytes_, listener_.GetReceivedBytes());
  if (options_.on_activity && (reported_bytes_ > previous_bytes ||
                               std::ranges::any_of(direct_paths_, &FetchPath::IsLimitedBySource))) {
    options_.on_activity();
  }
}

ReadTarget SourceSet::MakeTarget(size_t position) const {
  return {.route = {options_.GetNode(position)},
          .copy = copy_,
          .source_offset = options_.GetSourceOffset(*copy_),
          .traffic_class = options_.traffic_class,
          .requires_complete_copy = options_.IsHolder(position)};
}

void SourceSet::RemoveFailedPaths() {
  std::vector<NodeId> failed_sources;  // Their other adapters would get the same answer.
  direct_paths_.remove_if([&](const FetchPath& path) {
    if (path.error().ok()) return false;
    error_ = path.error();
    if (error_.code() == ErrorCode::kUnavailable) {
      unreachable_targets_.push_back(path.target());
      failure_time_ = services_.loop.GetTime();
      failure_bytes_ = queue_.stored_bytes();
    } else {
      failed_sources.push_back(path.route().source);
    }
    return true;
  });
  for (const NodeId source : failed_sources) {
    direct_paths_.remove_if([&](const FetchPath& path) { return path.route().source == source; });
    if (detours_) detours_->RemoveSource(source);
  }
}

void SourceSet::AddNextSource() {
  const bool is_parallel = HasUnusedHolder() && queue_.missing_bytes() >= kMinParallelReadBytes;
  do {
    ReadTarget target = MakeTarget(next_position_++);
    if (detours_) detours_->AddRememberedDetours(target);
    const NodeId source = target.route.source;
    // Fetches of a single chunk spread over the adapters too.
    const uint64_t rotation = hash_value(target.source_offset.object) +
                              (options_.IsPartial() ? options_.chunk_indexes.front() : 0);
    for (const Route& route : services_.routes.ListDirectRoutes(
             source, services_.transport.CountSharedAdapters(source), rotation)) {
      target.route = route;
      direct_paths_.emplace_back(services_, target, queue_, listener_);
    }
  } while (is_parallel && HasUnusedHolder());
}

// The order of incomplete sources matters, because one may be fetching from another.
bool SourceSet::HasUnusedHolder() const {
  return options_.IsUrgent() && options_.IsHolder(next_position_) &&
         next_position_ < options_.GetNodeCount();
}

void SourceSet::AddPathsIfLate(Duration remaining_time) {
  const Duration observation_time = services_.tunables.observation_time;
  const bool is_measured = !std::ranges::all_of(direct_paths_, &FetchPath::IsIdleAdapter) &&
                           std::ranges::all_of(direct_paths_, [&](const FetchPath& path) {
                             return path.IsIdleAdapter() || path.busy_time() >= observation_time;
                           });
  if (!is_measured || remaining_time < observation_time) return;
  if (HasUnusedHolder()) {
    AddNextSource();
  } else if (detours_) {
    detours_->TryDetours(remaining_time);
  }
}

// A path may only have stalled, and a large object must not stay on its detours for that. Their
// progress shows that the source is alive. Without any, the retry waits until the detours to a dead
// source would have failed, and then no state of the detours can prevent it.
void SourceSet::RetryDirectPaths() {
  constexpr int kMaxDelayFactor = 5;
  const Duration delay = queue_.stored_bytes() > failure_bytes_
                             ? services_.silence_timeout / 4
                             : kMaxDelayFactor * services_.silence_timeout;
  if (!services_.loop.HasPassed(failure_time_ + delay)) return;
  for (ReadTarget& target : std::exchange(unreachable_targets_, {}))
    direct_paths_.emplace_back(services_, std::move(target), queue_, listener_);
}

// The caller would discard the chunks, so the sources are tried until a round brings none.
bool SourceSet::BeginNextRound() {
  const uint64_t previous_bytes = std::exchange(round_start_bytes_, queue_.stored_bytes());
  if (unreachable_targets_.empty() || options_.IsPartial() || round_start_bytes_ == previous_bytes)
    return false;
  unreachable_targets_.clear();
  next_position_ = 0;
  if (detours_) detours_->BeginNextRound();
  return true;
}

}  // namespace rostrum

#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "transfer/fetch_path.h"

namespace rostrum {

// The *detours* of one Fetch call: paths that reach a source through a third node, the relay.
//
// A detour starts as a trial, and stays only if it is faster than the direct connections that run
// at the same time. If the link of either end is full, all of them get about the same rate, so only
// a slow path lets a detour win. Behind long queues, a trial of two chunks measures only the round
// trip, so a long fetch that is late starts all of its detours at full rate instead
// (journal/detours-of-late-transfers.md).
class DetourSet {
 public:
  DetourSet(const FetchServices& services, ChunkQueue& queue, FetchPath::Listener& listener,
            const std::list<FetchPath>& direct_paths)
      : services_(services), queue_(queue), listener_(listener), direct_paths_(direct_paths) {}
  ~DetourSet();

  void AddRememberedDetours(const ReadTarget& direct_target);
  // Starts a trial if the direct paths may be what limits the fetch.
  void TryDetours(Duration remaining_time);
  // Call it when no direct path is left. Returns false once the detours to `targets` have failed
  // too.
  bool BypassCutPaths(const std::vector<ReadTarget>& targets);
  void BeginNextRound() { has_searched_for_bypass_ = false; }
  // Ends the trials that have a result, and drops the detours that add nothing.
  void ReviewDetours();
  void RemoveSource(NodeId source);
  void AppendPaths(std::vector<FetchPath*>& paths);

 private:
  using TrialReason = RouteTable::TrialReason;

  enum class Stage : uint8_t {
    kTrial,      // It carries one or two chunks.
    kProbation,  // It has yet to raise the rate of the fetch.
    kProven,
    kDropped,  // It finishes the chunks that it has.
  };

  struct FetchProgress {
    TimePoint time;
    uint64_t received_bytes = 0;
  };

  struct Detour {
    Detour(const DetourSet& set, ReadTarget target)
        : path(set.services_, std::move(target), set.queue_, set.listener_) {}

    FetchPath path;
    Stage stage = Stage::kTrial;
    TrialReason reason = TrialReason::kSilence;
    std::shared_ptr<void> trial_registration;
    double previous_bytes_per_second = 0;       // Of the fetch, before the trial.
    double previous_link_bytes_per_second = 0;  // The peak.
    std::optional<FetchProgress> start;         // Of a late one: when its first chunk arrived.
    Duration probation_end_time{};              // In the path's busy time.
  };

  const FetchPath* FindDirectPath(NodeId source) const;
  double GetDirectRate(NodeId source) const;  // Of one connection.
  double GetRequiredSpeedup(const Detour& detour) const;
  bool IsProbeOfAFullLink(const Detour& detour) const;
  double GetTotalRate() const;
  FetchProgress GetProgress() const;
  double GetMeanRateSince(const FetchProgress& start) const;
  // Returns the detour's rate over that of a direct connection, once both are known. For a late
  // detour, these are the means over the fetch.
  std::optional<double> GetSpeedup(const Detour& detour) const;
  bool IsSearching() const { return search_.GetTaskCount() > 0; }
  // Returns the mean rate each time that a fetch with much remaining has been late for a while.
  std::optional<double> UpdateLateness(NodeId source, Duration remaining_time);
  Task<> StartTrials(std::vector<ReadTarget> targets, RouteTable::Trial trial);
  void ReviewDetour(Detour& detour);
  void ReviewLateDetour(Detour& detour);
  void DropDetour(Detour& detour);
  void RememberDetour(const Detour& detour);

  const FetchServices& services_;
  ChunkQueue& queue_;
  FetchPath::Listener& listener_;
  const std::list<FetchPath>& direct_paths_;
  std::list<Detour> detours_;
  std::vector<NodeId> used_relays_;
  bool has_searched_for_bypass_ = false;
  std::optional<FetchProgress> lateness_start_;
  TaskGroup search_;
};

}  // namespace rostrum

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/future.h"
#include "cluster/leader_client.h"
#include "directory/leader_context.h"
#include "directory/runs/leader/step_loss_checker.h"
#include "protocol/run_messages.h"

namespace rostrum {

// Finds the newest complete steps from the counts of every shard. Its tasks fail with kUnavailable
// if a shard does not answer, if the result depends on an undecided version, or if steps complete
// and retire between the shards' answers.
class StepSearch {
 public:
  struct ResumeStep {
    std::optional<int64_t> step;       // The newest one that can be read, or regenerated.
    std::optional<int64_t> lost_step;  // The newest higher one that is complete with lost versions.
    // Set if the loss of a higher step is not final, and the LossPolicy is kFail. See
    // StepLossChecker.
    Status loss_error;
    Status recovery_error;  // kLost if there is no `step`, but a recovery may have lost one.
  };

  struct Floor {
    std::optional<int64_t> step;
    bool has_skipped_step = false;  // It could rise without a put, once versions become readable.
  };

  StepSearch(const LeaderContext& context, LeaderClient& leaders)
      : context_(context), leaders_(leaders) {}

  // Concurrent callers share a search that begins after all of them have called.
  Task<Result<std::optional<int64_t>>> FindCompleteStep(FindCompleteStepRequest request);
  // Judges each step by the name_count of its run, or by `name_count` if the stream has had none.
  Task<Result<ResumeStep>> FindResumeStep(BeginRunRequest request, bool is_fenced);
  // Returns the names that have put `step`, or none if they are many or some versions have retired.
  Task<Result<std::vector<std::string>>> ListStepNames(std::string stream, int64_t step);
  // Returns the `keep_steps`th readable step from `newest_complete_step` downwards.
  Task<Result<Floor>> FindFloor(std::string stream, int64_t newest_complete_step,
                                uint64_t keep_steps);
  // Examines one page of the live steps from `max_step` downwards, and returns those that fewer
  // than `name_count` names have put. Sets `max_step` to the start of the next page, if there is
  // one. Fails with kRetired if that depends on a step which a name has forgotten.
  Task<Result<std::vector<int64_t>>> FindIncompleteSteps(std::string stream, uint64_t name_count,
                                                         std::optional<int64_t>& max_step);
  // Sums the counts of the matching names. No name may match two `patterns`.
  Task<Result<PublisherCounts>> CountPublishers(std::vector<std::string> patterns,
                                                std::vector<int64_t> steps);

 private:
  struct Query {
    std::vector<std::string> patterns;
    uint64_t name_count = 0;
    bool uses_run_name_counts = true;
    bool is_fenced = false;  // No step completes during the search.
    int64_t max_step = kMaxStep;
    uint64_t step_count = 1;              // The search ends at this many usable steps.
    bool requires_readable_step = false;  // If false, a step that may become readable is usable.
    bool counts_lost_versions = false;    // Any step with enough versions is usable.
    std::set<NodeId> unresponsive_nodes;  // They count as suspects.
    LossPolicy loss_policy = LossPolicy::kFail;
    std::vector<Duration> start_times;  // See CountStepsRequest.
  };

  struct Outcome {
    std::optional<int64_t> step;
    bool is_decided = true;
    std::optional<int64_t> skipped_step;  // The newest that has enough versions, but is unusable.
    std::set<NodeId> holders;             // The nodes that make `step` readable.
    std::vector<LostStep> lost_steps;     // Those above `step`, newest first.
    bool precedes_recovery = false;       // See StepCount.
    std::map<ObjectId, std::string> inputs;  // Those that `step` needs for regeneration.
    bool precedes_skipped_versions = false;  // See StepCount.
    bool has_raced_retention = false;  // A higher step may have been complete at the start times.
    std::optional<RevocableLoss> revocable_loss;
  };

  // The fields of a FindCompleteStepRequest, from `pattern` on, without its epoch.
  using SearchKey = std::tuple<std::string, uint64_t, LossPolicy, bool>;
  using SharedResult = Future<Result<std::optional<int64_t>>>;

  Task<> RunSharedSearches(SearchKey key);
  Task<Result<ResumeStep>> FindUsableStep(const Query& query);
  // Returns an outcome above whose step none was complete when the search began.
  Task<Result<Outcome>> SearchBesideRetention(Query query);
  Task<Status> ReadLogTimes();
  Status CheckRecoveryLostNoStep(std::string_view pattern, const Outcome& outcome) const;
  // Returns a step only if its holders answer now. A failed node is not suspect at once.
  Task<Result<Outcome>> SearchVerifiedSteps(Query query);
  Task<std::set<NodeId>> FindUnresponsiveNodes(const std::set<NodeId>& nodes);
  // Adds a holder of each of the outcome's inputs, or of that input's own inputs if it awaits
  // regeneration too. Without one, the outcome becomes undecided.
  Task<Status> AddInputHolders(const Query& query, Outcome& outcome);
  // Erases the outputs of `step` that no worker could regenerate, because an input is lost.
  Task<Status> EraseUnregenerableOutputs(LostStep& step);
  Task<Result<bool>> AreInputsAvailable(std::map<ObjectId, std::string> inputs);
  Task<Result<Outcome>> SearchSteps(const Query& query);
  // Sums the replies, and omits the steps that some shard has not reached. Sets `next_max_step` if
  // there may be lower steps.
  Task<Result<StepCounts>> CountSteps(CountStepsRequest request,
                                      std::optional<int64_t>& next_max_step);
  // Adds every page of one shard to `total`.
  Task<Status> AddPublishers(CountPublishersRequest request, PublisherCounts& total);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  // Has the keys with a running search. The value is for the callers that await the next one.
  std::map<SearchKey, std::optional<SharedResult>> next_results_;
  std::vector<Duration> log_times_;  // By shard, from a recent read.
  TimePoint log_times_expiry_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace rostrum

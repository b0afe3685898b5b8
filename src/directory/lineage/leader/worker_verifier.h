#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "directory/lineage/leader/worker_table.h"

namespace rostrum {

enum class ProducerTrust : uint8_t {
  kAwaited,  // It is unverified, and its puts wait for its sample.
  kUnverified,
  kVerified,  // A worker that counts has reproduced one of its outputs.
};

// Decides which of a recipe's workers count as protection for the outputs in each stream (I18).
//
// A worker counts once it has passed a *check*: it has reproduced the stream's *reference*, which
// is a version that relies on the recipe or, if there is none, a recent output. Every worker runs
// one check when it starts. Further checks run only on a stream's *auditors*, which are one worker
// in each of as many domains as the stream needs, and a spare.
//
// Until the first mismatch, a recipe is taken to have one implementation: a verified worker also
// counts for a new stream. No output relies on the recipe before its producer is verified for that
// stream. A producer's puts wait for that once, and only if its sample can end soon.
class WorkerVerifier {
 public:
  static constexpr int kMaxAwaitedProducerCount = 128;

  WorkerVerifier(const LeaderContext& context, const WorkerTable& workers)
      : context_(context),
        workers_(workers),
        is_inherited_(workers.GetRecipeRow().trust != RecipeTrust::kUnverified) {}

  RecipeTrust GetWorkerTrust(WorkerId worker, const std::string& stream) const;
  RecipeAssessment AssessRecipe(const AssessRecipeRequest& request);
  void DescribeWorkers(RecipeStatus& status) const;

  // These return true if the stream had no reference, so that idle workers may now have a check.
  bool OfferDependent(const RecipeJob& job, RaftGroupId output_shard);
  bool OfferOutput(const RecipeJob& job, ClientId producer);
  // Returns the check that `worker` should run now, or null.
  const RecipeJob* TakeCheck(const WorkerEntry& worker);

  ProducerTrust GetProducerTrust(const std::string& stream, ClientId producer) const;
  void MarkProducerVerified(const std::string& stream, ClientId producer);

  // Returns the change of trust that `report` proves. Commit it before accepting the report.
  std::optional<RecordTrustCommand> AssessReport(const WorkerReport& report) const;
  // Call it for every job that ends, of any kind.
  void RecordOutcome(WorkerId worker, const JobAssignment& assignment, JobOutcome outcome);
  // Returns true if no stream remains.
  bool RemoveExpiredEntries();

 private:
  struct Reference {
    RecipeJob job;
    std::optional<RaftGroupId> dependent_shard;  // Set if the version relies on the recipe.
    std::optional<ClientId> producer;            // Set otherwise.
  };

  // One worker's checks of one stream.
  struct CheckState {
    TimePoint due_time;
    bool has_failed = false;           // Its last execution raised an error.
    std::optional<ClientId> producer;  // Of the last reference that it ran.
    bool is_first_check = false;       // It runs a check, and was not verified before.
  };

  struct Stream {
    std::optional<Reference> reference;
    TimePoint reference_expiry;  // Of a dependent reference, unless its shard reports it again.
    TimePoint expiry;
    std::map<WorkerId, CheckState> checks;
    std::map<DomainId, WorkerId> auditors;
    std::set<ClientId> verified_producers;
    std::map<ClientId, TimePoint> wait_end_times;  // Of the unverified producers.
  };

  // Returns null at the limit of streams, and for a stream that has mismatched.
  Stream* OpenStream(const std::string& name);
  // Returns true if the puts of `producer` wait for its sample, or begin to wait now.
  bool AdmitWaitingProducer(Stream& stream, ClientId producer);
  uint32_t GetAuditorLimit(const std::string& stream) const;
  TimePoint MakeAuditTime() const;
  bool HasFailed(WorkerId worker, const std::string& stream) const;
  bool IsTrusted(WorkerId worker, const std::string& stream) const;
  uint32_t CountDomains(const std::string& stream) const;
  RecipeTrust GetStreamTrust(const std::string& stream) const;
  // True unless the worker is known to compute other bytes than `stream.reference`.
  bool MayReproduce(WorkerId worker, const std::string& name, const Stream& stream) const;
  // Returns true if `worker` is, or has become, an auditor of the stream.
  bool JoinAuditors(WorkerId worker, DomainId domain, const std::string& name, Stream& stream);

  const LeaderContext& context_;
  const WorkerTable& workers_;
  const bool is_inherited_;  // Versions may have come to rely on the recipe before this object.
  std::map<std::string, Stream> streams_;
  uint64_t matched_sample_count_ = 0;
  TimePoint sampling_end_time_;  // The estimate for the samples of all waiting producers.
};

}  // namespace rostrum

#include "directory/lineage/leader/worker_verifier.h"

#include <algorithm>
#include <utility>

namespace rostrum {
namespace {

constexpr size_t kMaxProducerCount = 16384;
// An auditor repeats its check, because the program behind a worker can change. The interval is at
// least this many failure timeouts, and keeps the checks at 1% of its time.
constexpr int kAuditFailureTimeouts = 15;
constexpr int kAuditPauseFactor = 99;

}  // namespace

RecipeTrust WorkerVerifier::GetWorkerTrust(WorkerId worker, const std::string& stream) const {
  const auto& worker_trust = workers_.GetRecipeRow().worker_trust;
  const auto streams = worker_trust.find(worker);
  if (streams == worker_trust.end()) return RecipeTrust::kUnverified;
  const auto trust = streams->second.find(stream);
  return trust == streams->second.end() ? RecipeTrust::kUnverified : trust->second;
}

RecipeAssessment WorkerVerifier::AssessRecipe(const AssessRecipeRequest& request) {
  using enum RecipeAssessment;
  Stream* stream = OpenStream(request.stream);
  if (stream == nullptr || CountDomains(request.stream) < request.replica_count)
    return kInsufficient;
  if (stream->verified_producers.contains(request.producer)) return kSufficient;
  return AdmitWaitingProducer(*stream, request.producer) ? kAwaitsSample : kInsufficient;
}

bool WorkerVerifier::AdmitWaitingProducer(Stream& stream, ClientId producer) {
  const EventLoop& loop = context_.loop();
  std::map<ClientId, TimePoint>& end_times = stream.wait_end_times;
  if (end_times.contains(producer)) return !loop.HasPassed(end_times.at(producer));
  const Duration timeout = context_.GetFailureTimeout();
  const TimePoint sample_end_time =
      std::max(sampling_end_time_, loop.GetTime()) +
      std::max(workers_.GetLongestRunTime(), timeout / kMaxAwaitedProducerCount);
  if (sample_end_time > loop.MakeDeadline(timeout)) return false;
  sampling_end_time_ = sample_end_time;
  if (end_times.size() >= kMaxProducerCount) end_times.clear();  // Most of them have exited.
  end_times[producer] = loop.MakeDeadline(timeout);
  return true;
}

void WorkerVerifier::DescribeWorkers(RecipeStatus& status) const {
  const RecipeRow& row = workers_.GetRecipeRow();
  std::set<DomainId> domains;
  for (const auto& [id, worker] : workers_.entries()) {
    if (workers_.IsAlive(worker) && !worker.is_leaving) ++status.worker_count;
    const std::optional<DomainId> domain = workers_.FindServedDomain(worker);
    const auto streams = row.worker_trust.find(id);
    if (!domain || domains.contains(*domain) || streams == row.worker_trust.end()) continue;
    for (const auto& [stream, trust] : streams->second) {
      if (IsTrusted(id, stream)) domains.insert(*domain);
    }
  }
  status.worker_domain_count = domains.size();
  status.matched_sample_count = matched_sample_count_;
  for (const auto& stream : streams_) {
    const std::string& name = stream.first;
    RecipeStreamStatus& stream_status = status.streams[name];
    stream_status.worker_domain_count = CountDomains(name);
    stream_status.has_trusted_worker =
        std::ranges::any_of(workers_.entries(), [&](const auto& entry) {
          return workers_.IsServing(entry.second) && IsTrusted(entry.first, name);
        });
    stream_status.trust = GetStreamTrust(name);
    // Another campaign's mismatch says nothing about this stream.
    if (stream_status.trust == RecipeTrust::kVerified) status.trust = RecipeTrust::kVerified;
  }
}

// One shard's oldest dependent stays the reference for as long as that shard has any.
bool WorkerVerifier::OfferDependent(const RecipeJob& job, RaftGroupId output_shard) {
  Stream* stream = OpenStream(job.GetStream());
  if (stream == nullptr) return false;
  const bool is_first = !stream->reference;
  if (is_first || stream->reference->dependent_shard.value_or(output_shard) == output_shard ||
      context_.loop().HasPassed(stream->reference_expiry)) {
    stream->reference = {.job = job, .dependent_shard = output_shard};
    stream->reference_expiry = context_.loop().MakeDeadline(GetReportLifetime(context_));
  }
  return is_first;
}

bool WorkerVerifier::OfferOutput(const RecipeJob& job, ClientId producer) {
  Stream* stream = OpenStream(job.GetStream());
  if (stream == nullptr) return false;
  // After the reference expires, another shard's report needs time to arrive.
  const bool may_have_dependents =
      !context_.loop().HasPassed(stream->reference_expiry + GetReportLifetime(context_)) ||
      (workers_.IsDiscovering() && is_inherited_);
  if (may_have_dependents) return false;
  return !std::exchange(stream->reference, Reference{.job = job, .producer = producer});
}

const RecipeJob* WorkerVerifier::TakeCheck(const WorkerEntry& worker) {
  const std::optional<DomainId> domain = workers_.FindServedDomain(worker);
  if (!domain) return nullptr;
  const bool is_new = !workers_.GetRecipeRow().worker_trust.contains(worker.id);
  for (auto& [name, stream] : streams_) {
    if (!stream.reference || workers_.GetRecipeRow().HasMismatched(name)) continue;
    const bool is_verified = GetWorkerTrust(worker.id, name) == RecipeTrust::kVerified;
    const auto state = stream.checks.find(worker.id);
    const bool is_untried = state == stream.checks.end();
    const bool is_due = is_untried || context_.loop().HasPassed(state->second.due_time);
    if (!is_due || !MayReproduce(worker.id, name, stream)) continue;
    if (!JoinAuditors(worker.id, *domain, name, stream) && !(is_new && is_untried)) continue;

    CheckState& check = stream.checks[worker.id];
    if (is_untried && is_verified) {  // By an earlier leader.
      check.due_time = MakeAuditTime();
      continue;
    }
    // RecordOutcome replaces this time, unless the result never arrives.
    check.due_time = context_.loop().MakeDeadline(context_.GetFailureTimeout());
    check.producer = stream.reference->producer;
    check.is_first_check = !is_verified;
    return &stream.reference->job;
  }
  return nullptr;
}

ProducerTrust WorkerVerifier::GetProducerTrust(const std::string& stream, ClientId producer) const {
  const auto entry = streams_.find(stream);
  if (entry == streams_.end()) return ProducerTrust::kUnverified;
  if (entry->second.verified_producers.contains(producer)) return ProducerTrust::kVerified;
  const auto wait = entry->second.wait_end_times.find(producer);
  const bool is_waiting =
      wait != entry->second.wait_end_times.end() && !context_.loop().HasPassed(wait->second);
  return is_waiting ? ProducerTrust::kAwaited : ProducerTrust::kUnverified;
}

void WorkerVerifier::MarkProducerVerified(const std::string& stream, ClientId producer) {
  const auto entry = streams_.find(stream);
  if (entry == streams_.end()) return;
  std::set<ClientId>& producers = entry->second.verified_producers;
  if (producers.size() >= kMaxProducerCount) producers.clear();  // Most of them have exited.
  producers.insert(producer);
  entry->second.wait_end_times.erase(producer);
}

std::optional<RecordTrustCommand> WorkerVerifier::AssessReport(const WorkerReport& report) const {
  const std::string& stream = report.last_assignment.stream;
  const RecipeTrust trust = GetWorkerTrust(report.worker, stream);
  RecordTrustCommand command{
      .recipe = workers_.recipe(), .trust = trust, .worker = report.worker, .stream = stream};
  if (report.result.outcome == JobOutcome::kMismatch) {
    command.trust = RecipeTrust::kMismatched;
  } else if (report.result.outcome == JobOutcome::kReproduced) {
    const WorkerEntry* worker = workers_.FindLiveWorker(report.worker);
    const bool is_own_assignment = worker != nullptr && worker->assignment &&
                                   worker->assignment->id == report.last_assignment.id;
    // The previous leader may have failed before it recorded the result.
    const bool is_inherited_result = worker == nullptr && workers_.IsDiscovering();
    if (is_own_assignment || is_inherited_result) command.trust = RecipeTrust::kVerified;
    if (is_own_assignment)
      command.run_time = context_.loop().GetTime() - worker->assignment->start_time;
  }
  if (command.trust == trust || workers_.GetRecipeRow().HasMismatched(stream)) return std::nullopt;
  command.expired_workers = workers_.ListExpiredWorkers();
  return command;
}

void WorkerVerifier::RecordOutcome(WorkerId worker, const JobAssignment& assignment,
                                   JobOutcome outcome) {
  if (assignment.is_sample && outcome == JobOutcome::kReproduced) ++matched_sample_count_;
  const auto entry = streams_.find(assignment.stream);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  CheckState& check = stream.checks[worker];
  const bool is_first_check = std::exchange(check.is_first_check, false);
  if (outcome == JobOutcome::kAborted) {
    if (!assignment.is_sample) return;
    // An input has retired. The next report or put brings another reference.
    if (stream.reference && stream.reference->job.output.id == assignment.output) {
      stream.reference.reset();
    }
    if (is_first_check) check.due_time = {};
    check.producer.reset();
    return;
  }
  if (outcome == JobOutcome::kReproduced && is_first_check && check.producer) {
    // The workers that were verified with another producer's output may have other code.
    for (auto& [other_worker, other] : stream.checks) {
      if (other.producer != check.producer) other.due_time = {};
    }
  } else if (outcome != JobOutcome::kReproduced && !check.has_failed &&
             workers_.GetRecipeRow().worker_trust.contains(worker)) {
    // Its behavior may have changed, possibly through a file that all workers share.
    for (auto& [name, other_stream] : streams_) {
      for (auto& [other_worker, other] : other_stream.checks) other.due_time = {};
    }
  }
  check.has_failed = outcome == JobOutcome::kFailed;
  check.due_time = outcome == JobOutcome::kReproduced
                       ? MakeAuditTime()
                       : context_.loop().MakeDeadline(context_.GetFailureTimeout() +
                                                      workers_.GetLongestRunTime());
}

bool WorkerVerifier::RemoveExpiredEntries() {
  std::erase_if(streams_,
                [&](const auto& entry) { return context_.loop().HasPassed(entry.second.expiry); });
  for (auto& [name, stream] : streams_) {
    std::erase_if(stream.checks,
                  [&](const auto& entry) { return !workers_.entries().contains(entry.first); });
  }
  return streams_.empty();
}

WorkerVerifier::Stream* WorkerVerifier::OpenStream(const std::string& name) {
  if (streams_.size() >= RecipeRow::kMaxStreamCount && !streams_.contains(name)) return nullptr;
  if (workers_.GetRecipeRow().HasMismatched(name)) return nullptr;
  Stream& stream = streams_[name];
  stream.expiry = MakeAuditTime();
  return &stream;
}

uint32_t WorkerVerifier::GetAuditorLimit(const std::string& stream) const {
  return context_.view().map().GetProtection(stream).replica_count + 1;
}

TimePoint WorkerVerifier::MakeAuditTime() const {
  return context_.loop().MakeDeadline(
      std::max<Duration>(kAuditFailureTimeouts * context_.GetFailureTimeout(),
                         kAuditPauseFactor * std::ssize(streams_) * workers_.GetLongestRunTime()));
}

bool WorkerVerifier::HasFailed(WorkerId worker, const std::string& stream) const {
  const auto entry = streams_.find(stream);
  if (entry == streams_.end()) return false;
  const auto check = entry->second.checks.find(worker);
  return check != entry->second.checks.end() && check->second.has_failed;
}

bool WorkerVerifier::IsTrusted(WorkerId worker, const std::string& stream) const {
  const RecipeRow& row = workers_.GetRecipeRow();
  const bool is_verified = row.trust == RecipeTrust::kVerified
                               ? row.worker_trust.contains(worker)
                               : GetWorkerTrust(worker, stream) == RecipeTrust::kVerified;
  return is_verified && !row.HasMismatched(stream) && !HasFailed(worker, stream);
}

uint32_t WorkerVerifier::CountDomains(const std::string& stream) const {
  const uint32_t limit = GetAuditorLimit(stream);
  DomainList domains;
  for (const auto& [id, worker] : workers_.entries()) {
    const std::optional<DomainId> domain = workers_.FindServedDomain(worker);
    if (!domain || std::ranges::count(domains, *domain) > 0 || !IsTrusted(id, stream)) continue;
    domains.push_back(*domain);
    if (domains.size() == limit) break;
  }
  return domains.size();
}

RecipeTrust WorkerVerifier::GetStreamTrust(const std::string& stream) const {
  if (workers_.GetRecipeRow().HasMismatched(stream)) return RecipeTrust::kMismatched;
  RecipeTrust stream_trust = RecipeTrust::kUnverified;
  for (const auto& [id, worker] : workers_.entries()) {
    if (!workers_.IsAlive(worker)) continue;
    const RecipeTrust trust = GetWorkerTrust(id, stream);
    if (trust == RecipeTrust::kVerified) return trust;
    stream_trust = std::max(stream_trust, trust);
  }
  return stream_trust;
}

// A worker with new code is checked again once the outputs of the old code have their replicas, and
// another producer has put.
bool WorkerVerifier::MayReproduce(WorkerId worker, const std::string& name,
                                  const Stream& stream) const {
  if (GetWorkerTrust(worker, name) != RecipeTrust::kMismatched) return true;
  const std::optional<ClientId> producer = stream.reference.value().producer;
  const auto check = stream.checks.find(worker);
  return producer && (check == stream.checks.end() || check->second.producer != producer);
}

bool WorkerVerifier::JoinAuditors(WorkerId worker, DomainId domain, const std::string& name,
                                  Stream& stream) {
  std::erase_if(stream.auditors, [&](const auto& entry) {
    const WorkerEntry* auditor = workers_.FindLiveWorker(entry.second);
    return auditor == nullptr || workers_.FindServedDomain(*auditor) != entry.first ||
           HasFailed(auditor->id, name) ||
           GetWorkerTrust(auditor->id, name) == RecipeTrust::kMismatched;
  });
  if (stream.auditors.size() < GetAuditorLimit(name)) stream.auditors.try_emplace(domain, worker);
  const auto auditor = stream.auditors.find(domain);
  return auditor != stream.auditors.end() && auditor->second == worker;
}

}  // namespace rostrum

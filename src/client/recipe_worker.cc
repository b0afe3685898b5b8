#include "client/recipe_worker.h"

#include <cxxabi.h>

#include <exception>

#include "base/checksum.h"
#include "client/background_thread.h"
#include "client/client_impl.h"
#include "client/get/object_loader.h"
#include "client/memory/element_padding.h"
#include "protocol/input_identity.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr size_t kMaxMessageBytes = 1024;
// Bound the time that Close takes after the space has stopped, and while replication is stuck.
constexpr Duration kLeavingReportTimeout = std::chrono::seconds(3);
constexpr Duration kConnectionProbeTimeout = std::chrono::seconds(2);
constexpr Duration kMaxLeavingTime = std::chrono::seconds(60);

uint64_t ComputePayloadChecksum(const client::EncodedPayload& payload) {
  Bytes buffer(std::min(payload.size, kMaxChunkBytes));
  std::vector<uint64_t> checksums;
  for (uint64_t offset = 0; offset < payload.size; offset += kMaxChunkBytes) {
    const uint64_t length = std::min(payload.size - offset, kMaxChunkBytes);
    checksums.push_back(
        payload.memory.ReadWithChecksum(offset, MutableByteView(buffer).first(length)));
  }
  return CombineChecksums(checksums, kMaxChunkBytes, payload.size);
}

// True if an error in reading an input says nothing about the worker.
bool IsJobObsolete(ErrorCode code) {
  return code == ErrorCode::kRetired || code == ErrorCode::kNotFound || code == ErrorCode::kLost ||
         code == ErrorCode::kCancelled;
}

}  // namespace

RecipeWorker::Impl::Impl(std::shared_ptr<client::Session> session, std::string recipe)
    : session_(std::move(session)),
      report_{std::move(recipe), WorkerId{client::GenerateRandomId()}} {}

Status RecipeWorker::Impl::Start(client::CallContext& call) {
  // A job in this reply is sent again in the next.
  ROSTRUM_RETURN_IF_ERROR(session_->connections->Call(session::ReportWorkerRequest{report_}, call));
  return client::StartBackgroundThread("rostrum-worker",
                                       [self = shared_from_this()] { self->SendReports(); });
}

void RecipeWorker::Impl::BeginLeaving() {
  const std::lock_guard lock(mutex_);
  is_leaving_ = true;
  changed_.notify_all();
}

void RecipeWorker::Impl::FinishLeaving(client::CallContext& call) {
  client::CallContext wait =
      call.WithDeadline(std::min(call.deadline(), Clock::now() + kMaxLeavingTime));
  std::unique_lock lock(mutex_);
  std::ignore = wait.WaitUntil(lock, changed_, [this] { return is_stopped_.load(); });
  is_stopped_ = true;
  changed_.notify_all();
  // The caller may destroy what the function uses, unless the function is the caller.
  std::ignore = wait.WaitUntil(lock, changed_, [this] {
    return !task_thread_ || task_thread_ == std::this_thread::get_id();
  });
}

void RecipeWorker::Impl::RunTasks(const RecipeFunction& function) {
  std::unique_lock lock(mutex_);
  task_thread_ = std::this_thread::get_id();
  lock.unlock();
  while (true) {
    const Result<RecipeTask> task = TakeTask();
    if (!task.ok()) break;
    try {
      const Status status = function(*task, std::bind_front(&Impl::SubmitOutput, this));
      // This has no effect after an output.
      FinishJob(JobOutcome::kFailed,
                status.ok() ? "the function submitted no output" : status.message());
    } catch (const std::exception& error) {
      FinishJob(JobOutcome::kFailed, error.what());
    } catch (const abi::__forced_unwind&) {
      throw;  // glibc aborts the process if the unwinding of pthread_exit is not resumed.
    } catch (...) {
      FinishJob(JobOutcome::kFailed, "the function threw an exception that is no std::exception");
    }
  }
  lock.lock();
  task_thread_.reset();
  changed_.notify_all();
}

void RecipeWorker::Impl::SendReports() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    const bool is_leaving = report_.is_leaving = is_leaving_;
    const session::ReportWorkerRequest request{report_};
    lock.unlock();
    client::CallContext call({is_leaving ? kLeavingReportTimeout : kDefaultTimeout,
                              [&] { return is_leaving != is_leaving_; }});
    auto reply = session_->connections->Call(request, call);
    // While a node answers, the shard may only be electing a leader.
    const bool has_space_ended =
        !reply.ok() &&
        (is_leaving ? !ProbeConnection().ok() : ProbeConnection().code() == ErrorCode::kCancelled);
    lock.lock();
    if (reply.ok()) {
      FollowInstruction(lock, std::move(reply->message));
    } else if (has_space_ended) {
      is_stopped_ = true;
    } else {
      changed_.wait_for(lock, client::kCheckInterval, [&] { return is_leaving != is_leaving_; });
    }
  }
  changed_.notify_all();
}

Status RecipeWorker::Impl::ProbeConnection() const {
  client::CallContext call({kConnectionProbeTimeout});
  return session_->connections->GetConnection(call).status();
}

void RecipeWorker::Impl::FollowInstruction(std::unique_lock<std::mutex>& lock,
                                           WorkerInstruction instruction) {
  if (instruction.may_exit) is_stopped_ = true;
  should_abort_sample_ = instruction.should_abort_sample;
  if (instruction.job && !report_.IsBusy()) {
    assigned_job_ = std::move(instruction.job);
    report_.last_assignment = instruction.assignment;
    report_.result = {};
    changed_.notify_all();
  }
  // The shard delays only its replies to idle workers that stay.
  if (report_.is_leaving) {
    changed_.wait_for(lock, client::kCheckInterval, [this] { return is_stopped_.load(); });
  } else {
    changed_.wait_for(lock, instruction.report_interval,
                      [this] { return !report_.IsBusy() || is_leaving_; });
  }
}

Result<RecipeTask> RecipeWorker::Impl::TakeTask() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return assigned_job_ || is_stopped_; });
    if (is_stopped_)
      return Status(ErrorCode::kCancelled, "the client is closed, or its space was deleted");
    const RecipeJob job = std::exchange(assigned_job_, std::nullopt).value();
    running_job_ = job;
    lock.unlock();
    Result<RecipeTask> task = LoadInputs(job);
    if (task.ok()) return task;
    FinishJob(IsJobObsolete(task.code()) ? JobOutcome::kAborted : JobOutcome::kFailed,
              task.status().message());
  }
}

Result<RecipeTask> RecipeWorker::Impl::LoadInputs(const RecipeJob& job) {
  RecipeTask task{.parameters = job.lineage.parameters};
  const std::vector<RunId>& runs = job.pins ? job.pins->input_runs : job.input_runs;
  while (task.inputs.size() < job.lineage.inputs.size()) {
    Result<Object> input = LoadInput(job, task.inputs.size());
    ROSTRUM_RETURN_IF_ERROR(input);
    if (task.inputs.size() < runs.size()) input->info.run = runs[task.inputs.size()];
    task.inputs.push_back(std::move(*input));
  }
  return task;
}

// Version numbers restart after the deletion of a stream, so they do not identify an input.
Result<Object> RecipeWorker::Impl::LoadInput(const RecipeJob& job, size_t index) {
  const auto& [name, version] = job.lineage.inputs[index];
  client::CallContext call = MakeCallContext();
  call.ExemptTransfers();
  GetOptions options{.selector = {version}};
  const std::vector<ObjectId>& objects = job.pins ? job.pins->inputs : job.input_objects;
  if (index < objects.size()) {
    return client::GetObject(*session_, name, options, call, objects[index]);
  }
  const std::optional<uint64_t> checksum =
      index < job.input_checksums.size() ? job.input_checksums[index] : std::nullopt;
  if (!checksum) options.epoch = 0;
  Result<Object> input = client::GetObject(*session_, name, options, call, std::nullopt);
  if (!input.ok() || !checksum || GetInputIdentity(input->info).Matches(*checksum)) return input;
  return MakeError(ErrorCode::kNotFound, "version {} of name {:?} was deleted with its stream",
                   version, name);
}

Status RecipeWorker::Impl::SubmitOutput(const Payload& output) {
  std::unique_lock lock(mutex_);
  const std::optional<RecipeJob> job = running_job_;
  lock.unlock();
  if (!job) return {};
  Result<client::EncodedPayload> payload = client::EncodePayload(output);
  uint64_t checksum = payload.ok() ? ComputePayloadChecksum(*payload) : 0;
  // A put clears the padding, but that of a release before 0.5 stored it as the recipe left it.
  if (payload.ok() && checksum != job->checksum && client::HasElementPadding(payload->arrays)) {
    payload = client::CopyWithClearedPadding(*payload);
    if (payload.ok()) checksum = ComputePayloadChecksum(*payload);
  }
  if (!payload.ok()) {
    FinishJob(JobOutcome::kFailed, payload.status().message());
    return payload.status();
  }
  if (checksum != job->checksum || payload->size != job->output.size) {
    FinishJob(
        JobOutcome::kMismatch,
        fmt::format("the output has {} bytes and checksum {:016x}, but {:?} was put with {} "
                    "bytes and checksum {:016x}",
                    payload->size, checksum, job->output.name, job->output.size, job->checksum));
    return {};
  }
  const Status status = job->pins ? StoreOutput(*job, *payload) : Status();
  const JobOutcome failure =
      status.code() == ErrorCode::kBackpressure ? JobOutcome::kNoCapacity : JobOutcome::kAborted;
  FinishJob(status.ok() ? JobOutcome::kReproduced : failure, status.message());
  return {};
}

Status RecipeWorker::Impl::StoreOutput(const RecipeJob& job,
                                       const client::EncodedPayload& payload) {
  const auto put = client::PutOperation::Create(session_, job.output.name, payload, {});
  ROSTRUM_RETURN_IF_ERROR(put);
  (*put)->SetRegeneratedObject(job.output.id, job.regeneration);
  (*put)->EnterOrder();
  client::CallContext call({kDefaultTimeout, [this] { return is_stopped_.load(); }});
  call.ExemptTransfers();
  return (*put)->Finish(call).status();
}

void RecipeWorker::Impl::FinishJob(JobOutcome outcome, std::string_view message) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(running_job_, std::nullopt)) return;
  report_.result = {
      outcome, fmt::format("recipe {:?}: {}", report_.recipe, message.substr(0, kMaxMessageBytes))};
  changed_.notify_all();
}

client::CallContext RecipeWorker::Impl::MakeCallContext() const {
  return client::CallContext(
      {kDefaultTimeout, [this] { return is_stopped_ || should_abort_sample_; }});
}

Result<RecipeTask> RecipeWorker::TakeTask() { return impl_->TakeTask(); }

Status RecipeWorker::SubmitOutput(const Payload& output) { return impl_->SubmitOutput(output); }

void RecipeWorker::ReportFailure(std::string_view message) {
  impl_->FinishJob(JobOutcome::kFailed, message);
}

Result<RecipeWorker> Client::StartWorker(std::string_view recipe, const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRecipeName(recipe));
  auto worker = std::make_shared<RecipeWorker::Impl>(impl_->GetSession(), std::string(recipe));
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(worker->Start(context));
  impl_->AddWorker(worker);
  return RecipeWorker(std::move(worker));
}

Status Client::RegisterRecipe(std::string_view recipe, RecipeFunction function,
                              const CallOptions& call) {
  if (!function) return {ErrorCode::kInvalidArgument, "function is empty"};
  const Result<RecipeWorker> worker = StartWorker(recipe, call);
  ROSTRUM_RETURN_IF_ERROR(worker);
  return client::StartBackgroundThread(
      "rostrum-recipe",
      std::bind_front(&RecipeWorker::Impl::RunTasks, worker->impl_, std::move(function)));
}

}  // namespace rostrum

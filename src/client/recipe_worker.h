#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "client/memory/object_encoding.h"
#include "client/session.h"
#include "protocol/lineage_messages.h"
#include "rostrum/client.h"

namespace rostrum {

// A background thread reports to the recipe's shard, also while a task runs, and hands jobs to the
// thread that calls TakeTask. A forked child does not inherit the registration.
class RecipeWorker::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(std::shared_ptr<client::Session> session, std::string recipe);

  // Returns once the recipe's shard counts the worker.
  Status Start(client::CallContext& call);
  void BeginLeaving();
  // Waits until no version relies on the worker, or the space does not answer. Then stops it,
  // and waits for the function of RunTasks to return.
  void FinishLeaving(client::CallContext& call);

  // Passes each task to `function` until the worker stops.
  void RunTasks(const RecipeFunction& function);
  Result<RecipeTask> TakeTask();
  Status SubmitOutput(const Payload& output);
  // Ends the running job, if there is one.
  void FinishJob(JobOutcome outcome, std::string_view message);

 private:
  void SendReports();
  // Fails with kCancelled if the space was deleted, and with another code if no node answers.
  Status ProbeConnection() const;
  // Waits for as long as the worker has nothing new to report.
  void FollowInstruction(std::unique_lock<std::mutex>& lock, WorkerInstruction instruction);
  Result<RecipeTask> LoadInputs(const RecipeJob& job);
  Result<Object> LoadInput(const RecipeJob& job, size_t index);
  Status StoreOutput(const RecipeJob& job, const client::EncodedPayload& payload);
  client::CallContext MakeCallContext() const;

  const std::shared_ptr<client::Session> session_;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> should_abort_sample_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
  WorkerReport report_;
  std::optional<RecipeJob> assigned_job_;       // Until TakeTask.
  std::optional<RecipeJob> running_job_;        // From then until FinishJob.
  std::optional<std::thread::id> task_thread_;  // While it is in RunTasks.
};

}  // namespace rostrum

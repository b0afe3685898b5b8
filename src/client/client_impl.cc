#include "client/client_impl.h"

#include "base/host.h"
#include "client/recipe_worker.h"
#include "protocol/run_clients.h"

namespace rostrum {

Client::Impl::Impl(client::ConnectorOptions options)
    : options_(std::move(options)),
      fork_guard_(mutex_, {.in_child = [this] { client::AbandonInherited(state_); }}) {
  // The put table has its own ForkGuard, so GetState must not create it with `mutex_` held.
  client::PutTable::GetInstance();
}

Client::Impl::~Impl() {
  if (client::IsExitingDuringCall()) client::AbandonInherited(state_);
  if (!state_) return;
  client::CallScope scope;  // A destructor cannot be unwound.
  scope.Enter();
  client::CallContext put_call({.timeout = client::PutTable::GetInstance().GetExitTimeout()});
  std::ignore = GetAsyncPuts().WaitForSubmittedPuts(put_call);
  std::ignore = GetAsyncAcks().WaitForSubmittedAcks(put_call);
  client::CallContext call({.timeout = kNoTimeout});
  Disconnect(call);
}

Status Client::Impl::JoinSpace(client::CallContext& call) {
  client::ConnectionManager& connections = *GetSession()->connections;
  const auto connection = connections.GetConnection(call);
  ROSTRUM_RETURN_IF_ERROR(connection);
  options_.space_id = client::ComputeSpaceId(connections.GetSpaceAccess().token);
  may_be_restoring_ = !CheckRestoreIsFinished(options_.space).ok();
  const NodeContact& node = (*connection)->node();
  if (node.host == GetHostName()) RecordRunClient(options_.space, node.name);
  return {};
}

Status Client::Impl::CheckHasAllSteps() const {
  return may_be_restoring_ ? CheckRestoreIsFinished(options_.space) : Status();
}

Client::Impl::ProcessState& Client::Impl::GetState() {
  const std::lock_guard lock(mutex_);
  if (!state_) {
    state_ = std::make_unique<ProcessState>();
    // The named node may have died since another process connected to it.
    state_->session =
        std::make_shared<client::Session>(options_, /*waits_for_named_node=*/!options_.space_id);
    state_->async_acks =
        std::make_shared<client::AsyncAckQueue>(state_->session, state_->async_puts.get());
    if (is_closed_) state_->session->connections->Close();
  }
  return *state_;
}

void Client::Impl::AddWorker(std::shared_ptr<RecipeWorker::Impl> worker) {
  ProcessState& state = GetState();
  const std::lock_guard lock(mutex_);
  state.workers.push_back(std::move(worker));
}

void Client::Impl::StopWorkers(client::CallContext& call) {
  ProcessState& state = GetState();
  std::unique_lock lock(mutex_);
  const auto workers = std::exchange(state.workers, {});
  lock.unlock();
  for (const auto& worker : workers) worker->BeginLeaving();
  for (const auto& worker : workers) worker->FinishLeaving(call);
}

void Client::Impl::Close(const CallOptions& call) {
  if (client::IsExitingDuringCall()) return;
  client::CallScope scope;  // Unwinding would leave the client half closed.
  scope.Enter();
  client::CallContext context(call);
  // A put that is still running is cancelled, and reported as a failure.
  std::ignore = GetAsyncPuts().WaitForSubmittedPuts(context);
  std::ignore = GetAsyncAcks().WaitForSubmittedAcks(context);
  Disconnect(context);
}

void Client::Impl::Disconnect(client::CallContext& call) {
  StopWorkers(call);
  GetSession()->connections->Close();
  GetSession()->bulk_client.CloseIdleConnections();
  GetSession()->workers->Close();
  GetAsyncPuts().Close();
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
}

}  // namespace rostrum

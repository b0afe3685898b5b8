// The methods of Client that return no handle of their own: argument validation and dispatch.
#include "rostrum/client.h"

#include "client/binding_support.h"
#include "client/client_impl.h"
#include "client/get/batch_get.h"
#include "client/get/object_loader.h"
#include "client/memory/element_padding.h"
#include "client/name_states.h"
#include "client/pattern_check.h"
#include "client/version_scans.h"
#include "protocol/names.h"
#include "protocol/run_messages.h"
#include "protocol/stream_messages.h"

namespace rostrum {
namespace {

Status ValidateVersion(Version version) {
  if (version > 0) return {};
  return {ErrorCode::kInvalidArgument, "version is 0; versions are numbered from 1"};
}

Status ValidateSelector(const VersionSelector& selector) {
  const std::array is_set = {selector.version.has_value(), selector.step.has_value(),
                             selector.newer_than.has_value()};
  if (std::ranges::count(is_set, true) > 1) {
    return {ErrorCode::kInvalidArgument, "at most one of version, step and newer_than may be set"};
  }
  return selector.version ? ValidateVersion(*selector.version) : Status();
}

Result<session::AckRequest> MakeAckRequest(std::string_view name, Version version,
                                           std::string_view group) {
  ROSTRUM_RETURN_IF_ERROR(ValidateName(name));
  ROSTRUM_RETURN_IF_ERROR(ValidateVersion(version));
  ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(group));
  return session::AckRequest{std::string(name), std::string(group), version, version};
}

// Keeps a call that refuses or removes versions from overtaking the client's earlier puts.
Status WaitForEarlierPuts(Client::Impl& impl, const client::AsyncPutQueue::PutFilter& is_affected,
                          client::CallContext& context) {
  Status status = impl.GetAsyncPuts().WaitForSubmittedPuts(context, is_affected);
  if (status.code() != ErrorCode::kOutcomeUnknown) return status;
  return MakeError(ErrorCode::kUnavailable,
                   "the call had no effect, because it follows this client's earlier puts: {}",
                   status.message());
}

// Runs `remove_versions` after the client's earlier puts whose versions it removes.
Status RemoveAfterEarlierPuts(Client::Impl& impl,
                              const client::AsyncPutQueue::PutFilter& is_removed,
                              client::CallContext& context,
                              const std::function<Status()>& remove_versions) {
  return impl.GetAsyncPuts().RunRemoval(is_removed, [&]() -> Status {
    ROSTRUM_RETURN_IF_ERROR(WaitForEarlierPuts(impl, is_removed, context));
    return remove_versions();
  });
}

// Prepares the next attempt of a rollback. If no shard has sent an event since `clocks` were read,
// the rollback keeps their log times, and so still exempts the puts that have committed since.
// It fails if one of those had a sequence: once that has retired, the rollback would forget it.
Status RenewClocks(std::vector<ShardClock> current_clocks, Duration remaining_call_time,
                   std::vector<ShardClock>& clocks) {
  const bool has_same_holds =
      std::ranges::equal(clocks, current_clocks, {}, &ShardClock::hold_id, &ShardClock::hold_id);
  for (size_t index = 0; index < current_clocks.size(); ++index) {
    ShardClock& clock = current_clocks[index];
    clock.remaining_call_time = remaining_call_time;
    if (!has_same_holds) continue;
    if (clock.admitted_put_count != clocks[index].admitted_put_count) {
      return {ErrorCode::kUnavailable,
              "the rollback had no effect: it was delayed until a later put with a sequence had "
              "committed; repeat the call to retire that put too"};
    }
    clock.applied_epoch = clocks[index].applied_epoch;
    clock.log_time = clocks[index].log_time;
  }
  clocks = std::move(current_clocks);
  return {};
}

// Each attempt checks `required_run` after it has learned its `known_change_count`.
Status SendStreamChange(Client::Impl& impl, std::string_view stream, session::StreamChange change,
                        std::optional<RunId> required_run, client::CallContext& context) {
  session::ChangeStreamRequest request{.id = impl.GetSession()->put_sequencer.CreateId(),
                                       .stream = std::string(stream),
                                       .change = std::move(change)};
  while (true) {
    if (required_run) {
      const Result<RunState> state = impl.Call(session::GetRunRequest{request.stream}, context);
      ROSTRUM_RETURN_IF_ERROR(state);
      if (state->run.id != required_run) {
        return MakeError(ErrorCode::kFenced, "stream {:?} is in run {}, not in run {}", stream,
                         state->run.id, *required_run);
      }
    }
    const Result<session::ChangeStreamReply> reply = impl.Call(request, context);
    if (!reply.ok() || !reply->retry_change_count) return reply.status();
    request.known_change_count = *reply->retry_change_count;
  }
}

Status ChangeStream(Client::Impl& impl, std::string_view stream,
                    const session::StreamChange& change, const CallOptions& call,
                    std::optional<RunId> required_run = std::nullopt) {
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream));
  client::CallContext context(call);
  const auto is_in_stream = [&](std::string_view name, std::optional<int64_t> /*step*/) {
    return GetStreamName(name) == stream;
  };
  const auto send_change = [&] {
    return SendStreamChange(impl, stream, change, required_run, context);
  };
  if (std::holds_alternative<session::StreamDeletion>(change)) {
    return RemoveAfterEarlierPuts(impl, is_in_stream, context, send_change);
  }
  if (std::holds_alternative<session::StreamClosure>(change)) {
    ROSTRUM_RETURN_IF_ERROR(WaitForEarlierPuts(impl, is_in_stream, context));
  }
  return send_change();
}

Result<std::unique_ptr<client::PutOperation>> CreatePut(Client::Impl& impl, std::string_view name,
                                                        const Payload& payload,
                                                        const PutOptions& options) {
  Result<client::EncodedPayload> encoded = client::EncodePayload(payload);
  if (encoded.ok() && options.single_replica && client::HasElementPadding(encoded->arrays))
    encoded = client::CopyWithClearedPadding(*encoded);
  ROSTRUM_RETURN_IF_ERROR(encoded);
  auto put = client::PutOperation::Create(impl.GetSession(), name, *encoded, options);
  if (put.ok()) (*put)->EnterOrder();
  return put;
}

Result<Object> ValidateAndGet(Client::Impl& impl, std::string_view name, const GetOptions& options,
                              client::CallContext& context) {
  ROSTRUM_RETURN_IF_ERROR(ValidateName(name));
  ROSTRUM_RETURN_IF_ERROR(ValidateSelector(options.selector));
  return client::GetObject(*impl.GetSession(), name, options, context);
}

}  // namespace

Result<Client> Client::Connect(const ConnectOptions& options, const CallOptions& call) {
  const Result<std::filesystem::path> space = ResolveSpacePath(options.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  auto impl = std::make_shared<Impl>(
      client::ConnectorOptions{*space, options.node, options.use_shared_memory});
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(impl->JoinSpace(context));
  return Client(std::move(impl));
}

uint64_t client::GetSpaceId(Client& client) { return NameStateAccess::GetImpl(client).space_id(); }

Client client::RecreateClient(const ConnectOptions& options, uint64_t space_id) {
  return Client(std::make_shared<Client::Impl>(
      ConnectorOptions{.space = options.space,
                       .node = options.node,
                       .use_shared_memory = options.use_shared_memory,
                       .space_id = space_id}));
}

void Client::Close(const CallOptions& call) { impl_->Close(call); }

Status client::StopWorkers(Client& client, const CallOptions& call) {
  Client::Impl& impl = NameStateAccess::GetImpl(client);
  CallContext context(call);
  CallContext put_call =
      context.WithDeadline(AddTimeout(Clock::now(), PutTable::GetInstance().GetExitTimeout()));
  std::ignore = impl.GetAsyncPuts().WaitForSubmittedPuts(put_call);
  impl.StopWorkers(context);
  return {};
}

Status Client::Flush(const CallOptions& call) {
  if (client::IsExitingDuringCall())
    return {ErrorCode::kCancelled, "exit interrupted another call"};
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(impl_->GetAsyncPuts().WaitForSubmittedPuts(context));
  ROSTRUM_RETURN_IF_ERROR(impl_->GetAsyncAcks().WaitForSubmittedAcks(context));
  return impl_->GetAsyncPuts().TakeFailure();
}

Status Client::CreateStream(std::string_view stream, const StreamOptions& options,
                            const CallOptions& call) {
  return ChangeStream(*impl_, stream, options, call);
}

Status Client::UpdateStream(std::string_view stream, const StreamUpdate& update,
                            const CallOptions& call) {
  return ChangeStream(*impl_, stream, update, call);
}

Status Client::CloseStream(std::string_view stream, const CallOptions& call) {
  return ChangeStream(*impl_, stream, session::StreamClosure{}, call);
}

Status Client::ReopenStream(std::string_view stream, const CallOptions& call) {
  return ChangeStream(*impl_, stream, session::StreamReopening{}, call);
}

Result<StreamInfo> Client::GetStream(std::string_view stream, const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream));
  return impl_->Call(session::GetStreamRequest{std::string(stream)}, call);
}

Status Client::DeleteStream(std::string_view stream, const CallOptions& call) {
  return ChangeStream(*impl_, stream, session::StreamDeletion{}, call);
}

Result<VersionInfo> Client::Put(std::string_view name, const Payload& payload,
                                const PutOptions& options, const CallOptions& call) {
  client::CallContext context(call);
  const auto put = CreatePut(*impl_, name, payload, options);
  ROSTRUM_RETURN_IF_ERROR(put);
  return (*put)->Finish(context);
}

Result<PutFuture> Client::PutAsync(std::string_view name, const Payload& payload,
                                   const PutOptions& options, const CallOptions& call) {
  client::CallContext context(call);
  auto put = CreatePut(*impl_, name, payload, options);
  ROSTRUM_RETURN_IF_ERROR(put);
  return impl_->GetAsyncPuts().Submit(std::move(*put), context);
}

Status client::NameStateAccess::ChangeStream(Client& client, std::string_view stream,
                                             const session::StreamChange& change,
                                             const CallOptions& call) {
  return rostrum::ChangeStream(*client.impl_, stream, change, call);
}

Status client::NameStateAccess::CloseRun(Client& client, std::string_view stream, RunId run,
                                         const CallOptions& call) {
  return rostrum::ChangeStream(*client.impl_, stream, session::StreamClosure{}, call, run);
}

Result<PutFuture> client::NameStateAccess::RestoreVersion(Client& client, std::string_view name,
                                                          const Payload& payload, Version version,
                                                          const VersionMetadata& metadata,
                                                          Epoch call_epoch,
                                                          const CallOptions& call) {
  CallContext context(call);
  context.ExemptTransfers();
  auto put = CreatePut(*client.impl_, name, payload, {.step = metadata.step, .run = 0});
  ROSTRUM_RETURN_IF_ERROR(put);
  (*put)->SetStoredAttributes(metadata.attributes);
  (*put)->SetRestoredVersion(version, call_epoch);
  return client.impl_->GetAsyncPuts().Submit(std::move(*put), context);
}

Result<Object> Client::Get(std::string_view name, const GetOptions& options,
                           const CallOptions& call) {
  client::CallContext context(call);
  return ValidateAndGet(*impl_, name, options, context);
}

Result<std::vector<Result<Object>>> Client::GetMany(std::span<const VersionKey> keys,
                                                    const GetManyOptions& options,
                                                    const CallOptions& call) {
  return client::GetAndConsumeMany(*this, keys, options, {}, call);
}

Result<std::vector<Result<Object>>> client::GetAndConsumeMany(Client& client,
                                                              std::span<const VersionKey> keys,
                                                              const GetManyOptions& options,
                                                              const ResultConsumer& consume,
                                                              const CallOptions& call) {
  CallContext context(call);
  for (const VersionKey& key : keys) {
    ROSTRUM_RETURN_IF_ERROR(ValidateName(key.name));
    ROSTRUM_RETURN_IF_ERROR(ValidateSelector(key.selector));
  }
  return GetObjects(*NameStateAccess::GetImpl(client).GetSession(), keys, options, context,
                    consume);
}

Result<VersionInfo> Client::Stat(std::string_view name, const VersionSelector& selector,
                                 const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidateName(name));
  ROSTRUM_RETURN_IF_ERROR(ValidateSelector(selector));
  Result<VersionInfo> info = impl_->Call(session::StatRequest{std::string(name), selector}, call);
  if (info.code() == ErrorCode::kLost) {
    impl_->GetSession()->read_versions.ForgetSelection(name, selector);
  }
  return info;
}

Status Client::Ack(std::string_view name, Version version, std::string_view group,
                   const CallOptions& call) {
  Result<session::AckRequest> request = MakeAckRequest(name, version, group);
  ROSTRUM_RETURN_IF_ERROR(request);
  request->read_object = impl_->GetSession()->read_versions.FindObject(name, version);
  return impl_->CallInCurrentEpoch(*request, call);
}

Status Client::AckInEpoch(std::string_view name, Version version, std::string_view group,
                          uint64_t epoch, const CallOptions& call) {
  Result<session::AckRequest> request = MakeAckRequest(name, version, group);
  ROSTRUM_RETURN_IF_ERROR(request);
  request->call_epoch = Epoch{epoch};
  request->read_object = impl_->GetSession()->read_versions.FindObject(name, version);
  return impl_->Call(*request, call).status();
}

Status Client::Retire(std::string_view name, Version version, const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidateName(name));
  ROSTRUM_RETURN_IF_ERROR(ValidateVersion(version));
  return impl_->CallInCurrentEpoch(session::RetireRequest{std::string(name), version}, call);
}

Result<uint64_t> Client::RetireAll(std::string_view pattern, const CallOptions& call) {
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(*impl_, pattern, context));
  const auto is_removed = [&](std::string_view name, std::optional<int64_t> /*step*/) {
    return MatchesPattern(pattern, name);
  };
  Result<uint64_t> retired_count = 0;
  ROSTRUM_RETURN_IF_ERROR(RemoveAfterEarlierPuts(*impl_, is_removed, context, [&] {
    retired_count = client::RetireMatchingVersions(*impl_, pattern, context);
    return retired_count.status();
  }));
  return retired_count;
}

Result<std::optional<int64_t>> Client::FindCompleteStep(std::string_view pattern,
                                                        uint64_t name_count,
                                                        const CallOptions& call) {
  if (name_count == 0) {
    return Status(ErrorCode::kInvalidArgument, "name_count is 0; it must be at least 1");
  }
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(impl_->CheckHasAllSteps());
  ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(*impl_, pattern, context));
  return impl_->Call(session::FindCompleteStepRequest{std::string(pattern), name_count}, context);
}

Status Client::RetireAfterStep(std::string_view pattern, int64_t step, const CallOptions& call) {
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(*impl_, pattern, context));
  const auto is_removed = [&](std::string_view name, std::optional<int64_t> put_step) {
    return put_step > step && MatchesPattern(pattern, name);
  };
  return RemoveAfterEarlierPuts(*impl_, is_removed, context, [&]() -> Status {
    auto& connections = *impl_->GetSession()->connections;
    session::RetireAfterStepRequest request{std::string(pattern), step};
    for (RollbackScope scope{request.pattern, step};; ++scope.retry_count) {
      const auto clocks = connections.Call(session::ReadClocksRequest{.rollback = scope}, context);
      ROSTRUM_RETURN_IF_ERROR(clocks);
      ROSTRUM_RETURN_IF_ERROR(
          RenewClocks(clocks->message, context.GetRemainingTime(), request.clocks));
      Status status = connections.Call(request, context).status();
      if (status.code() != ErrorCode::kStaleSequence) return status;
    }
  });
}

}  // namespace rostrum

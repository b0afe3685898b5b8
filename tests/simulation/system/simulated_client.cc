#include "simulation/system/simulated_client.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "support/test_objects.h"

namespace rostrum::simulation {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(3);
constexpr Duration kReconnectDelay = std::chrono::milliseconds(100);
constexpr const char* kRecipe = "generate";
constexpr int kMaxPutAttemptCount = 3;

bool IsNodeFailure(const Status& status) {
  return status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kOutcomeUnknown;
}

ByteView GetChunk(const ObjectDescriptor& object, ByteView contents, uint32_t index) {
  return contents.subspan(object.GetChunkOffset(index), object.GetChunkLength(index));
}

Task<Status> UploadChunks(EventLoop& loop, std::shared_ptr<Copy> copy, Bytes contents) {
  for (uint32_t index = 0; index < copy->GetDescriptor().GetChunkCount(); ++index) {
    const Future<Result<ChunkBuffer>> provided(loop);
    copy->BeginChunkWrite(index, [provided](auto buffer) { provided.SetValue(std::move(buffer)); });
    co_await provided.Wait();
    Result<ChunkBuffer>& buffer = provided.GetValue();
    ROSTRUM_CO_RETURN_IF_ERROR(buffer);
    std::ranges::copy(GetChunk(copy->GetDescriptor(), contents, index), buffer->data.begin());
    buffer->checksum = ComputeChecksum(buffer->data);
    copy->FinishChunkWrite(index, std::move(*buffer));
  }
  co_return Status();
}

std::shared_ptr<Copy> FindCopy(const SimulatedHost& host, ObjectId object) {
  return host.process ? host.process->store->FindCopy(object) : nullptr;
}

}  // namespace

SimulatedClient::SimulatedClient(SimulatedSpace& space, PromiseChecker& checker)
    : space_(space),
      loop_(space.loop()),
      checker_(checker),
      id_(ClientId{loop_.GenerateRandom()}) {}

void SimulatedClient::MoveToHost(SimulatedHost& host) {
  session_.reset();
  next_host_ = &host;
}

PutId SimulatedClient::CreateCallId() {
  last_timestamp_ = std::max<uint64_t>(last_timestamp_ + 1, loop_.GetWallTime().count());
  return {id_, last_timestamp_};
}

Task<Status> SimulatedClient::Connect() {
  if (session_ && session_->IsOpen()) co_return Status();
  is_subscribed_ = false;
  if (only_host_ != nullptr) next_host_ = only_host_;
  session_.emplace(loop_,
                   next_host_ != nullptr ? *std::exchange(next_host_, nullptr) : space_.DrawHost());
  const Status status = co_await session_->SendHello();
  if (!status.ok()) session_.reset();
  co_return status;
}

template <RequestMessage Request>
Task<Result<typename Request::Reply>> SimulatedClient::Call(Request& request) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await Connect());
  request.timeout = kTimeout;
  const TimePoint start_time = loop_.GetTime();
  Result<typename Request::Reply> reply = co_await session_->Call(request, kTimeout);
  max_reply_time_ = std::max(max_reply_time_, loop_.GetTime() - start_time);
  if (!reply.ok()) {
    Log(LogLevel::kInfo, "{} on {}: {}", Request::kType.name, session_->host().contact.name,
        reply.status().message());
  }
  if (IsNodeFailure(reply.status())) session_.reset();
  co_return reply;
}

template <typename Outcome>
Task<Outcome> SimulatedClient::RunInProcess(SimulatedHost& host, Task<Outcome> task) {
  const Future<Outcome> outcome(loop_);
  host.process->tasks->Spawn(ResolveFuture(std::move(task), outcome));
  const bool has_finished = co_await outcome.Wait(loop_.MakeDeadline(kTimeout));
  if (has_finished && outcome.GetValue().ok()) co_return std::move(outcome.GetValue());
  co_return MakeError(ErrorCode::kUnavailable, "the transfer with {} failed", host.contact.name);
}

Task<Status> SimulatedClient::PutObject(std::string name, uint64_t size,
                                        std::optional<VersionReference> input) {
  PromiseChecker::Put& put = checker_.BeginPut(name, size);
  session::PutInlineRequest request{.header = {.id = CreateCallId(),
                                               .name = name,
                                               .size = size,
                                               .metadata = {.step = put.number}},
                                    .data = MakeTestContents(put.object)};
  if (input)
    request.header.lineage = Lineage{kRecipe, {*input}, fmt::format(R"({{"put":{}}})", put.number)};
  request.header.single_replica = input.has_value();
  put.checksum = request.checksum = ComputeChecksum(request.data);
  Status status;
  bool may_have_committed = false;
  for (int attempt = 0; attempt < kMaxPutAttemptCount; ++attempt) {
    const Result<session::PutReply> reply = co_await AttemptPut(request);
    if (reply.ok() && reply->info) {
      Log(LogLevel::kInfo, "put {} is version {} of {}", put.number, reply->info->version, name);
      checker_.CheckVersion(*reply->info, nullptr);
      co_return Status();
    }
    status = reply.ok() ? Status(ErrorCode::kStaleSequence, "the id has expired") : reply.status();
    may_have_committed |= status.code() == ErrorCode::kOutcomeUnknown;
    EXPECT_TRUE(IsNodeFailure(status) || status.code() == ErrorCode::kBackpressure)
        << "unexpected error of a put: " << status.message();
  }
  // A refusal is final because an Rpc delivers at most once. The node accounts for its own resends.
  may_have_committed |= space_.network().HasDuplicatedRequest(Encode(request.header.id));
  if (!may_have_committed) PromiseChecker::RecordRefusal(put);
  co_return status;
}

Task<Result<session::PutReply>> SimulatedClient::AttemptPut(const session::PutInlineRequest& put) {
  if (put.header.size <= kMaxInlineBytes) {
    session::PutInlineRequest request = put;
    co_return co_await Call(request);
  }
  session::BeginPutRequest begin{put.header};
  const Result<session::BeginPutReply> reservation = co_await Call(begin);
  // Nothing can commit without a CommitPut.
  if (IsNodeFailure(reservation.status())) {
    co_return Status(ErrorCode::kUnavailable, reservation.status().message());
  }
  ROSTRUM_CO_RETURN_IF_ERROR(reservation);
  Status status;
  if (!reservation->is_decided) status = co_await WriteChunks(put, *reservation);
  if (!status.ok() || !session_->IsOpen()) {
    session_->Send(session::AbortPutNotice{put.header.id});
    co_return Status(ErrorCode::kUnavailable, "the first copy's node failed");
  }
  session::CommitPutRequest commit{
      .put = put.header.id, .checksum = put.checksum, .final_id = put.header.id};
  co_return co_await Call(commit);
}

Task<Status> SimulatedClient::WriteChunks(const session::PutInlineRequest& put,
                                          const session::BeginPutReply& reply) {
  const auto* remote = std::get_if<session::RemoteLocation>(&reply.location);
  SimulatedHost& host =
      remote != nullptr ? space_.GetHost(remote->nodes.at(0).GetId()) : session_->host();
  std::shared_ptr<Copy> copy = FindCopy(host, reply.object.id);
  if (!copy) co_return Status(ErrorCode::kUnavailable, "the first copy is gone");
  if (remote != nullptr) {
    auto upload = RunInProcess(host, UploadChunks(host.process->loop, std::move(copy), put.data));
    co_return co_await upload;
  }
  for (uint32_t index = 0; index < reply.object.GetChunkCount(); ++index) {
    const ByteView chunk = GetChunk(reply.object, put.data, index);
    std::ranges::copy(chunk, copy->PinMemory()->GetChunk(index).begin());
    session_->Send(session::ChunksWrittenNotice{put.header.id, index, {ComputeChecksum(chunk)}});
  }
  session_->Send(
      session::ReleasePinsNotice{{std::get<session::SharedLocation>(reply.location).pin}});
  co_return Status();
}

Task<Status> SimulatedClient::GetObject(std::string name, std::optional<Version> version,
                                        bool may_repeat) {
  const Version known_version = checker_.GetKnownVersion(name);
  session::GetRequest request{.name = name, .selector = {.version = version}};
  const Result<session::ObjectReply> reply = co_await Call(request);
  if (!reply.ok()) {
    checker_.CheckGetError(name, version, known_version, reply.status());
    co_return reply.status();
  }
  EXPECT_TRUE(reply->info.name == name &&
              (version ? reply->info.version == *version : reply->info.version >= known_version))
      << "P2 or I5: a get returned the wrong version of " << name;
  const Status status = co_await ReadAndCheckObject(*reply);
  if (status.ok() || !may_repeat) co_return status;
  // Like the client library, it asks again if the version has moved or retired since the reply.
  co_return co_await GetObject(name, version, /*may_repeat=*/false);
}

Task<Status> SimulatedClient::ReadAndCheckObject(const session::ObjectReply& reply) {
  checker_.CheckVersion(reply.info, std::get_if<Bytes>(&reply.location));
  if (std::holds_alternative<Bytes>(reply.location)) co_return Status();
  const auto* shared = std::get_if<session::SharedLocation>(&reply.location);
  std::vector<NodeContact> sources{session_->host().contact};
  if (shared == nullptr) sources = std::get<session::RemoteLocation>(reply.location).nodes;
  Result<Bytes> contents = Status(ErrorCode::kUnavailable, "no source has a copy");
  for (const NodeContact& source : sources) {
    SimulatedHost& host = space_.GetHost(source.GetId());
    std::shared_ptr<Copy> copy = FindCopy(host, reply.object.id);
    if (!copy || contents.ok()) continue;
    auto download = RunInProcess(host, ReadAllChunks(host.process->loop, std::move(copy)));
    contents = co_await download;
  }
  if (shared != nullptr) session_->Send(session::ReleasePinsNotice{{shared->pin}});
  if (contents.ok()) checker_.CheckVersion(reply.info, &*contents);
  co_return contents.status();
}

Task<Status> SimulatedClient::ListVersions(std::string pattern) {
  std::map<std::string, Version> known_versions;
  for (const char* name : kNames) known_versions[name] = checker_.GetKnownVersion(name);
  session::ListRequest request{pattern};
  const Result<std::vector<VersionInfo>> reply = co_await Call(request);
  ROSTRUM_CO_RETURN_IF_ERROR(reply);
  for (const VersionInfo& info : *reply) {
    EXPECT_GE(info.version, known_versions[info.name]) << "I5: a listing was stale";
    checker_.CheckVersion(info, nullptr);
  }
  co_return Status();
}

Task<Status> SimulatedClient::GetSpaceStatus() {
  session::StatusRequest request;
  const Result<SpaceStatus> reply = co_await Call(request);
  ROSTRUM_CO_RETURN_IF_ERROR(reply);
  EXPECT_EQ(reply->nodes.size(), space_.hosts().size());
  co_return Status();
}

Task<Status> SimulatedClient::RetireVersion(std::string name, Version version) {
  checker_.AllowRetirement(name, version);
  session::RetireRequest request{name, version};
  const Result<EmptyReply> reply = co_await Call(request);
  EXPECT_NE(reply.code(), ErrorCode::kNotFound) << "I5: " << reply.status().message();
  co_return reply.status();
}

Task<Status> SimulatedClient::SetDurability(std::string stream, Durability durability) {
  session::ChangeStreamRequest request{CreateCallId(), stream,
                                       StreamUpdate{.durability = durability}};
  while (true) {
    const Result<session::ChangeStreamReply> reply = co_await Call(request);
    if (!reply.ok() || !reply->retry_change_count) co_return reply.status();
    request.known_change_count = *reply->retry_change_count;
  }
}

Task<> SimulatedClient::ServeRecipe(SimulatedHost& host) {
  PinToHost(host);
  session::ReportWorkerRequest request{{kRecipe, WorkerId{loop_.GenerateRandom()}}};
  while (true) {
    const Result<WorkerInstruction> instruction = co_await Call(request);
    if (!instruction.ok()) co_await Sleep(loop_, kReconnectDelay);
    if (!instruction.ok() || !instruction->job) continue;
    const Status status = co_await RunJob(*instruction->job);
    request.report.last_assignment = instruction->assignment;
    const JobOutcome failure =
        status.code() == ErrorCode::kBackpressure ? JobOutcome::kNoCapacity : JobOutcome::kAborted;
    request.report.result = {status.ok() ? JobOutcome::kReproduced : failure, status.message()};
  }
}

Task<Status> SimulatedClient::RunJob(const RecipeJob& job) {
  const VersionReference& input = job.lineage.inputs.at(0);
  session::GetRequest get{.name = input.name, .selector = {.version = input.version}};
  if (job.pins) get.pinned_input = job.pins->inputs.at(0);
  const Result<session::ObjectReply> input_object = co_await Call(get);
  ROSTRUM_CO_RETURN_IF_ERROR(input_object);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await ReadAndCheckObject(*input_object));
  if (!job.pins) co_return Status();

  const std::string& parameters = job.lineage.parameters;
  const uint64_t number = std::stoull(parameters.substr(parameters.find(':') + 1));
  session::PutInlineRequest put{.header = {CreateCallId(), job.output.name, job.output.size},
                                .data = MakeTestContents(MakeTestObject(number, job.output.size))};
  put.header.regenerated_object = job.output.id;
  put.header.regeneration = job.regeneration;
  put.checksum = ComputeChecksum(put.data);
  const Result<session::PutReply> reply = co_await AttemptPut(put);
  if (reply.ok()) Log(LogLevel::kInfo, "put {} is regenerated", number);
  co_return reply.status();
}

Task<> SimulatedClient::ConsumeEvents(std::vector<std::string> patterns, std::string group) {
  subscription_ = {SubscriptionId{loop_.GenerateRandom()}, std::move(patterns), std::move(group)};
  client::HeldEventTable table(/*is_group_member=*/!subscription_.group.empty());
  while (true) {
    session_.reset();
    co_await Sleep(loop_, kReconnectDelay);
    ++subscription_.attempt;
    subscription_.report = table.BeginResumption();
    client::HeldEventTable::PageCursor cursor;
    session::AddPositionsRequest page = table.ReadPage(cursor, loop_.GetTime());
    EXPECT_FALSE(page.has_more_positions);
    subscription_.positions = std::move(page.positions);
    subscription_.in_flight_events = std::move(page.in_flight_events);
    const Result<session::SubscribeReply> subscribed = co_await Call(subscription_);
    if (!subscribed.ok()) continue;
    if (subscription_.start_epoch == Epoch{}) subscription_.start_epoch = subscribed->start_epoch;
    for (is_subscribed_ = true; is_subscribed_ && session_ && session_->IsOpen();) {
      session::PollRequest poll{.subscription = subscription_.subscription,
                                .report = table.TakeReport()};
      const Result<session::PollReply> reply = co_await Call(poll);
      if (!reply.ok()) break;
      DeliveryId id = table.ApplyReply(*reply);
      for (const session::EventReply& event : reply->events) {
        EXPECT_TRUE(table.MarkReturned(id++, loop_.GetTime()));
        co_await HandleEvent(event);
      }
      if (subscription_.group.empty()) continue;
      for (const session::EventReply& event : reply->events) co_await AcknowledgeEvent(event);
    }
  }
}

Version SimulatedClient::GetPosition(const std::string& name) const {
  const auto entry = positions_.find(name);
  return entry == positions_.end() ? 0 : entry->second;
}

Task<> SimulatedClient::HandleEvent(const session::EventReply& event) {
  const Version position = std::exchange(positions_[event.name], event.last_version);
  EXPECT_GT(event.version, position) << "P3: a subscription repeated a version of " << event.name;
  for (Version version = position + 1; version < event.version; ++version) {
    EXPECT_TRUE(!subscription_.group.empty() && checker_.IsRetirable(event.name, version))
        << "P3: a subscription skipped version " << version << " of " << event.name;
  }
  for (Version version = event.version; version <= event.last_version; ++version) {
    if (event.kind == EventKind::kRetired) checker_.CheckRetired(event.name, version);
    if (event.kind == EventKind::kLost) checker_.CheckLost(event.name, version);
  }
  if (event.object) std::ignore = co_await ReadAndCheckObject(*event.object);
}

Task<> SimulatedClient::AcknowledgeEvent(const session::EventReply& event) {
  for (Version version = event.version; version <= event.last_version; ++version) {
    checker_.AllowRetirement(event.name, version);
  }
  session::AckRequest request{event.name, subscription_.group, event.version, event.last_version};
  request.is_lost_event = event.kind == EventKind::kLost;
  while (true) {
    const Result<EmptyReply> reply = co_await Call(request);
    if (reply.ok()) co_return;
    co_await Sleep(loop_, kReconnectDelay);
  }
}

}  // namespace rostrum::simulation

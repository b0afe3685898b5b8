#include "bench/recording_client.h"

#include <array>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "bench/payload.h"
#include "protocol/records.h"

namespace rostrum {
namespace {

// Until the result is destroyed, the calling thread's CPU time is the benchmark's own work.
auto ExcludeThreadCpuTime(HistoryWriter& history) {
  return ScopeExit([&history, start = ReadCpuClock(CLOCK_THREAD_CPUTIME_ID)] {
    history.ExcludeCpuTime(ReadCpuClock(CLOCK_THREAD_CPUTIME_ID) - start);
  });
}

void DescribeVersion(const VersionInfo& info, HistoryRecord& record) {
  record.version = info.version;
  record.step = info.step.value_or(0);
  record.size = info.size;
  record.checksum = info.checksum;
}

void DescribeEvent(const Event& event, HistoryRecord& record) {
  if (event.object) DescribeVersion(event.object->info, record);
  record.kind = GetEventKindName(event.kind);
  record.name = event.name;
  record.version = event.version;
  record.last_version = event.last_version;
}

template <typename T>
void AddDetail(HistoryRecord& record, const char* key, const std::optional<T>& value) {
  if (value) record.details[key] = *value;
}

// Records `call`, which may add its results to `record`.
template <typename Call>
auto RecordOperation(HistoryWriter& history, HistoryRecord& record, Call call) {
  history.RecordCall(record);
  auto result = call();
  history.RecordReturn(record, result.status());
  return result;
}

}  // namespace

Status RecordingClient::CreateStream(const std::string& stream, const StreamOptions& options,
                                     const CallOptions& call) {
  HistoryRecord record{.operation = "create_stream", .name = stream};
  record.details["until_consumed"] = options.until_consumed;
  record.details["durability"] = options.durability == Durability::kDisk ? "disk" : "memory";
  AddDetail(record, "keep_last", options.keep_last);
  AddDetail(record, "min_age_ns", options.min_age);
  AddDetail(record, "tolerated_failures", options.tolerated_failures);
  return RecordOperation(history_, record,
                         [&] { return backend_->CreateStream(stream, options, call); });
}

Status RecordingClient::CloseStream(const std::string& stream, const CallOptions& call) {
  HistoryRecord record{.operation = "close_stream", .name = stream};
  return RecordOperation(history_, record, [&] { return backend_->CloseStream(stream, call); });
}

GeneratedVersion RecordingClient::GenerateVersion(std::string name, int64_t step, uint64_t size,
                                                  Bytes buffer) const {
  const auto exclusion = ExcludeThreadCpuTime(history_);
  buffer.resize(size);
  FillPayload(MakePayloadSeed(name, step), buffer);
  return {std::move(name), step, std::move(buffer)};
}

bool RecordingClient::VerifyObject(const std::string& name, const Object& object) const {
  bool is_intact = false;
  {
    const auto exclusion = ExcludeThreadCpuTime(history_);
    is_intact = object.bytes.size() == object.info.size &&
                VerifyPayload(MakePayloadSeed(name, object.info.step.value_or(0)), object.bytes);
  }
  HistoryRecord record{.operation = "verify", .name = name};
  DescribeVersion(object.info, record);
  history_.RecordNote(std::move(record),
                      is_intact ? Status() : Status(ErrorCode::kCorruption, "payload mismatch"));
  return is_intact;
}

Result<VersionInfo> RecordingClient::Put(const GeneratedVersion& version, WallTime due_time,
                                         const CallOptions& call) {
  HistoryRecord record{.operation = "put",
                       .name = version.name,
                       .step = version.step,
                       .size = version.payload.size(),
                       .due_time = due_time};
  const PutOptions options{.step = version.step, .sequence = version.step};
  return RecordOperation(history_, record, [&] {
    Result<VersionInfo> info =
        backend_->Put(version.name, ByteView(version.payload), options, call);
    if (info.ok()) {
      record.version = info->version;
      record.checksum = info->checksum;
      for (const ReplicaInfo& replica : info->replicas)
        record.details["nodes"].push_back(replica.node);
    }
    return info;
  });
}

Result<Object> RecordingClient::Get(const std::string& name, const GetOptions& options,
                                    const CallOptions& call) {
  HistoryRecord record{.operation = "get", .name = name};
  record.details["wait"] = options.wait;
  AddDetail(record, "version", options.selector.version);
  AddDetail(record, "step", options.selector.step);
  AddDetail(record, "newer_than", options.selector.newer_than);
  return RecordOperation(history_, record, [&] {
    Result<Object> object = backend_->Get(name, options, call);
    if (object.ok()) DescribeVersion(object->info, record);
    return object;
  });
}

Status RecordingClient::Ack(const std::string& name, Version version, const std::string& group) {
  HistoryRecord record{.operation = "ack",
                       .name = name,
                       .group = group,
                       .version = version,
                       .last_version = version};
  return RecordOperation(history_, record, [&] { return backend_->Ack(name, version, group); });
}

Result<RecordedSubscription> RecordingClient::Subscribe(const std::vector<std::string>& patterns,
                                                        const SubscribeOptions& options) {
  HistoryRecord record{.operation = "subscribe", .group = options.group};
  record.details["patterns"] = patterns;
  record.details["start"] = options.start == StartPosition::kLatest ? "latest" : "earliest";
  auto subscription =
      RecordOperation(history_, record, [&] { return backend_->Subscribe(patterns, options); });
  ROSTRUM_RETURN_IF_ERROR(subscription);
  return RecordedSubscription{std::move(*subscription), record.id, options.group};
}

Result<std::optional<Event>> RecordingClient::Poll(RecordedSubscription& subscription,
                                                   const CallOptions& call) {
  HistoryRecord record{
      .operation = "poll", .group = subscription.group, .subscription = subscription.id};
  return RecordOperation(history_, record, [&] {
    Result<std::optional<Event>> result = subscription.subscription->Poll(call);
    if (!result.ok()) return result;
    if (const std::optional<Event>& event = *result) {
      DescribeEvent(*event, record);
    } else {
      record.kind = subscription.subscription->HasEnded() ? "end" : "timeout";
    }
    return result;
  });
}

Status RecordingClient::Ack(RecordedSubscription& subscription, const Event& event) {
  HistoryRecord record{.operation = "ack",
                       .name = event.name,
                       .group = subscription.group,
                       .subscription = subscription.id,
                       .version = event.version,
                       .last_version = event.last_version};
  return RecordOperation(history_, record, [&] { return subscription.subscription->Ack(event); });
}

}  // namespace rostrum

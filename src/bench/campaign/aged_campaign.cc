#include "bench/campaign/aged_campaign.h"

#include <csignal>
#include <ranges>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/units.h"
#include "bench/client_threads.h"
#include "bench/payload.h"
#include "console/interrupt.h"

namespace rostrum {
namespace {

constexpr uint64_t kMaxAgedObjectBytes = 8000;
constexpr uint64_t kAgingBatchBytes = 1'000'000;
constexpr uint32_t kReplacedNodeCount = 2;

struct AgedObject {
  std::string name;
  uint64_t size = 0;
};

uint64_t MakeAgedSeed(std::string_view name) { return MakePayloadSeed(name, 0); }

AgedObject MakeSmallAgedObject(std::string name) {
  const uint64_t size = 1 + MakeAgedSeed(name) % kMaxAgedObjectBytes;
  return {std::move(name), size};
}

// Calls `process_batch` for consecutive parts of `objects`, each of about kAgingBatchBytes.
Status ForEachAgedBatch(std::span<const AgedObject> objects,
                        const std::function<Status(std::span<const AgedObject>)>& process_batch) {
  while (!objects.empty()) {
    size_t count = 0;
    for (uint64_t byte_count = 0; count < objects.size() && byte_count < kAgingBatchBytes; ++count)
      byte_count += objects[count].size;
    ROSTRUM_RETURN_IF_ERROR(process_batch(objects.first(count)));
    objects = objects.subspan(count);
  }
  return {};
}

Status PutAgedObjects(Client& client, std::span<const AgedObject> objects,
                      const CallOptions& call) {
  Bytes payload;
  return ForEachAgedBatch(objects, [&](std::span<const AgedObject> batch) {
    for (const AgedObject& object : batch) {
      payload.resize(object.size);
      FillPayload(MakeAgedSeed(object.name), payload);
      ROSTRUM_RETURN_IF_ERROR(client.PutAsync(object.name, ByteView(payload), {}, call));
    }
    return client.Flush(call);
  });
}

Status VerifyAgedObjects(Client& client, std::span<const AgedObject> objects,
                         const CallOptions& call) {
  return ForEachAgedBatch(objects, [&](std::span<const AgedObject> batch) {
    std::vector<VersionKey> keys;
    for (const AgedObject& object : batch) keys.push_back({.name = object.name});
    const auto results = client.GetMany(keys, {}, call);
    ROSTRUM_RETURN_IF_ERROR(results);
    for (size_t index = 0; index < batch.size(); ++index) {
      const Result<Object>& result = (*results)[index];
      ROSTRUM_RETURN_IF_ERROR(result);
      if (result->bytes.size() != batch[index].size ||
          !VerifyPayload(MakeAgedSeed(batch[index].name), result->bytes)) {
        return MakeError(ErrorCode::kLost, "{:?} differs from its put", batch[index].name);
      }
    }
    return Status();
  });
}

bool IsRepairedWithout(const SpaceStatus& status, const std::string& failed_node) {
  return std::ranges::count(ListUpNodes(status), failed_node, &NodeContact::name) == 0 &&
         std::ranges::count(status.shards, "", &RaftGroupSummary::leader) == 0 &&
         std::ranges::all_of(status.streams | std::views::values, [](const StreamStatus& stream) {
           return stream.under_protected_count == 0;
         });
}

// Ages a space, and holds the list of what must still be in it after the campaign.
class AgedCampaign {
 public:
  AgedCampaign(const CampaignOptions& options, uint32_t object_count)
      : options_(options),
        object_count_(object_count),
        retained_objects_(options.space.local.node_count) {}

  Status AgeSpace(BenchSpace& space);
  Status VerifyRetainedObjects(BenchSpace& space, const std::vector<NodeContact>& readers);
  void ExtendReport(const std::vector<HistoryRecord>& records, Report& report) const;

 private:
  using NodeFunction = Status (AgedCampaign::*)(uint32_t, Client&, const CallOptions&);

  Status RunOnEveryNode(BenchSpace& space, NodeFunction function);
  Status PutSmallObjects(uint32_t node_index, Client& client, const CallOptions& call);
  Status PutBacklog(uint32_t node_index, Client& client, const CallOptions& call);
  Status FailAndReplaceNode(BenchSpace& space, uint32_t node_index) const;

  const CampaignOptions& options_;
  const uint32_t object_count_;
  uint64_t ram_bytes_ = 0;
  std::vector<std::vector<AgedObject>> retained_objects_;  // By the node that put them.
  Duration aging_time_{};
  std::atomic<uint64_t> verified_count_ = 0;
};

Status AgedCampaign::AgeSpace(BenchSpace& space) {
  const TimePoint start_time = Clock::now();
  const Result<SpaceStatus> status = space.FetchStatus();
  ROSTRUM_RETURN_IF_ERROR(status);
  for (const NodeStatus& node : status->nodes)
    ram_bytes_ = std::max(ram_bytes_, node.usage.ram_capacity_bytes);
  const auto print_step = [&](std::string_view step) {
    fmt::print(stderr, "{:6.1f} s  aging: {}\n", ToSeconds(Clock::now() - start_time), step);
  };
  print_step("putting small objects");
  ROSTRUM_RETURN_IF_ERROR(RunOnEveryNode(space, &AgedCampaign::PutSmallObjects));
  for (uint32_t index = 0; index < kReplacedNodeCount; ++index) {
    print_step("replacing " + GetNodeName(index));
    ROSTRUM_RETURN_IF_ERROR(FailAndReplaceNode(space, index));
  }
  print_step("putting the backlog");
  ROSTRUM_RETURN_IF_ERROR(RunOnEveryNode(space, &AgedCampaign::PutBacklog));
  aging_time_ = Clock::now() - start_time;
  return {};
}

Status AgedCampaign::RunOnEveryNode(BenchSpace& space, NodeFunction function) {
  ClientThreads threads(space, space.network());
  for (uint32_t index = 0; index < retained_objects_.size(); ++index) {
    threads.Start(index, [this, function, index](Client& client, const CallOptions& call) {
      return (this->*function)(index, client, {options_.progress_timeout, call.is_interrupted});
    });
  }
  return threads.Join();
}

// Between the retained objects are half as many others, so that their memory is interleaved. Half
// of those are replaced by later versions, and half are names that finish.
Status AgedCampaign::PutSmallObjects(uint32_t node_index, Client& client, const CallOptions& call) {
  constexpr uint64_t kReplacedNameCount = 64;
  ROSTRUM_RETURN_IF_ERROR(client.CreateStream("aged-replaced", {.keep_last = 1}, call));
  std::vector<AgedObject>& retained = retained_objects_[node_index];
  std::vector<AgedObject> objects;
  for (uint64_t index = node_index; index < object_count_; index += retained_objects_.size()) {
    objects.push_back(
        retained.emplace_back(MakeSmallAgedObject(fmt::format("aged-retained/{}", index))));
    if (retained.size() % 4 != 0) continue;
    objects.push_back(MakeSmallAgedObject(fmt::format("aged-finished/{}/{}", node_index, index)));
    objects.push_back(MakeSmallAgedObject(
        fmt::format("aged-replaced/{}/{}", node_index, retained.size() / 4 % kReplacedNameCount)));
  }
  ROSTRUM_RETURN_IF_ERROR(PutAgedObjects(client, objects, call));
  return client.RetireAll(fmt::format("aged-finished/{}/*", node_index), call).status();
}

// With two replicas, the backlog is as large as the arenas.
Status AgedCampaign::PutBacklog(uint32_t node_index, Client& client, const CallOptions& call) {
  const uint64_t size = std::max(options_.config.snapshot_size, kMaxAgedObjectBytes);
  std::vector<AgedObject>& retained = retained_objects_[node_index];
  const size_t first_index = retained.size();
  for (uint64_t index = 0; index < DivideRoundingUp(ram_bytes_ / 2, size); ++index)
    retained.push_back({fmt::format("aged-backlog/{}/{}", node_index, index), size});
  return PutAgedObjects(client, std::span(retained).subspan(first_index), call);
}

Status AgedCampaign::FailAndReplaceNode(BenchSpace& space, uint32_t node_index) const {
  const std::string node = GetNodeName(node_index);
  space.local_space()->FindProcess(node)->SendSignal(SIGKILL);
  const TimePoint deadline = Clock::now() + options_.progress_timeout;
  while (Clock::now() < deadline) {
    const Result<SpaceStatus> status = space.FetchStatus(GetNodeName(kReplacedNodeCount));
    if (IsInterrupted()) return {ErrorCode::kCancelled, "interrupted"};
    if (status.ok() && IsRepairedWithout(*status, node)) return space.ReplaceNode(node);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  return MakeError(ErrorCode::kUnavailable,
                   "the replicas of {} were not repaired within --progress-timeout {}", node,
                   FormatDuration(options_.progress_timeout));
}

Status AgedCampaign::VerifyRetainedObjects(BenchSpace& space,
                                           const std::vector<NodeContact>& readers) {
  ClientThreads threads(space, space.network());
  for (size_t index = 0; index < retained_objects_.size(); ++index) {
    const std::vector<AgedObject>& objects = retained_objects_[index];
    threads.Start(GetNodeIndex(readers.at(index % readers.size()).name),
                  [this, &objects](Client& client, const CallOptions& call) {
                    ROSTRUM_RETURN_IF_ERROR(VerifyAgedObjects(client, objects, call));
                    verified_count_ += objects.size();
                    return Status();
                  });
  }
  return threads.Join();
}

void AgedCampaign::ExtendReport(const std::vector<HistoryRecord>& /*records*/,
                                Report& report) const {
  report.AddSeconds("aging_seconds", "Time to age the space", ToSeconds(aging_time_));
  report.AddCount("verified_aged_count", "Aged objects verified afterwards", verified_count_);
}

}  // namespace

Status RunAgedCampaign(CampaignOptions options, uint32_t object_count) {
  const uint32_t tolerated_failures = options.space.settings.tolerated_failures;
  if (tolerated_failures == 0 || options.space.local.node_count < 2 * tolerated_failures + 2) {
    return {ErrorCode::kInvalidArgument,
            "--aged replaces nodes, so it needs --tolerated-failures f above 0, and --nodes of at "
            "least 2f + 2"};
  }
  AgedCampaign campaign(options, object_count);
  options.before_run = std::bind_front(&AgedCampaign::AgeSpace, &campaign);
  options.after_run = std::bind_front(&AgedCampaign::VerifyRetainedObjects, &campaign);
  return RunCampaign(options, std::bind_front(&AgedCampaign::ExtendReport, &campaign));
}

}  // namespace rostrum

// Drives one directory shard's state machine through encoded log entries, without Raft or a
// network.
#include <fmt/core.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <random>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/errors.h"
#include "base/units.h"
#include "directory/state/map_update.h"
#include "directory/state/shard_reader.h"
#include "directory/state/shard_snapshot.h"
#include "directory/subscription/subscriber.h"
#include "net/epoll_loop.h"

namespace rostrum {
namespace {

struct Options {
  uint64_t version_count = 2'500'000;
  uint64_t cycle_count = 150'000'000;
  uint64_t name_count = 600;
  uint64_t node_count = 1000;
  bool has_sequences = true;
  bool has_steps = true;
};

uint64_t GetHeapBytes() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.arena + usage.hblkhd;
}

Duration MeasureTime(auto operation) {
  const TimePoint start_time = Clock::now();
  operation();
  return Clock::now() - start_time;
}

// Plays the leader, the coordinators and the holders of one shard.
class ShardWorkload {
 public:
  explicit ShardWorkload(const Options& options) : options_(options) {
    constexpr uint64_t kDomainCount = 25;
    map_.tolerated_failures = 1;
    map_.shards.resize(1);
    map_.streams["snapshot"].options.until_consumed = {"analysis"};
    for (uint64_t index = 0; index < options.node_count; ++index) {
      map_.nodes[MakeNodeId(fmt::format("n{}", index))] = {.domain = DomainId{index % kDomainCount},
                                                           .incarnation = Incarnation{1}};
    }
    PublishMap();
  }

  const ShardState& state() const { return state_; }
  // Returns the longest time that one entry or refresh step took since the last call.
  Duration TakeLongestApplyTime() { return std::exchange(longest_apply_time_, {}); }

  // Commits a version. With `is_skewed`, half of the puts go to an eighth of the names.
  AckRequest PutVersion(bool is_skewed) {
    constexpr Duration kPutInterval = std::chrono::microseconds(4032);  // 150 million per week.
    log_time_ += kPutInterval;
    const double fraction = std::pow(std::generate_canonical<double, 53>(random_), 3);
    const uint64_t name_index =
        is_skewed ? static_cast<uint64_t>(fraction * static_cast<double>(options_.name_count))
                  : put_count_ % options_.name_count;
    const uint64_t number = ++put_count_;
    CommitRequest request{
        .put = {ClientId{MixBits(name_index)}, static_cast<uint64_t>(log_time_.count())},
        .object = {{MixBits(name_index), number},
                   fmt::format("snapshot/{}", name_index),
                   300 * kMiB},
        .checksum = random_()};
    if (options_.has_steps) request.metadata.step = number;
    if (options_.has_sequences) request.sequence = number;
    const ReplicaClaim claim = MakeClaimOutsideDomainOf(std::nullopt);
    request.claims = {claim, MakeClaimOutsideDomainOf(claim.id.node)};
    const CommitReply reply = Apply(request);
    ROSTRUM_CHECK(reply.outcome == CommitOutcome::kCommitted);
    return {{}, request.object.name, "analysis", reply.version, reply.version};
  }

  void AcknowledgeVersion(const AckRequest& request) {
    Apply(request);
    ROSTRUM_CHECK(state_.effects().drops.size() == 2);
  }

  void ConfirmDrops() {
    ConfirmDropsCommand command;
    for (const auto& [object, replica] : state_.claims().ListDrops()) {
      command.confirmations.push_back(
          {replica.node, replica.incarnation, {}, {replica.generation}});
    }
    Apply(command);
  }

  void RestartRandomNode() {
    Incarnation& incarnation = map_.nodes.nth(random_() % map_.nodes.size())->second.incarnation;
    incarnation = GetSuccessor(incarnation);
    PublishMap();
  }

  void RepairVersions() {
    for (const VersionId id : ListDegradedVersions()) {
      const VersionRow& row = state_.catalog().GetVersion(id);
      const NodeId source = row.replicas[row.replicas[0].IsLive(map_) ? 0 : 1].node;
      Apply(OfferReplicasRequest{
          .offers = {{row.object, row.checksum, MakeClaimOutsideDomainOf(source)}}});
    }
    ROSTRUM_CHECK(ListDegradedVersions().empty());
  }

  void UpdateStream() {
    map_.streams["snapshot"].options.keep_last = 1;
    PublishMap();
  }

  // Retires the newest tenth of the versions.
  void RetireAfterStep() {
    RetireAfterStepRequest request{
        {}, "snapshot/*", static_cast<int64_t>(put_count_ * 9 / 10), state_.time()};
    while (const auto cursor = Apply(request)) {
      request.cursor = *cursor;
      ConfirmDrops();
    }
  }

  void DeleteStream() {
    map_.streams["snapshot"] = {.deletion_epoch = GetSuccessor(map_.epoch)};
    PublishMap();
    ROSTRUM_CHECK(state_.catalog().versions().GetRowCount() == 0);
  }

 private:
  std::vector<VersionId> ListDegradedVersions() const {
    std::vector<VersionId> ids;
    for (std::optional<VersionId> cursor = VersionId{}; cursor;) {
      std::ranges::copy(state_.replicas().ScanDegradedVersions(cursor), std::back_inserter(ids));
    }
    return ids;
  }

  template <typename Command>
  typename Command::Reply Apply(const Command& command) {
    const Bytes entry = Encode(ShardLogEntry{log_time_, command, kCurrentShardRules});
    Bytes reply;
    const Duration apply_time =
        MeasureTime([&] { reply = state_.ApplyEntry(*Decode<ShardLogEntry>(entry)); });
    longest_apply_time_ = std::max(longest_apply_time_, apply_time);
    return *DecodeResult<typename Command::Reply>(reply);
  }

  void PublishMap() {
    map_.epoch = GetSuccessor(map_.epoch);
    Apply(MakeMapUpdate(state_.map(), map_, 32 * kGiB));
    while (state_.replicas().HasStaleHealth()) {
      longest_apply_time_ =
          std::max(longest_apply_time_, MeasureTime([&] { state_.RefreshHealth(); }));
    }
    while (state_.IsSweeping()) {
      Apply(TickCommand{});
      ConfirmDrops();
    }
  }

  ReplicaClaim MakeClaimOutsideDomainOf(std::optional<NodeId> other_node) {
    while (true) {
      const auto& [node, entry] = *map_.nodes.nth(random_() % map_.nodes.size());
      if (!other_node || map_.FindNode(*other_node)->domain != entry.domain) {
        return {{node, entry.incarnation, Generation{++claim_count_}}};
      }
    }
  }

  Options options_;
  std::mt19937_64 random_{std::random_device()()};
  ClusterMap map_;
  ShardState state_;
  Duration log_time_{};
  Duration longest_apply_time_{};
  uint64_t put_count_ = 0;
  uint64_t claim_count_ = 0;
};

void MeasureSnapshot(const ShardState& state) {
  std::optional<ShardSnapshotSource> source;
  const Duration begin_time = MeasureTime([&] { source.emplace(state); });
  ShardState restored_state;
  Duration longest_read_time{};
  Duration longest_restore_time{};
  uint64_t byte_count = 0;
  while (true) {
    std::optional<Bytes> part;
    longest_read_time =
        std::max(longest_read_time, MeasureTime([&] { part = source->ReadNextPart(); }));
    if (!part) break;
    byte_count += part->size();
    const Duration restore_time =
        MeasureTime([&] { ROSTRUM_CHECK(ShardRestorer::RestorePart(*part, restored_state).ok()); });
    longest_restore_time = std::max(longest_restore_time, restore_time);
  }
  fmt::print("snapshot of {}: begin {}, longest part {}, longest restored part {}\n",
             FormatSize(byte_count), FormatDuration(begin_time), FormatDuration(longest_read_time),
             FormatDuration(longest_restore_time));
}

// Collects as many events for a new subscriber as there are names.
void MeasureSubscription(const ShardState& state) {
  const auto loop = EpollLoop::Create();
  const ShardReader reader(state);
  PendingRollbacks pending_rollbacks(**loop, reader, Duration(), [] {});
  const FailedDeliveries failures(reader);
  Subscriber subscriber(**loop, reader, pending_rollbacks, failures,
                        {.spec = {.patterns = {"snapshot/*"}}});
  Duration longest_time{};
  for (size_t event_count = 0; event_count < state.catalog().names().GetRowCount();) {
    subscriber.AcceptRequest({.credit_bytes = kMiB}, {});
    longest_time = std::max(
        longest_time, MeasureTime([&] { event_count += subscriber.CollectBatch().events.size(); }));
  }
  fmt::print("subscription: longest batch {}\n", FormatDuration(longest_time));
}

void MeasureCapacity(const Options& options) {
  ShardWorkload workload(options);
  const auto report_time = [&](std::string_view label, auto operation) {
    workload.TakeLongestApplyTime();
    const Duration total_time = MeasureTime(operation);
    fmt::print("{}: {}, longest step {}\n", label, FormatDuration(total_time),
               FormatDuration(workload.TakeLongestApplyTime()));
  };
  const uint64_t empty_bytes = GetHeapBytes();
  report_time(fmt::format("{} commits", options.version_count), [&] {
    for (uint64_t index = 0; index < options.version_count; ++index) {
      workload.PutVersion(index >= options.name_count);
    }
  });
  fmt::print("heap bytes per live version: {}\n",
             (GetHeapBytes() - empty_bytes) / options.version_count);
  MeasureSnapshot(workload.state());
  MeasureSubscription(workload.state());
  report_time("node failure", [&] { workload.RestartRandomNode(); });
  report_time("repair", [&] { workload.RepairVersions(); });
  report_time("stream update", [&] { workload.UpdateStream(); });
  report_time("retire_after_step", [&] { workload.RetireAfterStep(); });
  report_time("stream deletion", [&] { workload.DeleteStream(); });
}

// Acknowledges in random order, with a snapshot always in progress and 90 node failures.
void RunWeek(const Options& options) {
  constexpr uint64_t kLiveVersionCount = 10'000;
  constexpr uint64_t kCyclesPerBackgroundStep = 1000;
  ShardWorkload workload(options);
  std::vector<AckRequest> unacknowledged;
  std::generate_n(std::back_inserter(unacknowledged), kLiveVersionCount,
                  [&] { return workload.PutVersion(true); });
  std::optional<ShardSnapshotSource> snapshot;
  TimePoint report_time = Clock::now();
  const uint64_t report_interval = options.cycle_count / 10;
  for (uint64_t cycle = 1; cycle <= options.cycle_count; ++cycle) {
    workload.AcknowledgeVersion(std::exchange(unacknowledged[MixBits(cycle) % kLiveVersionCount],
                                              workload.PutVersion(true)));
    if (cycle % kCyclesPerBackgroundStep == 0) {
      workload.ConfirmDrops();
      if (!snapshot || !snapshot->ReadNextPart()) snapshot.emplace(workload.state());
    }
    if (cycle % (options.cycle_count / 90) == 0) {
      workload.RestartRandomNode();
      workload.RepairVersions();
    }
    if (cycle % report_interval == 0) {
      const TimePoint start_time = std::exchange(report_time, Clock::now());
      fmt::print("{:>11} cycles: {} live versions, heap {}, {} per cycle\n", cycle,
                 workload.state().catalog().versions().GetRowCount(), FormatSize(GetHeapBytes()),
                 FormatDuration((report_time - start_time) / report_interval));
      std::fflush(stdout);
    }
  }
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  rostrum::Options options;
  CLI::App app("Measures the state machine of one directory shard");
  app.require_subcommand(1)->fallthrough();
  app.add_option("--names", options.name_count)->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.node_count)->check(CLI::Range(2, 100'000));
  app.add_flag("!--no-sequences", options.has_sequences, "Put without sequences");
  app.add_flag("!--no-steps", options.has_steps, "Put without steps");
  app.add_subcommand("capacity", "Memory and pauses with many live versions")
      ->callback([&] { rostrum::MeasureCapacity(options); })
      ->add_option("--versions", options.version_count)
      ->check(CLI::Range(1, 100'000'000));
  app.add_subcommand("week", "Memory through put, acknowledge and retire cycles")
      ->callback([&] { rostrum::RunWeek(options); })
      ->add_option("--cycles", options.cycle_count)
      ->check(CLI::Range(1000, 2'000'000'000));
  CLI11_PARSE(app, argc, argv);
}

// Puts and retires one version of each of many names, through encoded log entries and at the
// default memory budget.
#include <fmt/core.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "base/units.h"
#include "directory/state/map_update.h"
#include "directory/state/name_reclamation.h"
#include "directory/state/shard_reader.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

constexpr uint64_t kRankCount = 600;
constexpr uint64_t kStepStride = 100;
constexpr Duration kPutInterval = std::chrono::microseconds(4171);  // 145 million per week.
constexpr Duration kStartTime = std::chrono::years(57);

struct Options {
  uint64_t name_count = 145'000'000;
  uint32_t shard_count = 32;
  std::vector<uint32_t> shards = {0};
};

std::string MakeName(uint64_t index) {
  return fmt::format("snapshot/step{}/rank{}", index / kRankCount * kStepStride,
                     index % kRankCount);
}

uint64_t GetAllocatedBytes() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

class ShardWorkload {
 public:
  explicit ShardWorkload(const ClusterMap& map) {
    Apply(MakeMapUpdate(state_.map(), map, SpaceSettings().shard_memory_bytes));
  }

  const ShardState& state() const { return state_; }

  void PutAndRetire(const std::string& name, uint64_t index) {
    log_time_ = index * kPutInterval;
    const Generation generation{index + 1};
    CommitRequest commit{.put = {ClientId{MixBits(index % kRankCount + 1)},
                                 static_cast<uint64_t>((kStartTime + log_time_).count())},
                         .object = {{1, index}, name, 300 * kMiB},
                         .metadata = {.step = index / kRankCount * kStepStride}};
    ConfirmDropsCommand confirmation;
    for (const auto& [node, entry] : state_.map().nodes) {
      commit.claims.push_back({{node, entry.incarnation, generation}});
      confirmation.confirmations.push_back({node, entry.incarnation, {}, {generation}});
    }
    ROSTRUM_CHECK(Apply(commit).version == 1);
    Apply(AckRequest{{}, name, "analysis", 1, 1, state_.map().epoch});
    Apply(confirmation);
    while (NeedsReclamation(state_)) {
      TickCommand tick;
      PlanReclamation(state_, tick);
      Apply(tick);
    }
  }

 private:
  template <typename Command>
  typename Command::Reply Apply(const Command& command) {
    const Bytes entry = Encode(ShardLogEntry{log_time_, command, kCurrentShardRules});
    return *DecodeResult<typename Command::Reply>(state_.ApplyEntry(*Decode<ShardLogEntry>(entry)));
  }

  ShardState state_;
  Duration log_time_{};
};

void MeasureShard(const Options& options, RaftGroupId shard) {
  ClusterMap map{.epoch = Epoch{1}, .tolerated_failures = 1};
  map.shards.resize(options.shard_count);
  map.streams["snapshot"].options.until_consumed = {"analysis"};
  for (const uint64_t node : {0, 1}) {
    map.nodes[NodeId{node}] = {.domain = DomainId{node}, .incarnation = Incarnation{1}};
  }
  const uint64_t initial_bytes = GetAllocatedBytes();
  ShardWorkload workload(map);
  uint64_t name_count = 0;
  for (uint64_t index = 0; index < options.name_count; ++index) {
    const std::string name = MakeName(index);
    if (map.GetShard(name) != shard) continue;
    workload.PutAndRetire(name, index);
    ++name_count;
  }
  for (uint64_t index = 0; index < options.name_count; index += 101) {
    const LookupRequest lookup{.name = MakeName(index)};
    ROSTRUM_CHECK(
        ShardReader(workload.state()).Read(lookup).code() ==
        (map.GetShard(lookup.name) == shard ? ErrorCode::kRetired : ErrorCode::kNotFound));
  }
  fmt::print("shard {}: {} names, {} bytes charged of {}, {} bytes allocated\n", ToInteger(shard),
             name_count, workload.state().catalog().memory_bytes(),
             FormatSize(workload.state().memory_budget_bytes()),
             GetAllocatedBytes() - initial_bytes);
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  rostrum::Options options;
  CLI::App app("Measures the memory that retired names take in a directory shard");
  app.add_option("--names", options.name_count, "Names in the whole space");
  app.add_option("--shard-count", options.shard_count)->check(CLI::PositiveNumber);
  app.add_option("SHARD", options.shards, "The shards to run");
  CLI11_PARSE(app, argc, argv);
  for (const uint32_t shard : options.shards)
    rostrum::MeasureShard(options, rostrum::RaftGroupId{shard});
}

// Runs the capacity rule on nodes that are only counters. A put or repair takes any nodes that
// admit it, and no replica ever moves, so the rule has to hold for every placement.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <random>

#include "protocol/usable_capacity.h"
#include "store/admission.h"

namespace rostrum {
namespace {

constexpr uint64_t kNodeCapacity = 64'000;

class ModelSpace {
 public:
  enum class Placement : uint8_t { kRandom, kFirstFit };

  explicit ModelSpace(std::vector<uint64_t> rack_sizes, uint32_t tolerated_failures = 1,
                      Placement placement = Placement::kRandom)
      : rack_sizes_(std::move(rack_sizes)),
        tolerated_failures_(tolerated_failures),
        placement_(placement) {
    for (size_t rack = 0; rack < rack_sizes_.size(); ++rack) {
      for (uint64_t index = 0; index < rack_sizes_[rack]; ++index) nodes_.push_back({rack});
    }
    UpdateLimits();
  }

  bool Put(int stream, uint64_t size, CopyPurpose purpose = CopyPurpose::kPut,
           std::optional<uint64_t> replaced_size = std::nullopt) {
    ModelVersion version{stream, size};
    if (!AddReplicas(version, {purpose, size, size, replaced_size})) {
      RemoveReplicas(version);
      return false;
    }
    versions_[stream].push_back(std::move(version));
    return true;
  }

  // Returns the bytes that the space took.
  uint64_t FillStream(int stream, uint64_t size, CopyPurpose purpose = CopyPurpose::kPut) {
    uint64_t byte_count = 0;
    while (Put(stream, size, purpose)) byte_count += size;
    return byte_count;
  }

  // Returns false if the stream is empty.
  bool RetireOldestVersion(int stream) {
    if (versions_[stream].empty()) return false;
    RemoveReplicas(versions_[stream].front());
    versions_[stream].pop_front();
    return true;
  }

  // Returns the number of versions that stay under-protected.
  size_t FailAndRepair(const std::vector<size_t>& racks) {
    for (const size_t rack : racks) rack_sizes_[rack] = 0;
    UpdateLimits();
    size_t failure_count = 0;
    for (auto& [stream, versions] : versions_) {
      for (ModelVersion& version : versions) {
        std::erase_if(version.holders, [&](ModelNode* node) { return !IsUp(*node); });
        if (!AddReplicas(version, {CopyPurpose::kRepair, version.size, version.size}))
          ++failure_count;
      }
    }
    return failure_count;
  }

  // Puts an output before each input retires. The output's stream keeps one version.
  bool DrainStream(int input_stream, uint64_t output_size) {
    constexpr int kOutputStream = -1;
    do {
      const bool has_output = !versions_[kOutputStream].empty();
      if (!Put(kOutputStream, output_size, CopyPurpose::kPut,
               has_output ? std::optional(output_size) : std::nullopt)) {
        return false;
      }
      if (has_output) RetireOldestVersion(kOutputStream);
    } while (RetireOldestVersion(input_stream));
    return true;
  }

 private:
  struct ModelNode {
    size_t rack = 0;
    uint64_t limit = kNodeCapacity;
    uint64_t used = 0;
    std::map<int, uint64_t> stream_bytes;
    ReserveUsage reserve;
  };

  struct ModelVersion {
    int stream = 0;
    uint64_t size = 0;
    std::vector<ModelNode*> holders;
  };

  bool IsUp(const ModelNode& node) const { return rack_sizes_[node.rack] > 0; }

  void UpdateLimits() {
    for (ModelNode& node : nodes_) {
      const double share =
          ComputeUsableShare(rack_sizes_, rack_sizes_[node.rack], tolerated_failures_);
      node.limit = std::min(node.limit, static_cast<uint64_t>(share * kNodeCapacity));
    }
  }

  static ResourceState GetState(ModelNode& node, int stream) {
    ResourceState state{.limit = node.limit,
                        .used = node.used,
                        .free = kNodeCapacity - node.used,
                        .stream_used = node.stream_bytes[stream]};
    state.excess = node.reserve.GetExcess(state, node.limit / 9);
    for (const auto& [other, byte_count] : node.stream_bytes)
      state.peer_used += std::min(byte_count, state.stream_used);
    return state;
  }

  bool AddReplicas(ModelVersion& version, const ResourceRequest& request) {
    std::vector<size_t> order(nodes_.size());
    std::iota(order.begin(), order.end(), 0);
    if (placement_ == Placement::kRandom) std::ranges::shuffle(order, random_);
    for (const size_t index : order) {
      ModelNode& node = nodes_[index];
      if (version.holders.size() > tolerated_failures_ || !IsUp(node) ||
          std::ranges::count(version.holders, node.rack, &ModelNode::rack) > 0 ||
          !IsAdmitted(request, GetState(node, version.stream))) {
        continue;
      }
      if (IsPutPurpose(request.purpose))
        node.reserve.RecordPut(GetState(node, version.stream), version.size);
      node.used += version.size;
      node.stream_bytes[version.stream] += version.size;
      version.holders.push_back(&node);
    }
    return version.holders.size() > tolerated_failures_;
  }

  static void RemoveReplicas(const ModelVersion& version) {
    for (ModelNode* node : version.holders) {
      node->used -= version.size;
      node->reserve.RecordRelease(version.size);
      node->stream_bytes[version.stream] -= version.size;
    }
  }

  std::vector<uint64_t> rack_sizes_;
  const uint32_t tolerated_failures_;
  const Placement placement_;
  std::vector<ModelNode> nodes_;
  std::map<int, std::deque<ModelVersion>> versions_;
  std::mt19937 random_;
};

TEST(CapacityModelTest, UsableShareFollowsTheFormula) {
  const auto compute_share = [](size_t domain_count, uint32_t tolerated_failures) {
    return ComputeUsableShare(std::vector<uint64_t>(domain_count, 7), 7, tolerated_failures);
  };
  EXPECT_DOUBLE_EQ(compute_share(1, 0), 1);
  EXPECT_DOUBLE_EQ(compute_share(2, 1), 15.0 / 16 * 2 / 3);
  EXPECT_DOUBLE_EQ(compute_share(3, 1), 15.0 / 16 * 2 / 3);
  EXPECT_DOUBLE_EQ(compute_share(4, 1), 15.0 / 16 * 2 / 3);
  EXPECT_DOUBLE_EQ(compute_share(50, 1), 15.0 / 16 * 48 / 49);
  EXPECT_DOUBLE_EQ(compute_share(5, 2), 15.0 / 16 * 3 / 5);
  EXPECT_DOUBLE_EQ(ComputeUsableShare({100, 1, 1}, 1, 1), compute_share(3, 1));
  EXPECT_DOUBLE_EQ(ComputeUsableShare({0, 0, 0}, 0, 1), 0);
}

TEST(CapacityModelTest, FullSpaceOfFourRacksDrainsAfterItsRepair) {
  ModelSpace space({2, 2, 2, 2});
  space.FillStream(0, 1000);
  EXPECT_EQ(space.FailAndRepair({3}), 0);
  EXPECT_FALSE(space.Put(0, 1000));
  EXPECT_TRUE(space.Put(0, 1000, CopyPurpose::kLaggingPut));
  EXPECT_TRUE(space.DrainStream(0, 1000));
}

TEST(CapacityModelTest, TrainingReplacesItsModelBehindTwoBackloggedStages) {
  constexpr uint64_t kModelSize = 7000;
  ModelSpace space({1, 1, 1});
  ASSERT_TRUE(space.Put(2, kModelSize));
  for (int round = 0; round < 100; ++round) {
    space.FillStream(0, 1000);
    space.FillStream(1, 500);
    ASSERT_TRUE(space.Put(2, kModelSize, CopyPurpose::kPut, kModelSize)) << round;
    space.RetireOldestVersion(2);
    space.RetireOldestVersion(1);
  }
}

TEST(CapacityModelTest, NewNamesLeaveCapacityToOutputsAndRepair) {
  ModelSpace space({1, 1, 1, 1});
  space.FillStream(0, 100, CopyPurpose::kLaggingPut);
  EXPECT_EQ(space.FailAndRepair({0}), 0);
  space.FillStream(0, 100, CopyPurpose::kLaggingPut);
  EXPECT_TRUE(space.DrainStream(0, 1000));
}

TEST(CapacityModelTest, ManySmallStreamsLeaveCapacityToOutputsAndRepair) {
  ModelSpace space({1, 1, 1});
  const auto fill_streams = [&] {
    for (int round = 0; round < 100; ++round) {
      for (int stream = 0; stream < 64; ++stream) space.Put(stream, 20);
    }
  };
  fill_streams();
  EXPECT_EQ(space.FailAndRepair({0}), 0);
  fill_streams();
  EXPECT_TRUE(space.DrainStream(0, 1000));
}

TEST(CapacityModelTest, SingleNodeHoldsEveryVersionAfterALargerRackFails) {
  for (const size_t rack : {0, 1, 2}) {
    ModelSpace space({2, 2, 1});
    EXPECT_GT(space.FillStream(0, 100), kNodeCapacity * 2 / 3);
    EXPECT_EQ(space.FailAndRepair({rack}), 0);
    EXPECT_TRUE(space.DrainStream(0, 1000));
  }
}

TEST(CapacityModelTest, SingleStreamIsRepairedAboveTheLevelOfItsLaggingNames) {
  ModelSpace space({1, 1, 1});
  space.FillStream(0, 100, CopyPurpose::kLaggingPut);
  for (int count = 0; count < 20; ++count)
    ASSERT_TRUE(space.Put(0, 100, CopyPurpose::kLateStepPut));
  EXPECT_EQ(space.FailAndRepair({0}), 0);
}

TEST(CapacityModelTest, OnlyAReleaseRenewsTheReserve) {
  constexpr uint64_t kFullReserve = 100;
  ReserveUsage reserve;
  EXPECT_FALSE(reserve.RecordPut({.limit = 900, .used = 600}, 75));
  EXPECT_TRUE(reserve.RecordPut({.limit = 900, .used = 800}, 60));
  const auto get_remainder = [&](uint64_t limit, uint64_t used) {
    return limit - (used - reserve.GetExcess({.limit = limit, .used = used}, kFullReserve));
  };
  EXPECT_EQ(get_remainder(900, 860), 40);
  EXPECT_EQ(get_remainder(900, 1200), 40) << "after a repair";
  EXPECT_EQ(get_remainder(600, 1200), 40) << "with a lower limit";
  EXPECT_EQ(get_remainder(3600, 4000), kFullReserve) << "with a higher limit";
  reserve.RecordRelease(30);
  EXPECT_EQ(get_remainder(900, 1170), 70);
  reserve.RecordRelease(300);
  EXPECT_EQ(get_remainder(900, 870), kFullReserve);
  EXPECT_EQ(reserve, ReserveUsage());
}

TEST(CapacityModelTest, AnyFullSpaceIsRepairedAfterAnyToleratedFailure) {
  std::mt19937 random;
  for (int trial = 0; trial < 600; ++trial) {
    const uint32_t tolerated_failures = 1 + random() % 3;
    std::vector<uint64_t> rack_sizes(2 * tolerated_failures + 1 + random() % 4);
    for (uint64_t& size : rack_sizes) size = 1 + (trial % 3 == 0 ? 0 : random() % 4);
    std::vector<size_t> racks(rack_sizes.size());
    std::iota(racks.begin(), racks.end(), 0);
    std::ranges::shuffle(racks, random);
    racks.resize(tolerated_failures);
    SCOPED_TRACE(testing::PrintToString(std::tuple(trial, rack_sizes, racks)));

    ModelSpace space(rack_sizes, tolerated_failures, static_cast<ModelSpace::Placement>(trial % 2));
    for (int stream = 0; stream < 3; ++stream) {
      space.FillStream(stream, 400 >> stream,
                       random() % 2 == 0 ? CopyPurpose::kPut : CopyPurpose::kLaggingPut);
    }
    ASSERT_EQ(space.FailAndRepair(racks), 0);
  }
}

}  // namespace
}  // namespace rostrum

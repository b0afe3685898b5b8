#include "bench/campaign/campaign_report.h"

#include <gtest/gtest.h>

#include "bench/campaign/assignment_limit.h"
#include "bench/campaign/campaign_config.h"
#include "bench/run_summary.h"
#include "bench/statistics.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// A history of 20 snapshots, 5 s apart, each handed off in 100 ms.
class CampaignReportTest : public testing::Test {
 protected:
  CampaignReportTest() {
    records_.push_back(
        {.operation = "configure", .version = kHistoryFormatVersion, .details = config_});
    AddProcess("simulation-0.0", 0s);
    AddProcess("analysis-0.0", 0s);
    for (int64_t step = 1; step <= config_.periods; ++step) {
      AddRecord("put", "simulation-0.0", step, 50ms);
      AddDelivery("analysis-0.0", step, 100ms);
    }
  }

  static WallTime GetDueTime(int64_t step) { return step * 5s; }

  void AddProcess(const std::string& process, WallTime time) {
    for (const char* operation : {"start_rank", "end_rank"}) {
      records_.push_back({.operation = operation,
                          .process = process,
                          .return_time = time,
                          .details = {{"node", process}}});
    }
  }

  HistoryRecord& AddRecord(const char* operation, const std::string& process, int64_t step,
                           Duration delay) {
    return records_.emplace_back(HistoryRecord{.operation = operation,
                                               .process = process,
                                               .call_time = GetDueTime(step),
                                               .return_time = GetDueTime(step) + delay,
                                               .result = "ok",
                                               .name = config_.GetName("snapshot", 0),
                                               .version = static_cast<Version>(step),
                                               .step = step,
                                               .size = 1000,
                                               .due_time = GetDueTime(step)});
  }

  void AddDelivery(const std::string& process, int64_t step, Duration delay) {
    AddRecord("poll", process, step, delay).kind = "data";
    AddRecord("verify", process, step, delay + 1s);
    AddRecord("ack", process, step, delay + 2s);
  }

  HistoryRecord& FindRecord(std::string_view operation, int64_t step) {
    return *std::ranges::find_if(records_, [&](const HistoryRecord& record) {
      return record.operation == operation && record.step == step;
    });
  }

  void AddFault(const std::string& process, int64_t step) {
    records_.push_back({.operation = "fault",
                        .details = FaultDetails{GetDueTime(step) + 20ms, {"n0"}, {process}}});
  }

  nlohmann::ordered_json BuildJson() const { return BuildCampaignReport(records_)->json(); }

  CampaignConfig config_{.run_id = "test",
                         .simulation_ranks = 1,
                         .analysis_ranks = 1,
                         .training_ranks = 0,
                         .periods = 20};
  std::vector<HistoryRecord> records_;
};

TEST_F(CampaignReportTest, MeasuresFromTheDueTimeToThePollsReturn) {
  FindRecord("put", 5).call_time += 40ms;
  const auto report = BuildJson();
  EXPECT_TRUE(report["violations"].empty());
  EXPECT_EQ(report["steady_handoff_seconds"]["count"], 19);
  EXPECT_EQ(report["steady_handoff_seconds"]["p50"], 0.1);
  EXPECT_EQ(report["steady_handoff_seconds"]["max"], 0.1);
  EXPECT_EQ(report["delivered_bytes"], 20000);
}

TEST_F(CampaignReportTest, RejectsCorruptLostAndUndeliveredVersions) {
  FindRecord("verify", 3).result = "corruption";
  FindRecord("poll", 4).size = 999;
  FindRecord("poll", 5).kind = "lost";
  FindRecord("poll", 6).kind = "retired";
  const auto report = BuildJson();
  EXPECT_EQ(report["violations"], nlohmann::ordered_json({"1 lost", "2 corrupt", "4 undelivered"}));
  EXPECT_EQ(report["steady_handoff_seconds"]["max"], "inf");
}

TEST_F(CampaignReportTest, GivesARefusedPutAnInfiniteHandoffTime) {
  AddRecord("put", "simulation-0.0", 7, 10ms).result = "backpressure";
  const auto report = BuildJson();
  EXPECT_EQ(report["refused_count"], 1);
  EXPECT_EQ(report["steady_handoff_seconds"]["max"], "inf");
}

TEST_F(CampaignReportTest, TimesTheRedeliveryOfWhatAFailedConsumerHadNotAcknowledged) {
  AddFault("analysis-0.0", 10);
  FindRecord("ack", 10) = {};
  AddProcess("analysis-0.1", GetDueTime(10) + 1s);
  AddDelivery("analysis-0.1", 10, 1500ms);
  const auto report = BuildJson();
  EXPECT_EQ(report["worst_failure_handoff_seconds"], 1.5);
  EXPECT_EQ(report["failure_handoff_seconds"]["count"], 7);
  EXPECT_EQ(report["steady_handoff_seconds"]["max"], 0.1);
  EXPECT_EQ(report["delivered_bytes"], 20000);
}

TEST_F(CampaignReportTest, LeavesOutAndCountsTheUnacknowledgedPutOfAFailedProducer) {
  AddFault("simulation-0.0", 10);
  FindRecord("put", 10).result.clear();
  AddProcess("simulation-0.1", GetDueTime(10) + 1s);
  AddRecord("put", "simulation-0.1", 10, 2s);
  FindRecord("poll", 10).return_time += 2s;
  FindRecord("put", 11).process = "simulation-0.1";
  const auto report = BuildJson();
  EXPECT_EQ(report["excluded_put_count"], 1);
  EXPECT_EQ(report["worst_failure_handoff_seconds"], 0.1);
}

TEST_F(CampaignReportTest, RefusesToMergeDifferentRuns) {
  records_.push_back(records_.front());
  records_.back().details["run_id"] = "other";
  EXPECT_EQ(BuildCampaignReport(records_).code(), ErrorCode::kInvalidArgument);
}

TEST(StatisticsTest, ComputesNearestRankPercentiles) {
  EXPECT_EQ(ComputePercentile({}, 50), std::nullopt);
  EXPECT_EQ(ComputePercentile({4, 1, 3, 2}, 50), 2);
  EXPECT_EQ(ComputePercentile({4, 1, 3, 2}, 99), 4);
  EXPECT_EQ(ComputePercentile({1, kInfiniteSeconds}, 100), kInfiniteSeconds);
}

TEST_F(CampaignReportTest, SeparatesABusyConsumerFromTheDelivery) {
  for (int64_t step = 1; step <= config_.periods; ++step)
    FindRecord("poll", step).call_time = GetDueTime(step) + 80ms;
  const auto json = BuildJson();
  EXPECT_DOUBLE_EQ(json["phases"]["bursts"][3]["acknowledged"]["max"], 0.05);
  EXPECT_DOUBLE_EQ(json["phases"]["bursts"][3]["delivered"]["max"], 0.1);
  EXPECT_NEAR(json["handoff_causes"]["tail"]["put_seconds"], 0.05, 1e-9);
  EXPECT_NEAR(json["handoff_causes"]["tail"]["consumer_busy_seconds"], 0.03, 1e-9);
  EXPECT_NEAR(json["handoff_causes"]["tail"]["delivery_seconds"], 0.02, 1e-9);
}

TEST(AssignmentLimitTest, FollowsTheMembersAndTheirLinks) {
  CampaignConfig config{.simulation_ranks = 60,
                        .analysis_ranks = 20,
                        .compute_time = 280ms,
                        .fault = "kill-member",
                        .fault_period = 2};
  EXPECT_NEAR(ComputeAssignmentLimit(config, 1).back(), 0.56, 1e-9);
  EXPECT_NEAR(ComputeAssignmentLimit(config, 2).back(), 0.84, 1e-9);

  // Links of 5, 10 and 15 MB/s take 1, 2 and 3 snapshots in the same time.
  config = {.simulation_ranks = 6,
            .analysis_ranks = 3,
            .snapshot_size = 10'000'000,
            .network = {.link_rate = 10'000'000, .link_spread = 0.5}};
  EXPECT_NEAR(ComputeAssignmentLimit(config, 1).back(), 2, 1e-9);
}

}  // namespace
}  // namespace rostrum

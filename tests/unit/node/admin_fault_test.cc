// Requests of the operator's tools under faults, with whole nodes in simulated time.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "protocol/supervision_messages.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 30s;

class AdminFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    loop_.RunFor(5s);
  }

  template <typename Request>
  Result<typename Request::Reply> Call(SimulatedHost& host, const Request& request) {
    SimulatedSession session(loop_, host);
    return loop_.RunTask(session.Call(request, kTimeout));
  }

  SimulatedLoop loop_;
  SimulatedSpace space_{loop_, {}};
  std::deque<SimulatedHost>& hosts_ = space_.hosts();
};

TEST_F(AdminFaultTest, WriterCountIncludesNodesBehindCutLinks) {
  SimulatedSession supervisor(loop_, hosts_[0]);
  ASSERT_TRUE(loop_.RunTask(supervisor.SendHello()).ok());
  const session::BeginRunRequest begin{{.stream = "field", .name_count = 6, .token = 1}, kTimeout};
  ASSERT_EQ(loop_.RunTask(supervisor.Call(begin, kTimeout)).status().message(), "");
  for (uint64_t index = 0; SimulatedHost & host : hosts_) {
    SimulatedSession writer(loop_, host);
    ASSERT_TRUE(loop_.RunTask(writer.SendHello()).ok());
    const Bytes data(1);
    session::PutInlineRequest put{
        {{ClientId{++index}, 1}, "field/" + host.contact.name, 1}, data, ComputeChecksum(data)};
    put.header.metadata.step = 1;
    put.header.metadata.run = 1;
    put.timeout = kTimeout;
    ASSERT_EQ(loop_.RunTask(writer.Call(put, kTimeout)).status().message(), "");
  }
  const session::CountLiveWritersRequest count{"field", 1, 4s};
  space_.network().PartitionNodes({hosts_[0].id}, {hosts_[1].id});
  space_.network().PartitionNodes({hosts_[1].id}, {hosts_[2].id});
  loop_.RunFor(10s);
  for (SimulatedHost& host : hosts_) EXPECT_EQ(*Call(host, count), 6) << host.contact.name;

  space_.CrashNode(hosts_[5], SimulatedNetwork::FailureMode::kSilent);
  EXPECT_EQ(*Call(hosts_[0], count), 5);
}

TEST_F(AdminFaultTest, DrainThroughANodeWithoutAMapIsUnavailable) {
  for (SimulatedHost& host : hosts_) space_.CrashNode(host);
  space_.StartNode(hosts_[0]);
  const session::DrainRequest drain{hosts_[1].contact.name, kTimeout};
  EXPECT_EQ(Call(hosts_[0], drain).code(), ErrorCode::kUnavailable);
}

TEST_F(AdminFaultTest, OnlyTheControllerDeniesThatANodeExists) {
  const session::DrainRequest drain{"unknown", kTimeout};
  EXPECT_EQ(Call(hosts_[0], drain).code(), ErrorCode::kNotFound);
  space_.network().IsolateNode(hosts_[0].id);
  EXPECT_EQ(Call(hosts_[0], drain).code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace rostrum

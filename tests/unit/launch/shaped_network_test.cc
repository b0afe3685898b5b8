#include "launch/shaped_network.h"

#include <gtest/gtest.h>

#include "support/loopback_node.h"
#include "unit/net/test_messages.h"

namespace rostrum {
namespace {

TEST(ShapedNetworkTest, RpcFailsAcrossEachPartitionAndRecovers) {
  const auto created = ShapedNetwork::Create({.host_count = 2, .link_bytes_per_second = 50 * kMiB});
  if (created.code() == ErrorCode::kPermissionDenied) GTEST_SKIP() << created.status().message();
  ASSERT_TRUE(created.ok()) << created.status().message();
  const ShapedNetwork& network = **created;

  ASSERT_TRUE(network.EnterHost(0).ok());
  LoopbackNode client("client", kTestToken, "eth0");
  ASSERT_TRUE(client.network().Start({}).ok());
  ASSERT_TRUE(network.EnterHost(1).ok());
  LoopbackNode server("server", kTestToken, "eth0");
  RpcHandlers handlers(server.GetRpc().dispatcher());
  handlers.Register<EchoRequest>([](const EchoRequest& request) { return request.text; });
  ASSERT_TRUE(server.network().Start({}).ok());
  client.AddPeer(server);
  const auto is_reachable = [&](Duration timeout) {
    const EchoRequest request{"text"};
    return client.StartTask(client.GetRpc().Call(server.GetId(), request, Clock::now() + timeout))
        .get()
        .ok();
  };

  for (const bool is_one_way : {false, true}) {
    EXPECT_TRUE(is_reachable(std::chrono::seconds(30)));
    EXPECT_TRUE((is_one_way ? network.BlockTraffic({1}, {0}) : network.IsolateHosts({1})).ok());
    EXPECT_FALSE(is_reachable(std::chrono::milliseconds(50)));
    EXPECT_TRUE(network.HealPartitions().ok());
  }
  EXPECT_TRUE(is_reachable(std::chrono::seconds(30)));

  // The connection is given up, so no retransmission backoff outlasts a long partition.
  EXPECT_TRUE(network.IsolateHosts({1}).ok());
  EXPECT_FALSE(is_reachable(std::chrono::hours(1)));
  EXPECT_TRUE(network.HealPartitions().ok());
  EXPECT_TRUE(is_reachable(std::chrono::seconds(30)));
  server.Stop();
}

}  // namespace
}  // namespace rostrum

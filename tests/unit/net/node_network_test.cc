#include "net/node_network.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <numeric>

#include "base/errors.h"
#include "base/notifier.h"
#include "net/blocking_connect.h"
#include "net/blocking_io.h"
#include "net/frame.h"
#include "net/handshake.h"
#include "support/loopback_node.h"
#include "unit/net/test_messages.h"

namespace rostrum {
namespace {

using std::chrono::seconds;

constexpr off_t kArenaSize = 4096;

struct HangRequest {
  static constexpr MessageType kType{Plane::kData, "Hang"};
  using Reply = EmptyReply;
};

struct ControlEchoRequest {
  static constexpr MessageType kType{Plane::kControl, "ControlEcho"};
  using Reply = std::string;

  std::string text;
};

// The reply is the number of earlier requests.
struct CountRequest {
  static constexpr MessageType kType{Plane::kConsensus, "Count"};
  using Reply = uint32_t;
};

// Answers the test messages on its planes and on one client session.
class EchoNode : public LoopbackNode {
 public:
  explicit EchoNode(std::string name, const SpaceToken& token = kTestToken)
      : LoopbackNode(std::move(name), token) {
    const auto echo_text = [](const auto& request) { return request.text; };
    control_handlers_.Register<ControlEchoRequest>(echo_text);
    consensus_handlers_.Register<CountRequest>([this](CountRequest) { return request_count_++; });
    session_handlers_.Register<EchoRequest>(echo_text);
    data_handlers_.Register<EchoRequest>(echo_text);
    data_handlers_.Register(this, &EchoNode::HandleHang);
    data_handlers_.Register<SequenceNotice>(
        [this](SequenceNotice notice) { sequences_.push_back(notice.sequence); });
    EXPECT_EQ(ftruncate(arena_.get(), kArenaSize), 0);
    const Status status =
        network().Start({.arena_descriptor = arena_.get(), .on_session = [this](auto channel) {
                           session_ = std::move(channel);
                           session_->Start(session_dispatcher_, [this] { session_.reset(); });
                         }});
    ROSTRUM_CHECK(status.ok());
  }
  ~EchoNode() { Stop(); }

  template <typename Request>
  auto StartCall(NodeId node, const Request& request) {
    return StartTask(GetRpc().Call(node, request, MakeTestDeadline()));
  }
  Result<std::string> CallEcho(NodeId node, std::string text = "text") {
    return StartCall(node, EchoRequest{std::move(text)}).get();
  }
  std::vector<uint32_t> GetSequences() {
    return RunOnLoop([this] { return sequences_; });
  }

 private:
  Task<Result<EmptyReply>> HandleHang(HangRequest /*request*/) {
    co_await Sleep(GetRpc().loop(), std::chrono::hours(1));
    co_return EmptyReply();
  }

  FileDescriptor arena_{memfd_create("arena", MFD_CLOEXEC)};
  std::vector<uint32_t> sequences_;
  uint32_t request_count_ = 0;
  Dispatcher session_dispatcher_;
  std::unique_ptr<SessionChannel> session_;
  RpcHandlers session_handlers_{session_dispatcher_};
  RpcHandlers control_handlers_{GetRpc(Plane::kControl).dispatcher()};
  RpcHandlers consensus_handlers_{GetRpc(Plane::kConsensus).dispatcher()};
  RpcHandlers data_handlers_{GetRpc().dispatcher()};
};

Status CheckStall(Duration stall_time) {
  return stall_time < seconds(30) ? Status() : Status(ErrorCode::kCancelled, "test timed out");
}

void SendBytes(const FileDescriptor& socket, ByteView header, ByteView payload = {}) {
  ASSERT_TRUE(SendBlocking(socket, {header, payload}, CheckStall).ok());
}

bool IsClosedWithoutReply(const FileDescriptor& socket) {
  std::byte byte{};
  return ReceiveBlocking(socket, ViewMutableBytes(byte), CheckStall).code() ==
         ErrorCode::kUnavailable;
}

Result<std::string> CallEchoOnSocket(const FileDescriptor& socket) {
  Bytes payload = Encode(EchoRequest{"text"});
  FrameHeader header = MakeFrameHeader(EchoRequest::kType.id, 1, payload);
  ROSTRUM_RETURN_IF_ERROR(SendBlocking(socket, {ViewBytes(header), payload}, CheckStall));
  ROSTRUM_RETURN_IF_ERROR(ReceiveBlocking(socket, ViewMutableBytes(header), CheckStall));
  payload.resize(header.payload_size);
  ROSTRUM_RETURN_IF_ERROR(ReceiveBlocking(socket, payload, CheckStall));
  return DecodeResult<std::string>(payload);
}

class NodeNetworkTest : public testing::Test {
 protected:
  NodeNetworkTest() { client_.AddPeer(*server_); }

  FileDescriptor ConnectWithoutHandshake() {
    return *StartTcpConnection(server_->GetContact().endpoint, "");
  }

  std::unique_ptr<EchoNode> server_ = std::make_unique<EchoNode>("server");
  NodeId server_id_ = server_->GetId();
  EchoNode client_{"client"};
};

TEST_F(NodeNetworkTest, CallsEveryPlaneOfRemoteAndLocalNodes) {
  for (const NodeId node : {server_id_, client_.GetId()}) {
    EXPECT_EQ(*client_.CallEcho(node), "text");
    EXPECT_EQ(*client_.StartCall(node, ControlEchoRequest{"control"}).get(), "control");
  }
}

TEST_F(NodeNetworkTest, CarriesMessagesLargerThanTheSocketBuffers) {
  std::string text(20 * kMiB, '\0');
  std::iota(text.begin(), text.end(), 0U);
  EXPECT_TRUE(*client_.CallEcho(server_id_, text) == text);
}

TEST_F(NodeNetworkTest, DeliversNotificationsInOrder) {
  std::vector<uint32_t> expected(50'000);
  std::iota(expected.begin(), expected.end(), 0);
  client_.RunOnLoop([&] {
    for (const uint32_t i : expected) client_.GetRpc().Send(server_id_, SequenceNotice{i});
  });
  ASSERT_TRUE(client_.CallEcho(server_id_).ok());
  EXPECT_EQ(server_->GetSequences(), expected);
}

TEST_F(NodeNetworkTest, DropsNotificationsWhileTheQueueIsFull) {
  client_.RunOnLoop([&] {
    client_.GetRpc().Send(client_.GetId(), SequenceNotice{1});
    client_.GetRpc().Send(client_.GetId(), EchoRequest{std::string(32 * kMiB, 'x')});
    client_.GetRpc().Send(client_.GetId(), SequenceNotice{2});
  });
  EXPECT_THAT(client_.GetSequences(), testing::ElementsAre(1));
  EXPECT_TRUE(client_.CallEcho(client_.GetId()).ok());
}

TEST_F(NodeNetworkTest, DistinguishesUnsentFromUnansweredRequests) {
  EXPECT_EQ(client_.CallEcho(MakeNodeId("unknown")).code(), ErrorCode::kUnavailable);
  auto unanswered = client_.StartCall(server_id_, HangRequest());
  ASSERT_TRUE(client_.CallEcho(server_id_).ok());
  server_.reset();
  EXPECT_EQ(unanswered.get().code(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(client_.CallEcho(server_id_).code(), ErrorCode::kUnavailable);
}

TEST_F(NodeNetworkTest, ReconnectsWhenASilentNodeGetsANewEndpoint) {
  ASSERT_TRUE(client_.CallEcho(server_id_).ok());
  server_->Stop();
  const EchoNode restarted("server");
  client_.AddPeer(restarted);
  EXPECT_EQ(*client_.CallEcho(server_id_), "text");
}

TEST_F(NodeNetworkTest, IdentifiesOnlyNodesOfItsSpace) {
  const auto identify_node = [this](const EchoNode& node) {
    return client_
        .StartTask(client_.GetRpc().IdentifyNode(node.GetContact().endpoint, MakeTestDeadline()))
        .get();
  };
  EXPECT_EQ(*identify_node(*server_), server_id_);
  EXPECT_EQ(identify_node(EchoNode("other", SpaceToken{})).code(), ErrorCode::kPermissionDenied);
}

TEST_F(NodeNetworkTest, ServesSessionsOnBothTransports) {
  const auto local = ConnectLocal(server_->GetContact(), kTestToken, MakeTestDeadline());
  ASSERT_TRUE(local.ok()) << local.status().message();
  EXPECT_EQ(lseek(local->arena.get(), 0, SEEK_END), kArenaSize);
  EXPECT_EQ(*CallEchoOnSocket(local->socket), "text");
  const auto remote =
      ConnectTcp(server_->GetContact(), Plane::kSession, kTestToken, MakeTestDeadline());
  EXPECT_EQ(*CallEchoOnSocket(*remote), "text");
}

TEST_F(NodeNetworkTest, ClientRejectsAWrongTokenAndAWrongNode) {
  NodeContact contact = server_->GetContact();
  EXPECT_EQ(ConnectLocal(contact, {}, MakeTestDeadline()).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(ConnectTcp(contact, Plane::kData, {}, MakeTestDeadline()).code(),
            ErrorCode::kPermissionDenied);
  contact.name = "other";
  EXPECT_EQ(ConnectTcp(contact, Plane::kData, kTestToken, MakeTestDeadline()).code(),
            ErrorCode::kUnavailable);
}

TEST_F(NodeNetworkTest, ServerRejectsItsOwnProof) {
  const FileDescriptor socket = ConnectWithoutHandshake();
  SendBytes(socket, ViewBytes(MakeClientHello(Plane::kData, server_id_)));
  ServerHello hello;
  ASSERT_TRUE(ReceiveBlocking(socket, ViewMutableBytes(hello), CheckStall).ok());
  SendBytes(socket, hello.proof);
  EXPECT_EQ(CallEchoOnSocket(socket).code(), ErrorCode::kUnavailable);
}

TEST_F(NodeNetworkTest, ServerReportsItsFormatVersionToAnotherVersion) {
  const FileDescriptor socket = ConnectWithoutHandshake();
  HandshakePreamble preamble{.format_version = kWireFormatVersion + 1};
  EXPECT_THAT(CheckPreamble(ViewBytes(preamble)).message(),
              testing::HasSubstr("uses version " + std::to_string(kWireFormatVersion)));
  SendBytes(socket, ViewBytes(preamble));
  ASSERT_TRUE(ReceiveBlocking(socket, ViewMutableBytes(preamble), CheckStall).ok());
  EXPECT_EQ(preamble.format_version, kWireFormatVersion);
  EXPECT_TRUE(IsClosedWithoutReply(socket));
}

TEST_F(NodeNetworkTest, BadConnectionsAreClosedAndAffectNoOther) {
  const FileDescriptor stalled = ConnectWithoutHandshake();
  const FileDescriptor garbage = ConnectWithoutHandshake();
  SendBytes(garbage, AsBytes("x"));
  EXPECT_TRUE(IsClosedWithoutReply(garbage));
  const auto oversized =
      ConnectTcp(server_->GetContact(), Plane::kData, kTestToken, MakeTestDeadline());
  SendBytes(*oversized, ViewBytes(MakeFrameHeader(1, 1, Bytes(kMaxFramePayloadBytes + 1))));
  EXPECT_TRUE(IsClosedWithoutReply(*oversized));
  EXPECT_EQ(*client_.CallEcho(server_id_), "text");
  EXPECT_TRUE(IsClosedWithoutReply(stalled));
}

TEST_F(NodeNetworkTest, LoneAndBatchedCallsToALocalPlaneKeepTheirOrder) {
  const NodeId node = client_.GetRpc().local_node();
  uint32_t expected_count = 0;
  for (size_t round = 0; round < 200; ++round) {
    std::vector<std::future<Result<uint32_t>>> replies(1 + round % 4);
    for (auto& reply : replies) reply = client_.StartCall(node, CountRequest{});
    for (auto& reply : replies) EXPECT_EQ(*reply.get(), expected_count++);
  }
}

}  // namespace
}  // namespace rostrum

// A failed allocation neither corrupts a session nor leaves its connection without a reader.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <limits>
#include <new>
#include <stdexcept>

#include "client/connection/connection.h"
#include "protocol/heartbeat_messages.h"
#include "protocol/session_messages.h"

namespace rostrum::client {
namespace {

using namespace std::chrono_literals;

class AllocationFailureTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    client_end_ = FileDescriptor(ends[0]);
    node_end_ = FileDescriptor(ends[1]);
  }

  FileDescriptor client_end_;
  FileDescriptor node_end_;
};

TEST_F(AllocationFailureTest, QueuesNoPartOfAFrame) {
  FrameSocket socket(std::move(client_end_));
  const std::byte first_byte{};
  const ByteView oversized_payload(&first_byte, std::numeric_limits<ptrdiff_t>::max());
  EXPECT_THROW(socket.QueueFrame(1, 1, oversized_payload), std::length_error);
  EXPECT_FALSE(socket.HasQueuedBytes());
}

TEST_F(AllocationFailureTest, FailsTheConnectionAndKeepsItsPins) {
  const std::shared_ptr<Connection> connection =
      *Connection::Create({}, std::move(client_end_), {}, {.silence_timeout = 60s});
  Pin pin;
  const auto fail_allocation = [&](Connection& self, ByteView /*payload*/) {
    pin = self.AdoptPin(PinId{1});
    throw std::bad_alloc();
  };
  ASSERT_TRUE(connection->StartCall(session::PingRequest::kType, {}, fail_allocation).ok());
  FrameSocket node(std::move(node_end_));
  node.QueueFrame(kReplyTypeId, 1, {});
  ASSERT_TRUE(node.SendQueuedBytes().ok());

  connection->ProcessReplies([] { return false; }, 60s);
  EXPECT_EQ(connection->GetFailure().code(), ErrorCode::kUnavailable);

  const auto is_socket_open = [&] {
    std::ignore = node.ReceiveFrames([](const FrameHeader&, ByteView) {});
    return node.ReceiveFrames([](const FrameHeader&, ByteView) {}).ok();
  };
  EXPECT_TRUE(is_socket_open());
  pin = nullptr;
  EXPECT_FALSE(is_socket_open());
}

struct UnsendableNotice {
  // Stands for the growth of the output queue, which also happens under the connection's mutex.
  struct ThrowingType {
    // NOLINTNEXTLINE(google-explicit-constructor)
    operator MessageType() const { throw std::bad_alloc(); }
  };
  static constexpr ThrowingType kType{};
};

TEST_F(AllocationFailureTest, LostNoticeFailsTheConnectionWithoutAnException) {
  const std::shared_ptr<Connection> connection =
      *Connection::Create({}, std::move(client_end_), {}, {.silence_timeout = 60s});
  EXPECT_NO_THROW(connection->Send(UnsendableNotice{}));
  EXPECT_EQ(connection->GetFailure().code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace rostrum::client

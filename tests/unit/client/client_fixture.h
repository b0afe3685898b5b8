#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

#include "rostrum/client.h"
#include "support/temporary_directory.h"
#include "unit/client/fake_node.h"

namespace rostrum {

// Returns false if `condition` is still false after 30 s.
inline bool WaitUntil(const std::function<bool()>& condition) {
  for (const TimePoint deadline = MakeTestDeadline(); Clock::now() < deadline;) {
    if (condition()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return false;
}

inline Bytes MakeRandomBytes(size_t size) {
  Bytes bytes(size);
  std::minstd_rand random(size + 1);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  return bytes;
}

// A client of the fake node "local".
class ClientFixture : public testing::Test {
 protected:
  static constexpr size_t kLargeSize = 3 * kMaxInlineBytes + 5;

  explicit ClientFixture(Duration failure_timeout = std::chrono::minutes(10))
      : space_(*SpaceDirectory::Create(directory_.path(), {.failure_timeout = failure_timeout})) {}

  TemporaryDirectory directory_;
  SpaceDirectory space_;
  std::unique_ptr<FakeNode> node_ = std::make_unique<FakeNode>(space_, "local");
  Client client_ = *Client::Connect({.space = directory_.path(), .node = "local"});
  const Bytes small_data_ = MakeRandomBytes(100);
  const Bytes large_data_ = MakeRandomBytes(kLargeSize);
};

}  // namespace rostrum

// Runs the real HeldEventTable, nodes and shard leaders under random applications and faults. An
// unacknowledged version must be parked, deliverable, or listed in a live client's table.
#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "subscription_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class SubscriptionModelTest : public SubscriptionFixture,
                              public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 6;
  static constexpr size_t kShardCount = 2;
  using Key = std::pair<std::string, Version>;

  // An application, and the buffer of its client.
  struct Member {
    TestConsumer& consumer;
    std::vector<std::pair<DeliveryId, ReceivedEvent>> buffer;
    std::vector<ReceivedEvent> open_events;    // Returned, and neither acknowledged nor nacked.
    std::map<std::string, Version> positions;  // Of the last returned event.
    std::map<std::string, Version> skipped_positions;
    std::set<Key> nacked_versions;  // They were unacknowledged then, and have not come again.
  };

  // The parameter selects the options, and the generator's sequence.
  void SetUp() override {
    for (uint64_t count = 0; count < 101 * GetParam(); ++count) loop_.GenerateRandom();
    if ((GetParam() & 1) != 0) request_defaults_.max_in_flight = 1 + Draw(40);
    if ((GetParam() & 2) != 0) request_defaults_.max_deliveries = 2 + Draw(3);
    if (GetParam() % 12 >= 8) request_defaults_.ack_timeout = 3s;
    has_recoveries_ = GetParam() % 5 == 4;
    StartCluster(kNodeCount, kShardCount);
  }
  void TearDown() override {
    for (Member& member : members_) Unsubscribe(member.consumer);
  }

  uint64_t Draw(uint64_t limit) { return loop_.GenerateRandom() % limit; }
  bool IsDeleted(const std::string& name) const { return is_b_deleted_ && name.starts_with("b"); }
  bool IsFinished(const std::string& name, Version version) {
    return IsDeleted(name) || GetVersion(name, version).is_acknowledged;
  }
  // A member need not receive these again, although it has passed them.
  bool IsExcused(Member& member, const Key& key) {
    return IsFinished(key.first, key.second) || GetVersion(key.first, key.second).is_returned ||
           key.second <= member.skipped_positions[key.first];
  }

  void AddMember(StartPosition start = StartPosition::kEarliest) {
    std::vector<std::string> patterns = {"a/*"};
    if (!is_b_deleted_) patterns.emplace_back("b/*");
    TestConsumer& consumer = Subscribe(Draw(kNodeCount), patterns, "g", start);
    Member& member = members_.emplace_back(Member{consumer});
    member.skipped_positions = consumer.table->positions().ReadPage("", 100);
  }

  Task<> ReceiveEvents(Member& member) {
    const auto result = co_await SendPoll(member.consumer, 50ms);
    if (!result.ok()) co_return;
    DeliveryId id = member.consumer.table->ApplyReply(result->reply);
    for (const session::EventReply& event : result->reply.events) {
      member.buffer.push_back(
          {id++,
           {event.name, event.version, event.last_version, event.kind, event.delivery_count}});
    }
    member.consumer.has_ended = result->reply.has_ended;
    if (request_defaults_.max_in_flight > 0 && !result->reply.events.empty()) {
      EXPECT_LE(member.consumer.table->held_count(), request_defaults_.max_in_flight);
    }
  }

  void StartPoll(Member& member) {
    TestConsumer& consumer = member.consumer;
    if (consumer.has_ended || consumer.tasks.GetTaskCount() > 0) return;
    if (!consumer.feed) ResumeOnNode(consumer, Draw(kNodeCount));
    consumer.tasks.Spawn(ReceiveEvents(member));
  }

  // Returns the first buffered event of a random name, as if the others' downloads had stalled.
  void ReturnEvent(Member& member) {
    client::HeldEventTable& table = *member.consumer.table;
    std::erase_if(member.buffer, [&](const auto& entry) { return !table.IsBuffered(entry.first); });
    if (member.buffer.empty()) return;
    const std::string name = member.buffer[Draw(member.buffer.size())].second.name;
    const auto [id, event] = *std::ranges::find_if(
        member.buffer, [&](const auto& entry) { return entry.second.name == name; });
    ASSERT_TRUE(table.MarkReturned(id, loop_.GetTime()));
    if (member.consumer.feed && request_defaults_.ack_timeout > 0s) {
      member.consumer.feed->ApplyReport(table.TakeReport());
    }
    CheckOrder(member, event);
    member.open_events.push_back(event);
  }

  void CheckOrder(Member& member, const ReceivedEvent& event) {
    const std::string& name = event.name;
    const Version position = std::exchange(member.positions[name], event.version);
    for (Version version = position + 1; version < event.version; ++version) {
      EXPECT_TRUE(IsExcused(member, {name, version}) || has_recoveries_)
          << name << " skips version " << version;
    }
    if (event.version > position || IsDeleted(name)) return;
    // The nack of an acknowledged `lost` event can lower the position too.
    if (event.kind == EventKind::kData && lost_versions_.contains({name, event.version})) return;
    const auto nacked = member.nacked_versions.lower_bound({name, 0});
    EXPECT_TRUE((nacked != member.nacked_versions.end() && *nacked <= Key(name, event.version)) ||
                request_defaults_.ack_timeout > 0s || has_recoveries_)
        << name << " repeats version " << event.version << " without a cause";
  }

  void AcknowledgeEvent(const ReceivedEvent& event) {
    if (IsFinished(event.name, event.version)) return;
    // The acknowledgement of a `lost` event does not consume a version that has returned.
    if (event.kind == EventKind::kLost && GetVersion(event.name, event.version).is_returned) return;
    Acknowledge(event);
  }

  void FinishEvent(Member& member, bool should_nack) {
    if (member.open_events.empty()) return;
    std::swap(member.open_events[Draw(member.open_events.size())], member.open_events.back());
    const ReceivedEvent event = member.open_events.back();
    member.open_events.pop_back();
    if (!should_nack || Draw(8) == 0) AcknowledgeEvent(event);
    if (!should_nack) return;
    if (!IsFinished(event.name, event.version)) {
      member.nacked_versions.emplace(event.name, event.version);
    }
    Nack(member.consumer, event);
  }

  void CommitRandomVersion() {
    const std::string name = fmt::format("{}/{}", Draw(4) == 0 ? "b" : "a", Draw(5));
    if (IsDeleted(name)) return;
    CommitVersion(name);
    versions_.emplace_back(name, ++version_counts_[name]);
    if (Draw(20) > 0) return;
    GetVersion(name, version_counts_[name]).kind = EventKind::kLost;
    lost_versions_.insert(versions_.back());
  }

  void ChangeRandomVersion() {
    if (versions_.empty()) return;
    const auto [name, version] = versions_[Draw(versions_.size())];
    if (IsDeleted(name)) return;
    const FakeEventSource::StoredVersion& stored = GetVersion(name, version);
    if (stored.kind == EventKind::kLost && stored.is_acknowledged) {
      ReturnVersion(name, version);
    } else if (!stored.is_acknowledged && Draw(4) == 0) {
      Acknowledge({name, version});  // Another client cancels the task.
    } else if (stored.is_acknowledged && has_recoveries_ && Draw(20) == 0) {
      LoseAcknowledgement(name, version, Draw(kNodeCount));
    }
  }

  void InjectFault(Member& member) {
    TestConsumer& consumer = member.consumer;
    switch (Draw(8)) {
      case 0:
        return ChangeLeader(Draw(kShardCount), Draw(kNodeCount));
      case 1:
        return SetSuspect(Draw(kNodeCount), true);
      case 2:
        return Unsubscribe(consumer);  // An eviction. The next poll resumes.
      case 3:
        if (consumer.feed) {
          consumer.tasks.CancelAll();
          consumer.feed->Close({{}, consumer.table->TakeReport(), /*will_resume=*/true});
        }
        return ResumeOnNode(consumer, Draw(kNodeCount));
      case 4:
        Unsubscribe(consumer);
        members_.remove_if([&](const Member& other) { return &other == &member; });
        return AddMember(Draw(4) == 0 ? StartPosition::kLatest : StartPosition::kEarliest);
      case 5:
        return consumer.table->DiscardBufferedEvents();
      case 6:
        return RetryParkedVersions();
      default:
        if (Draw(8) == 0 && !std::exchange(is_b_deleted_, true)) DeleteStream("b");
    }
  }

  void RunRandomStep() {
    Member& member = *std::next(members_.begin(), static_cast<int>(Draw(members_.size())));
    const uint64_t action = Draw(100);
    if (action < 12) return CommitRandomVersion();
    if (action < 32) return StartPoll(member);
    if (action < 62) return ReturnEvent(member);
    if (action < 74) return FinishEvent(member, /*should_nack=*/Draw(5) < 3);
    if (action < 79) return ChangeRandomVersion();
    if (action < 81) return InjectFault(member);
    if (action < 85) return SetSuspect(Draw(kNodeCount), false);
    loop_.RunFor(Draw(4) == 0 ? Draw(200) * 1ms : Draw(300) * 1us);
  }

  // The applications poll and return every event, and acknowledge them if `should_acknowledge`.
  void RunWithoutFaults(Duration duration, bool should_acknowledge) {
    for (size_t index = 0; index < kNodeCount; ++index) SetSuspect(index, false);
    for (const TimePoint end_time = loop_.MakeDeadline(duration); !loop_.HasPassed(end_time);) {
      for (Member& member : members_) {
        while (!member.buffer.empty()) ReturnEvent(member);
        while (should_acknowledge && !member.open_events.empty()) FinishEvent(member, false);
        StartPoll(member);
      }
      loop_.RunFor(5ms);
    }
  }

  // The table must list exactly the unacknowledged versions that the member has passed, and the
  // application must have each of them.
  void CheckTable(Member& member) {
    const client::HeldEventTable& table = *member.consumer.table;
    client::HeldEventTable::PageCursor cursor;
    std::set<Key> listed_versions;
    for (const InFlightEvent& event : table.ReadPage(cursor, loop_.GetTime()).in_flight_events) {
      SCOPED_TRACE(fmt::format("version {} of {}", event.version, event.name));
      EXPECT_TRUE(listed_versions.emplace(event.name, event.version).second);
      EXPECT_FALSE(IsFinished(event.name, event.version));
      const auto is_same_event = [&](const ReceivedEvent& other) {
        return other.name == event.name && other.version == event.version;
      };
      EXPECT_TRUE(table.IsBuffered(event.id) ||
                  std::ranges::any_of(member.open_events, is_same_event));
    }
    if (has_recoveries_) return;  // The node lowers those positions, without a withdrawal.
    for (const Key& key : versions_) {
      EXPECT_TRUE(key.second > table.positions().GetPosition(key.first) ||
                  listed_versions.contains(key) || IsExcused(member, key))
          << "the member has passed version " << key.second << " of " << key.first;
    }
  }

  std::string DescribeVersion(const Key& key) {
    const auto& [name, version] = key;
    const FakeEventSource::StoredVersion& stored = GetVersion(name, version);
    std::string text =
        fmt::format("version {} of {}: kind {}, is_returned {}, {} problems", version, name,
                    static_cast<int>(stored.kind), stored.is_returned, ListProblems().size());
    for (Member& member : members_) {
      const client::HeldEventTable& table = *member.consumer.table;
      text += fmt::format("\nposition {}, skipped position {}, held_count {}",
                          table.positions().GetPosition(name), member.skipped_positions[name],
                          table.held_count());
    }
    return text;
  }

  std::list<Member> members_;
  std::vector<Key> versions_;
  std::set<Key> lost_versions_;  // Now or earlier.
  std::map<std::string, Version> version_counts_;
  bool is_b_deleted_ = false;
  bool has_recoveries_ = false;
};

TEST_P(SubscriptionModelTest, UnacknowledgedVersionIsParkedDeliverableOrHeld) {
  for (uint64_t count = 1 + GetParam() % 3; count > 0; --count) AddMember();
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    for (int step = 0; step < 1500 && !HasFailure(); ++step) RunRandomStep();
    RunWithoutFaults(2500ms, /*should_acknowledge=*/false);
    for (Member& member : members_) CheckTable(member);
  }
  // Only a new member receives the versions that the others have skipped.
  for (int round = 0; round < 3; ++round) {
    AddMember();
    RetryParkedVersions();
    RunWithoutFaults(4s, /*should_acknowledge=*/true);
  }
  for (const auto& [name, version] : versions_) {
    ASSERT_TRUE(IsFinished(name, version)) << DescribeVersion({name, version});
  }
  for (const Member& member : members_) EXPECT_EQ(member.consumer.table->held_count(), 0);
  CloseStream("a");
  if (!is_b_deleted_) CloseStream("b");
  RunWithoutFaults(1s, /*should_acknowledge=*/true);
  for (const Member& member : members_) EXPECT_TRUE(member.consumer.has_ended);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SubscriptionModelTest, testing::Range<uint64_t>(0, 120));

}  // namespace
}  // namespace rostrum

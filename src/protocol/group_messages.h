// Messages of a group's assigner, which runs on the leader of the shard that the group's name
// hashes to, and those with which an operator inspects and corrects a group.
//
// The assigner only advises. Each name's shard remains the authority for its deliveries.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/in_flight_event.h"
#include "protocol/parking_messages.h"
#include "protocol/subscription_messages.h"

namespace rostrum {

// What a member's node measures, over all shards.
struct MemberState {
  uint64_t queued_count = 0;     // Events on the node.
  uint64_t held_count = 0;       // Events that are delivered and not acknowledged.
  uint64_t completed_count = 0;  // Acknowledged events.
  bool is_waiting = false;       // The client is blocked in a poll, and can take an event.
  // For how long it has had work without completing any. It has no value without work.
  std::optional<Duration> busy_time;
  Duration service_time{};      // Busy time for each completed event. 0 is unknown.
  Duration min_service_time{};  // Of the last few completions. 0 is unknown.
  Duration min_hold_time{};     // The shortest recent time from a delivery to its acknowledgement.
  ByteRate load = 0;            // The rate at which its names are published.
  uint64_t name_count = 0;
  // Names that could not move, because it polls without acknowledging their earlier versions.
  uint64_t kept_name_count = 0;
  Duration kept_time{};  // Since it first kept one of them.
  Duration oldest_held_age{};
  std::optional<Duration> last_poll_age;
  bool has_ended = false;  // It takes no further event.
};

// A name whose undelivered versions, if it has any, could go to another member.
struct BacklogOffer {
  std::string name;
  uint64_t version_count = 0;
  uint64_t byte_count = 0;  // Of those that are not inline.
  Duration wait_time{};
  bool is_held = false;     // The member has yet to acknowledge an earlier version.
  bool is_missing = false;  // The first object has not reached the member's node.
  ObjectId first_object{};
};

// A name whose future versions could go to another member.
struct NameOffer {
  std::string name;
  ByteRate rate = 0;
  NodeId producer{};
};

struct NameMove {
  std::string name;
  SubscriptionId member{};
  bool includes_backlog = false;
  ObjectId late_object{};  // If set, this version moves even if its event is not on the node yet.
};

// A version that the assigner has planned for the member, and that has not arrived.
struct ExpectedObject {
  std::string name;
  ObjectId object;
};

struct ObjectProgress {
  ObjectId object;
  std::optional<uint64_t> received_bytes;  // It has no value if the node has no copy.
  bool is_committed = false;               // The node has its event.
};

// An object that is not inline has reached the member's node.
struct ObjectArrival {
  ObjectId object;
  Duration age{};
};

// What an assigner has measured for a member, which passes it on to the next assigner.
struct ReceiveHistory {
  ByteRate rate = 0;
  uint64_t typical_size = 0;  // Of the group's planned versions.
};

struct MemberDescription {
  std::vector<std::string> patterns;
  NodeId node{};
  std::string host;
  uint32_t process_id = 0;
  ReceiveHistory history;
};

struct MemberAdvice {
  std::vector<NameMove> moves;
  std::vector<ExpectedObject> expected_objects;
  uint32_t weight = kDefaultMemberWeight;
  bool requests_name_offers = false;
  bool is_evicted = false;
  uint64_t member_count = 0;
  Duration median_service_time{};
  ReceiveHistory history;
};

// Fails with kNotFound if the assigner does not know the attempt and `description` has no value.
struct ReportMemberRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReportMember"};
  using Reply = MemberAdvice;

  RaftGroupId shard{};
  std::string group;
  SubscriptionId member{};
  uint32_t attempt = 0;
  std::optional<MemberDescription> description;
  MemberState state;
  std::vector<ObjectArrival> arrivals;   // Since the last report.
  std::vector<ObjectProgress> progress;  // Of the last advice's `expected_objects`.
  std::vector<BacklogOffer> backlog_offers;
  std::vector<NameOffer> name_offers;
};

struct RemoveMemberNotice {
  static constexpr MessageType kType{Plane::kConsensus, "RemoveMember"};

  RaftGroupId shard{};
  std::string group;
  SubscriptionId member{};
  uint32_t attempt = 0;
};

// The member's node has closed it for a lack of heartbeats. It repeats this while they are absent.
struct SilentMemberNotice {
  static constexpr MessageType kType{Plane::kConsensus, "SilentMember"};
  static constexpr Duration kInterval = std::chrono::milliseconds(250);

  RaftGroupId shard{};
  std::string group;
  SubscriptionId member{};
  NodeId node{};
  std::string host;
  uint32_t process_id = 0;
  uint64_t held_count = 0;
  Duration silent_time{};
};

// A shard asks which member should receive a put that has begun. It is idempotent for `object`.
struct PlanVersionRequest {
  static constexpr MessageType kType{Plane::kConsensus, "PlanVersion"};
  using Reply = std::optional<SubscriptionId>;

  RaftGroupId shard{};
  std::string group;
  std::string name;
  ObjectId object;
  uint64_t size = 0;
  NodeId producer{};
  std::optional<SubscriptionId> owner;
};

// Returns whether `group` has acknowledged the version that had this number at `call_epoch`.
struct IsAcknowledgedRequest {
  static constexpr MessageType kType{Plane::kConsensus, "IsAcknowledged"};
  using Reply = bool;

  RaftGroupId shard{};
  std::string name;
  std::string group;
  Version version = 0;
  Epoch call_epoch{};
};

struct FinishedEvents {
  std::vector<DeliveryId> finished_ids;  // The group has acknowledged these, or it no longer can.
  std::vector<DeliveryId> retired_ids;   // These have retired without its acknowledgement.
};

struct FindFinishedEventsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "FindFinishedEvents"};
  static constexpr size_t kMaxEventCount = 1024;
  using Reply = FinishedEvents;

  RaftGroupId shard{};
  std::string group;
  std::vector<InFlightEvent> events;
};

struct MemberSummary {
  SubscriptionId member{};
  std::string node;
  std::string host;
  uint32_t process_id = 0;
  MemberState state;
  ByteRate receive_rate = 0;  // 0 is unknown.
  uint32_t weight = kDefaultMemberWeight;
  std::string problem;
};

struct GroupDescription {
  std::vector<MemberSummary> members;
  uint64_t parked_count = 0;
  std::vector<ParkedVersion> parked_versions;  // The first ones of each shard.
};

// Returns the shard's part of the description.
struct DescribeGroupRequest {
  static constexpr MessageType kType{Plane::kConsensus, "DescribeGroup"};
  using Reply = GroupDescription;

  RaftGroupId shard{};
  std::string group;
};

// Returns once the member's node has been told to close it. Fails with kNotFound for an unknown
// one.
struct EvictMemberRequest {
  static constexpr MessageType kType{Plane::kConsensus, "EvictMember"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string group;
  SubscriptionId member{};
  Duration wait_time{};
};

namespace session {

struct IsAcknowledgedRequest {
  static constexpr MessageType kType{Plane::kSession, "session.IsAcknowledged"};
  using Reply = bool;

  rostrum::IsAcknowledgedRequest shard_request;
  Duration timeout{};
};

// Succeeds with false if the subscription is not open on this connection.
struct NackRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Nack"};
  using Reply = bool;

  SubscriptionId subscription{};
  DeliveryReport report;
  Duration timeout{};
};

// A report that should not wait for the next poll.
struct ReportDeliveriesNotice {
  static constexpr MessageType kType{Plane::kSession, "session.ReportDeliveries"};

  SubscriptionId subscription{};
  DeliveryReport report;
};

struct DescribeGroupRequest {
  static constexpr MessageType kType{Plane::kSession, "session.DescribeGroup"};
  using Reply = GroupDescription;

  std::string group;
  Duration timeout{};
};

struct EvictMemberRequest {
  static constexpr MessageType kType{Plane::kSession, "session.EvictMember"};
  using Reply = EmptyReply;

  std::string group;
  SubscriptionId member{};
  Duration timeout{};
};

// Releases the group's parked versions, of `name` unless that is empty. Returns their number.
struct RetryParkedRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RetryParked"};
  using Reply = uint64_t;

  std::string group;
  std::string name;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum

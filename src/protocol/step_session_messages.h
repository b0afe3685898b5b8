// A client's requests about steps. The node keeps no state for them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/contact.h"
#include "protocol/step_messages.h"

namespace rostrum::session {

struct LocatedVersions {
  struct Entry {
    Status status;  // After an error, `info` has only the name and the number.
    VersionInfo info;
    PayloadKind kind = PayloadKind::kBytes;
    ObjectId object;
    std::vector<NodeId> holders;  // Responsive. The node itself is first if it has a copy.
  };

  std::vector<Entry> entries;
  std::vector<NodeContact> contacts;  // Of the holders.
};

struct LocateVersionsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.LocateVersions"};
  using Reply = LocatedVersions;

  std::vector<VersionKey> keys;
  Epoch start_epoch{};  // See LookupRequest.
  Duration timeout{};
};

struct StepReply {
  StepKey key;
  RunId run = 0;
  Epoch epoch{};  // The versions are those of the stream's incarnation at this epoch.
  LocatedVersions versions;
};

struct GetStepRequest {
  static constexpr MessageType kType{Plane::kSession, "session.GetStep"};
  using Reply = StepReply;

  std::string stream;
  std::optional<int64_t> step;
  uint64_t name_count = 0;  // 0 if the caller has none.
  Duration wait_time{};
  Duration timeout{};
};

// The position of a subscription.
struct StepCursor {
  Epoch epoch{};  // The subscription ends if the stream is deleted after it.
  Revision rollback_revision = 0;
  std::optional<int64_t> passed_step;  // No step up to it needs to be delivered.
  // The steps up to it have been delivered, consumed or reported, except for `foreign_steps`, which
  // other members held.
  std::optional<int64_t> counted_step;
  std::set<int64_t> foreign_steps;
  std::optional<int64_t> decided_step;  // The highest that a read has found not to be pending.
  // Reported incomplete steps, which the next poll acknowledges. So no lost reply hides one.
  std::vector<StepKey> discardable_steps;
  uint64_t table_id = 0;  // See LeaseStepsRequest.
};

struct BeginStepsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.BeginSteps"};
  using Reply = StepCursor;

  std::string stream;
  Duration timeout{};
};

struct PollStepRequest {
  static constexpr MessageType kType{Plane::kSession, "session.PollStep"};
  struct Reply {
    StepCursor cursor;
    std::optional<StepReply> step;  // Empty after `wait_time`.
    bool has_ended = false;
    std::map<int64_t, bool> skipped_steps;  // The value is SkippedStep::is_incomplete.
  };

  StepGroupMemberId member;  // The group may be empty.
  bool shares_steps = false;
  uint64_t name_count = 0;
  StepCursor cursor;
  std::vector<StepKey> held_steps;  // Sorted.
  Duration wait_time{};
  Duration timeout{};
};

struct LeaseStepsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.LeaseSteps"};
  using Reply = rostrum::LeaseStepsRequest::Reply;

  rostrum::LeaseStepsRequest shard_request;
  Duration timeout{};
};

struct ReportReaderRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ReportReader"};
  using Reply = rostrum::ReportReaderRequest::Reply;

  rostrum::ReportReaderRequest shard_request;
  Duration timeout{};
};

}  // namespace rostrum::session

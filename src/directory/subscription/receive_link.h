#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "directory/subscription/completion_meter.h"
#include "directory/subscription/group_tunables.h"
#include "protocol/group_messages.h"

namespace rostrum {

// A version that the assigner has planned for a member, until it has reached that member's node.
struct PlannedTransfer {
  uint64_t GetMissingBytes() const { return size - received_bytes; }
  // The assigner has only learnt of it from an offer, so its start is unknown and its size a mean.
  bool IsAdopted() const { return producer == NodeId{}; }

  std::string name;
  uint64_t size = 0;
  NodeId producer{};
  TimePoint expiry;
  uint32_t move_count = 0;
  // False if a low rate would say nothing about the member, as when the producer is slow.
  bool tests_link = true;

  // ReceiveLink sets the rest.
  uint64_t received_bytes = 0;
  bool is_running = false;  // The member's node has an incomplete copy.
  // It has reported that it has none. The version may wait for its commit, or for another member.
  bool is_absent = false;
  bool is_committed = false;
  TimePoint start_time;
  uint64_t link_bytes_at_start = 0;
  uint64_t max_concurrent_bytes = 0;  // The sum of the sizes of the transfers that ran at once.
};

// How long a transfer took, beside what the traffic on its member's link explains.
struct TransferTime {
  ObjectId object;
  std::string name;
  uint64_t size = 0;
  NodeId producer{};
  double seconds = 0;
  double link_seconds = 0;
  bool is_complete = false;
};

// The transfers towards one member, and the capacity of its link.
//
// A slow producer or path prolongs a burst without slowing its start. So a sample of the capacity
// is the best rate since a transfer began, and it takes two transfers to lower the estimate.
class ReceiveLink {
 public:
  using TransferMap = std::map<ObjectId, PlannedTransfer>;

  explicit ReceiveLink(const GroupTunables& tunables)
      : tunables_(tunables), meter_(tunables.averaging_time) {}

  const TransferMap& transfers() const { return transfers_; }
  uint64_t missing_bytes() const { return missing_bytes_; }
  // True if a transfer is running, or is too new to have been reported.
  bool IsReceiving() const;
  // The mean of |ln(sample / estimate)|.
  double noise() const { return noise_; }
  uint64_t sample_count() const { return sample_count_; }
  // Returns 0 if the capacity is unknown.
  double GetSecondsPerByte() const;
  void RestoreCapacity(ByteRate rate, TimePoint now);
  void ForgetCapacity() { meter_.ForgetSamples(); }

  void AddTransfer(ObjectId object, PlannedTransfer transfer, TimePoint now);
  PlannedTransfer RemoveTransfer(ObjectId object, TimePoint now);
  // Returns the times of the transfers that the report completes, which stay until RemoveTransfer,
  // and the predicted times of the overdue ones.
  // `median_seconds_per_byte` is the capacity of the group's median link, or 0.
  std::vector<TransferTime> RecordProgress(const ReportMemberRequest& report,
                                           double median_seconds_per_byte, TimePoint now);

  // The last time at which no transfer was running, or the link received at about its capacity and
  // the median one's.
  TimePoint on_pace_time() const { return on_pace_time_; }
  bool IsOnPaceSince(TimePoint time) const { return on_pace_time_ > time || !IsReceiving(); }
  // Returns an upper bound of the bytes per second since `on_pace_time`.
  double GetLaggingRate(TimePoint now) const;
  // Returns the seconds that a transfer needs at its rate so far, once the link could have
  // completed it and all concurrent ones. Until then, it returns 0.
  double PredictOverdueRemainder(const PlannedTransfer& transfer, TimePoint now) const;
  // Returns the time of a transfer that would end after `remaining_seconds`.
  TransferTime MeasureTransfer(ObjectId object, double remaining_seconds, TimePoint now) const;
  double reference_seconds_per_byte() const { return reference_seconds_per_byte_; }

 private:
  struct Sample {
    TimePoint start_time;
    uint64_t link_bytes_at_start = 0;
    double max_rate = 0;  // Over the periods that begin at `start_time`.
    double rate = 0;      // Of the longest of them that comes close to `max_rate`.
    uint32_t test_count = 0;
  };

  void AdvanceTransfer(PlannedTransfer& transfer, uint64_t received_bytes);
  void ExtendSample(TimePoint end_time);
  void FinishSample(TimePoint now);
  void UpdatePace(uint64_t new_bytes, TimePoint now);

  const GroupTunables& tunables_;
  TransferMap transfers_;
  uint64_t missing_bytes_ = 0;
  uint64_t link_bytes_ = 0;  // All that the transfers have received.
  TimePoint report_time_;

  CompletionMeter meter_;
  uint64_t sample_count_ = 0;
  double noise_ = 0;
  std::optional<Sample> sample_;
  Sample unconfirmed_sample_;  // It is below the estimate, and has too few transfers.

  double reference_seconds_per_byte_ = 0;  // Of the faster of this link and the median one.
  TimePoint on_pace_time_;
  uint64_t on_pace_link_bytes_ = 0;
};

}  // namespace rostrum

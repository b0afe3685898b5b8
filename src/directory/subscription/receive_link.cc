#include "directory/subscription/receive_link.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace rostrum {
namespace {

// A sample that differs from the estimate by more than these factors and the noise replaces it.
constexpr double kMinCapacityGain = 1.3;
constexpr double kMinCapacityLoss = 2;

}  // namespace

double ReceiveLink::GetSecondsPerByte() const {
  const double seconds_per_byte = meter_.GetSecondsPerUnit();
  const double rate = sample_ ? sample_->rate : 0;
  const bool is_faster =
      rate > 0 &&
      (seconds_per_byte == 0 || rate * seconds_per_byte > kMinCapacityGain * std::exp(2 * noise_));
  return is_faster ? 1 / rate : seconds_per_byte;
}

bool ReceiveLink::IsReceiving() const {
  return std::ranges::any_of(transfers_ | std::views::values, [](const PlannedTransfer& transfer) {
    return !transfer.is_absent && transfer.GetMissingBytes() > 0;
  });
}

void ReceiveLink::RestoreCapacity(ByteRate rate, TimePoint now) {
  meter_.RecordSample(static_cast<double>(rate), std::chrono::seconds(1), now);
  sample_count_ = 2;
}

void ReceiveLink::AddTransfer(ObjectId object, PlannedTransfer transfer, TimePoint now) {
  if (sample_ && now >= sample_->start_time + 2 * tunables_.min_measurement_time) FinishSample(now);
  // The bytes of running transfers are known only as of the last report.
  if (!sample_) sample_ = {missing_bytes_ > 0 ? std::min(report_time_, now) : now, link_bytes_};
  if (missing_bytes_ == 0) {
    on_pace_time_ = now;
    on_pace_link_bytes_ = link_bytes_;
  }
  transfer.received_bytes = 0;
  transfer.max_concurrent_bytes = 0;
  transfer.is_absent = false;
  transfer.is_running = false;
  transfer.start_time = now;
  transfer.link_bytes_at_start = link_bytes_;
  missing_bytes_ += transfer.size;
  transfers_.emplace(object, std::move(transfer));
}

PlannedTransfer ReceiveLink::RemoveTransfer(ObjectId object, TimePoint now) {
  PlannedTransfer transfer = std::move(transfers_.extract(object).mapped());
  missing_bytes_ -= transfer.GetMissingBytes();
  if (missing_bytes_ == 0 && sample_) FinishSample(now);
  return transfer;
}

std::vector<TransferTime> ReceiveLink::RecordProgress(const ReportMemberRequest& report,
                                                      double median_seconds_per_byte,
                                                      TimePoint now) {
  const uint64_t previous_link_bytes = link_bytes_;
  std::vector<std::pair<ObjectId, TimePoint>> completions;
  const auto advance = [&](ObjectId object, uint64_t received_bytes, TimePoint time) {
    const auto entry = transfers_.find(object);
    if (entry == transfers_.end() || entry->second.GetMissingBytes() == 0) return;
    PlannedTransfer& transfer = entry->second;
    // The node of the member to which a version moves may already hold it.
    const bool is_complete = received_bytes >= transfer.size;
    if (transfer.IsAdopted() ? !transfer.is_running || is_complete
                             : transfer.move_count > 0 && !transfer.is_running && is_complete) {
      const uint64_t untimed_bytes =
          std::clamp(received_bytes, transfer.received_bytes, transfer.size) -
          transfer.received_bytes;
      missing_bytes_ -= untimed_bytes;
      transfer.received_bytes += untimed_bytes;
      transfer.is_running = !is_complete;
      return;
    }
    AdvanceTransfer(transfer, received_bytes);
    if (transfer.GetMissingBytes() == 0) completions.emplace_back(object, time);
  };
  for (const auto& [object, age] : report.arrivals) advance(object, UINT64_MAX, now - age);
  for (const auto& [object, received_bytes, is_committed] : report.progress) {
    if (received_bytes) advance(object, *received_bytes, now);
    const auto entry = transfers_.find(object);
    if (entry == transfers_.end()) continue;
    PlannedTransfer& transfer = entry->second;
    transfer.is_committed = is_committed;
    transfer.is_absent = !received_bytes;
    if (received_bytes) continue;
    transfer.is_running = false;
    transfer.start_time = now;
    transfer.link_bytes_at_start = link_bytes_;
  }

  uint64_t concurrent_bytes = 0;
  for (const auto& [object, time] : completions) concurrent_bytes += transfers_.at(object).size;
  for (const PlannedTransfer& transfer : transfers_ | std::views::values) {
    if (transfer.is_running) concurrent_bytes += transfer.size;
  }
  for (PlannedTransfer& transfer : transfers_ | std::views::values) {
    transfer.max_concurrent_bytes = std::max(transfer.max_concurrent_bytes, concurrent_bytes);
  }

  TimePoint end_time = now;
  if (missing_bytes_ == 0 && !completions.empty()) {
    end_time = std::ranges::max(completions | std::views::values);
  }
  if (sample_) ExtendSample(end_time);
  if (sample_ && missing_bytes_ == 0) FinishSample(now);
  reference_seconds_per_byte_ = GetSecondsPerByte();
  if (reference_seconds_per_byte_ == 0 ||
      (median_seconds_per_byte > 0 && median_seconds_per_byte < reference_seconds_per_byte_)) {
    reference_seconds_per_byte_ = median_seconds_per_byte;
  }
  UpdatePace(link_bytes_ - previous_link_bytes, now);
  report_time_ = now;

  std::vector<TransferTime> times;
  if (reference_seconds_per_byte_ == 0) return times;
  for (const auto& [object, time] : completions) times.push_back(MeasureTransfer(object, 0, time));
  for (const auto& [object, transfer] : transfers_) {
    const double seconds =
        transfer.is_running && !transfer.IsAdopted() ? PredictOverdueRemainder(transfer, now) : 0;
    if (seconds > 0) times.push_back(MeasureTransfer(object, seconds, now));
  }
  return times;
}

void ReceiveLink::AdvanceTransfer(PlannedTransfer& transfer, uint64_t received_bytes) {
  if (!transfer.is_running && transfer.tests_link && sample_) ++sample_->test_count;
  const uint64_t new_bytes =
      std::clamp(received_bytes, transfer.received_bytes, transfer.size) - transfer.received_bytes;
  transfer.received_bytes += new_bytes;
  transfer.is_running = transfer.GetMissingBytes() > 0;
  missing_bytes_ -= new_bytes;
  link_bytes_ += new_bytes;
}

void ReceiveLink::ExtendSample(TimePoint end_time) {
  // Progress counts whole chunks, so a longer period is more exact.
  constexpr double kMinShareOfMaxRate = 0.85;
  const Duration time = end_time - sample_->start_time;
  if (time <= Duration::zero() || (missing_bytes_ > 0 && time < tunables_.min_measurement_time)) {
    return;
  }
  uint64_t byte_count = link_bytes_ - sample_->link_bytes_at_start;
  for (const PlannedTransfer& transfer : transfers_ | std::views::values) {
    if (transfer.is_running)
      byte_count = std::max<uint64_t>(byte_count, ChooseChunkSize(transfer.size) / 2);
  }
  const double rate = static_cast<double>(byte_count) / ToSeconds(time);
  sample_->max_rate = std::max(sample_->max_rate, rate);
  if (rate >= kMinShareOfMaxRate * sample_->max_rate) sample_->rate = rate;
}

void ReceiveLink::FinishSample(TimePoint now) {
  constexpr uint32_t kMinTestCount = 2;
  constexpr double kNoiseSampleWeight = 0.25;
  Sample sample = *std::exchange(sample_, std::nullopt);
  if (sample.rate == 0) return;
  const double seconds_per_byte = meter_.GetSecondsPerUnit();
  if (sample.rate * seconds_per_byte < 1) {
    if (sample.test_count == 0) return;
    sample.rate = std::max(sample.rate, unconfirmed_sample_.rate);
    sample.test_count += unconfirmed_sample_.test_count;
    unconfirmed_sample_ = sample;
    if (seconds_per_byte > 0 && sample.test_count < kMinTestCount) return;
  }
  unconfirmed_sample_ = {};
  if (seconds_per_byte > 0) {
    const double deviation = std::abs(std::log(sample.rate * seconds_per_byte));
    const double min_change =
        sample.rate * seconds_per_byte > 1 ? kMinCapacityGain : kMinCapacityLoss;
    if (deviation > std::log(min_change) + 2 * noise_) meter_.ForgetSamples();
    noise_ += kNoiseSampleWeight * (deviation - noise_);
  }
  ++sample_count_;
  meter_.RecordSample(sample.rate, std::chrono::seconds(1), now);
}

void ReceiveLink::UpdatePace(uint64_t new_bytes, TimePoint now) {
  constexpr double kMinShareOfCapacity = 0.7;
  const auto is_on_pace = [&](uint64_t byte_count, Duration time) {
    return static_cast<double>(byte_count) * reference_seconds_per_byte_ >
           kMinShareOfCapacity * ToSeconds(time);
  };
  // Reports that follow one another closely show single chunks.
  const Duration report_interval = std::max(now - report_time_, tunables_.progress_interval);
  if (std::ranges::none_of(transfers_ | std::views::values, &PlannedTransfer::is_running) ||
      is_on_pace(link_bytes_ - on_pace_link_bytes_, now - on_pace_time_) ||
      is_on_pace(new_bytes, report_interval)) {
    on_pace_time_ = now;
    on_pace_link_bytes_ = link_bytes_;
  }
}

double ReceiveLink::GetLaggingRate(TimePoint now) const {
  uint64_t byte_count = link_bytes_ - on_pace_link_bytes_;
  for (const PlannedTransfer& transfer : transfers_ | std::views::values) {
    if (transfer.is_running) byte_count += ChooseChunkSize(transfer.size) / 2;
  }
  return static_cast<double>(byte_count) / ToSeconds(std::max(now - on_pace_time_, Duration(1)));
}

double ReceiveLink::PredictOverdueRemainder(const PlannedTransfer& transfer, TimePoint now) const {
  const double seconds = ToSeconds(now - transfer.start_time);
  if (GetSecondsPerByte() == 0 ||
      seconds < static_cast<double>(transfer.max_concurrent_bytes) * GetSecondsPerByte()) {
    return 0;
  }
  return seconds * static_cast<double>(transfer.GetMissingBytes()) /
         static_cast<double>(transfer.received_bytes + ChooseChunkSize(transfer.size));
}

TransferTime ReceiveLink::MeasureTransfer(ObjectId object, double remaining_seconds,
                                          TimePoint now) const {
  const PlannedTransfer& transfer = transfers_.at(object);
  // Later transfers that overtake it explain nothing.
  const uint64_t byte_count =
      std::min(transfer.max_concurrent_bytes,
               link_bytes_ - transfer.link_bytes_at_start + transfer.GetMissingBytes());
  // One sample may come from slow paths alone. Their producers add no second one.
  const double own_seconds_per_byte = sample_count_ > 1 ? GetSecondsPerByte() : 0;
  return {
      object,
      transfer.name,
      transfer.size,
      transfer.producer,
      ToSeconds(now - transfer.start_time) + remaining_seconds,
      static_cast<double>(byte_count) * std::max(reference_seconds_per_byte_, own_seconds_per_byte),
      transfer.GetMissingBytes() == 0};
}

}  // namespace rostrum

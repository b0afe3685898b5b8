#include "node/put/transfer_meter.h"

#include <algorithm>

namespace rostrum {

double TransferMeter::RecordSample(const Sample& sample, const PutRates& rates) {
  if (!std::exchange(is_running_, true)) {
    first_ = window_start_ = sample;
    max_queue_length_ = 1;
    progress_time_ = sample.time;
  }
  if (sample.copy_bytes > last_.copy_bytes) progress_time_ = sample.time;
  last_ = sample;
  max_queue_length_ = std::max(
      {max_queue_length_, sample.receiver_transfer_count, sample.sender_transfer_count + 1});
  double rate = sample.time > first_.time ? GetMinLinkRate(first_) : 0;
  if (sample.time - window_start_.time >= rates.tunables.min_measurement_time) {
    const double recent_rate = GetMinLinkRate(window_start_);
    if (recent_rate > 0 && recent_rate >= rates.GetFullLinkRate()) window_start_ = sample;
    rate = std::max(rate, recent_rate);
  } else if (sample.time - first_.time < rates.tunables.min_measurement_time) {
    rate = 0;  // The delay of one sample would dominate.
  }
  return rate;
}

// Each transfer may have been about to complete a chunk at `start`.
double TransferMeter::GetMinLinkRate(const Sample& start) const {
  const uint64_t receiver_bytes = SubtractSaturating(
      last_.receiver_bytes,
      start.receiver_bytes + uint64_t{start.receiver_transfer_count} * chunk_size_);
  const uint64_t sender_bytes = SubtractSaturating(
      last_.sender_bytes, start.sender_bytes + uint64_t{start.sender_transfer_count} * chunk_size_);
  return static_cast<double>(std::max(receiver_bytes, sender_bytes)) /
         ToSeconds(last_.time - start.time);
}

TransferEstimate TransferMeter::GetEstimate(const PutTunables& tunables, TimePoint now) const {
  TransferEstimate estimate;
  if (!is_running_) return estimate;
  const auto get_max_rate = [&](const Sample& start, uint64_t Sample::*counter,
                                uint64_t transfer_count) {
    if (now - start.time < tunables.min_measurement_time) return TransferEstimate::kUnknownRate;
    const uint64_t byte_count = SubtractSaturating(last_.*counter, start.*counter);
    return static_cast<double>(byte_count + transfer_count * chunk_size_) /
           ToSeconds(now - start.time);
  };
  estimate.elapsed_time = now - first_.time;
  estimate.stall_time = now - progress_time_;
  if (last_.time > first_.time) {
    estimate.mean_rate =
        static_cast<double>(SubtractSaturating(last_.copy_bytes, first_.copy_bytes)) /
        ToSeconds(last_.time - first_.time);
  }
  estimate.max_rate = std::min(get_max_rate(first_, &Sample::copy_bytes, 1),
                               get_max_rate(window_start_, &Sample::copy_bytes, 1));
  estimate.max_receiver_rate =
      get_max_rate(window_start_, &Sample::receiver_bytes, last_.receiver_transfer_count);
  estimate.max_sender_rate =
      get_max_rate(window_start_, &Sample::sender_bytes, last_.sender_transfer_count);
  estimate.max_queue_length = max_queue_length_;
  estimate.sender_transfer_count = last_.sender_transfer_count;
  estimate.is_receiver_shared = first_.receiver_transfer_count > 1;
  return estimate;
}

}  // namespace rostrum

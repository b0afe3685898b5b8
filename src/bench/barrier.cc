#include "bench/barrier.h"

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {

Status Barrier::MarkArrival(const std::string& phase, const std::string& participant) {
  return PutMarker(fmt::format("{}/{}/{}", stream_, phase, participant), 0);
}

Result<uint64_t> Barrier::CountArrivals(const std::string& phase, const std::string& prefix) {
  Result<NameIterator> names = client_.List(fmt::format("{}/{}/{}*", stream_, phase, prefix));
  ROSTRUM_RETURN_IF_ERROR(names);
  for (uint64_t count = 0;; ++count) {
    const auto info = names->GetNext(call_);
    ROSTRUM_RETURN_IF_ERROR(info);
    if (!info->has_value()) return count;
  }
}

Status Barrier::PublishStartTime(WallTime start_time) {
  return PutMarker(stream_ + "/start", start_time.count());
}

Result<WallTime> Barrier::WaitForStartTime(Duration timeout) {
  const Result<Object> marker =
      client_.Get(stream_ + "/start", {.wait = true}, {timeout, call_.is_interrupted});
  ROSTRUM_RETURN_IF_ERROR(marker);
  return WallTime(marker->info.step.value_or(0));
}

Status Barrier::PutMarker(const std::string& name, int64_t step) {
  const PutOptions options{.step = step};
  return RetryTransientErrors([&] { return client_.Put(name, ByteView(), options, call_); })
      .status();
}

}  // namespace rostrum

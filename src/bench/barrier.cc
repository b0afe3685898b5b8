#include "bench/barrier.h"

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {

Status Barrier::MarkArrival(const std::string& phase, const std::string& participant) {
  return PutMarker(fmt::format("{}/{}/{}", stream_, phase, participant), {});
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

Status Barrier::PublishStartTime(WallTime start_time) { return PublishValue("start", start_time); }

Result<WallTime> Barrier::WaitForStartTime(Duration timeout) {
  const Result<nlohmann::json> value = WaitForValue("start", timeout);
  ROSTRUM_RETURN_IF_ERROR(value);
  return value->get<WallTime>();
}

Status Barrier::PublishValue(const std::string& key, const nlohmann::json& value) {
  return PutMarker(stream_ + '/' + key, nlohmann::json{{"value", value}}.dump());
}

Result<nlohmann::json> Barrier::WaitForValue(const std::string& key, Duration timeout) {
  const Result<Object> marker =
      client_.Get(stream_ + '/' + key, {.wait = true}, {timeout, call_.is_interrupted});
  ROSTRUM_RETURN_IF_ERROR(marker);
  return nlohmann::json::parse(marker->info.attributes).at("value");
}

Status Barrier::PutMarker(const std::string& name, std::string attributes) {
  const PutOptions options{.attributes = std::move(attributes)};
  return RetryTransientErrors([&] { return client_.Put(name, ByteView(), options, call_); })
      .status();
}

}  // namespace rostrum

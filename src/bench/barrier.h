#pragma once

#include <cstdint>
#include <string>
#include <thread>
#include <utility>

#include "bench/history.h"
#include "rostrum/client.h"

namespace rostrum {

// Repeats `call` while it fails with an error after which a retry is safe and can succeed.
template <typename Call>
auto RetryTransientErrors(Call call) {
  while (true) {
    auto result = call();
    if (result.code() != ErrorCode::kUnavailable && result.code() != ErrorCode::kBackpressure &&
        result.code() != ErrorCode::kOutcomeUnknown) {
      return result;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

inline void SleepUntil(WallTime time) { std::this_thread::sleep_for(time - GetWallTime()); }

// Synchronizes the processes of a run through empty objects in one stream of the space, so that
// their hosts need nothing else in common. These calls are not part of the history.
class Barrier {
 public:
  Barrier(Client client, std::string stream, CallOptions call = {})
      : client_(std::move(client)), stream_(std::move(stream)), call_(std::move(call)) {}

  // Idempotent.
  Status MarkArrival(const std::string& phase, const std::string& participant);
  // Counts the participants whose name starts with `prefix`.
  Result<uint64_t> CountArrivals(const std::string& phase, const std::string& prefix = {});

  Status PublishStartTime(WallTime start_time);
  // Fails with kNotFound if it is not published within `timeout`.
  Result<WallTime> WaitForStartTime(Duration timeout);

  Status PublishValue(const std::string& key, const nlohmann::json& value);
  Result<nlohmann::json> WaitForValue(const std::string& key, Duration timeout = kNoTimeout);

 private:
  Status PutMarker(const std::string& name, std::string attributes);

  Client client_;
  std::string stream_;
  CallOptions call_;
};

}  // namespace rostrum

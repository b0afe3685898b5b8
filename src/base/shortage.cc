#include "base/shortage.h"

#include <map>
#include <mutex>

#include "base/clock.h"
#include "base/log.h"

namespace rostrum {
namespace {

constexpr Duration kReportTime = std::chrono::seconds(30);

struct Shortage {
  std::string description;
  TimePoint expiry_time;
};

std::mutex mutex;
std::map<Resource, Shortage> shortages;

}  // namespace

void RecordShortage(Resource resource, std::string description) {
  const std::scoped_lock lock(mutex);
  const TimePoint now = Clock::now();
  Shortage& shortage = shortages[resource];
  if (shortage.expiry_time <= now) Log(LogLevel::kWarning, "this node {}", description);
  shortage = {std::move(description), now + kReportTime};
}

std::vector<std::string> ListRecentShortages() {
  const std::scoped_lock lock(mutex);
  std::vector<std::string> descriptions;
  for (const auto& [resource, shortage] : shortages) {
    if (Clock::now() < shortage.expiry_time) descriptions.push_back(shortage.description);
  }
  return descriptions;
}

}  // namespace rostrum

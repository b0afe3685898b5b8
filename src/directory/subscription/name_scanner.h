#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "directory/subscription/event_source.h"

namespace rostrum {

// Visits a shard's existing names in steps, because a million in one callback would stall the
// consensus loop. A name that is created during the scan may be omitted.
class NameScanner {
 public:
  static constexpr size_t kStepSize = 1024;

  // Restarts the scan of `pattern` if it is in progress.
  void AddPattern(const std::string& pattern) { last_names_[pattern].clear(); }
  bool IsFinished() const { return last_names_.empty(); }

  void VisitNextNames(const EventSource& source,
                      const std::function<void(std::string_view name)>& visit);

 private:
  std::map<std::string, std::string> last_names_;  // The last visited name, by pattern.
};

}  // namespace rostrum

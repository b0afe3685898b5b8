#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "directory/subscription/event_source.h"
#include "protocol/subscription_messages.h"

namespace rostrum {

// Visits a shard's existing names in steps, because a million in one callback would stall the
// consensus loop. A name that is created during the scan may be omitted.
class NameScanner {
 public:
  static constexpr size_t kStepSize = 1024;

  NameScanner() = default;
  explicit NameScanner(NameCursor cursor) : last_names_(std::move(cursor)) {}

  const NameCursor& cursor() const { return last_names_; }
  // Restarts the scan of `pattern` if it is in progress.
  void AddPattern(const std::string& pattern) { last_names_[pattern].clear(); }
  void RemovePattern(const std::string& pattern) { last_names_.erase(pattern); }
  bool IsFinished() const { return last_names_.empty(); }

  void VisitNextNames(const EventSource& source,
                      const std::function<void(std::string_view name)>& visit);

 private:
  NameCursor last_names_;
};

}  // namespace rostrum

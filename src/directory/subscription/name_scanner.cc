#include "directory/subscription/name_scanner.h"

namespace rostrum {

void NameScanner::VisitNextNames(const EventSource& source,
                                 const std::function<void(std::string_view name)>& visit) {
  size_t name_count = 0;
  while (!IsFinished()) {
    const auto entry = last_names_.begin();
    std::string last_name;
    source.VisitNames(entry->first, entry->second, [&](std::string_view name) {
      visit(name);
      last_name = name;
      return ++name_count < kStepSize;
    });
    if (name_count == kStepSize) {
      entry->second = last_name;
      return;
    }
    last_names_.erase(entry);
  }
}

}  // namespace rostrum

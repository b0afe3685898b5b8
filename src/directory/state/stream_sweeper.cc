#include "directory/state/stream_sweeper.h"

namespace rostrum {

void StreamSweeper::RunStep(Duration now) {
  for (size_t index = 0; index < kStepSize && HasWork(); ++index) {
    if (const auto entry = cursors_.begin(); entry != cursors_.end()) {
      if (!AdvanceCursor(entry->first, entry->second, now)) cursors_.erase(entry);
      continue;
    }
    const NameId name = catalog_.FindNextDeletedName().value();
    if (const std::span<const VersionId> ids = catalog_.GetVersions(name); !ids.empty()) {
      retention_.RetireVersion(ids.back());
    } else {
      catalog_.EraseNextDeletedName();
    }
  }
}

bool StreamSweeper::AdvanceCursor(const std::string& stream, Cursor& cursor, Duration now) {
  const std::optional<NameId> name = catalog_.FindName(cursor.name);
  const auto ids =
      name ? catalog_.GetVersions(*name, {.first = cursor.version}) : std::span<const VersionId>();
  if (!ids.empty()) {
    const VersionId id = ids.front();
    cursor.version = catalog_.GetVersion(id).version + 1;
    if (retention_.AllowsRetirement(id, now)) {
      retention_.RetireVersion(id);
    } else {
      retention_.ScheduleAgeCheck(id);
      replicas_.ReassessVersion(id);
    }
    return true;
  }
  std::optional<NameId> next_name;
  catalog_.VisitNames(stream + "/*", cursor.name, [&](NameId id) {
    next_name = id;
    return false;
  });
  if (next_name) cursor = {.name = std::string(catalog_.GetName(*next_name).name())};
  return next_name.has_value();
}

}  // namespace rostrum

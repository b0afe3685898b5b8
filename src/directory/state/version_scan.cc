#include "directory/state/version_scan.h"

namespace rostrum {

bool ScanVersions(const Catalog& catalog, std::string_view pattern, ScanCursor& cursor,
                  size_t& budget, const std::function<void(VersionId)>& visit) {
  std::optional<NameId> name = catalog.FindName(cursor.name);
  while (budget > 0) {
    --budget;
    const auto ids =
        name ? catalog.GetVersions(*name, {.first = cursor.version}) : std::span<const VersionId>();
    if (!ids.empty()) {
      cursor.version = catalog.GetVersion(ids.front()).version + 1;
      visit(ids.front());
      continue;
    }
    name.reset();
    catalog.VisitNames(pattern, cursor.name, [&](NameId id) {
      name = id;
      return false;
    });
    if (!name) return true;
    cursor = {.name = std::string(catalog.GetName(*name).name())};
  }
  return false;
}

}  // namespace rostrum

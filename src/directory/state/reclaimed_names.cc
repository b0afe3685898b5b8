#include "directory/state/reclaimed_names.h"

#include <algorithm>

#include "protocol/codec.h"
#include "protocol/names.h"

namespace rostrum {

std::optional<NameRow> ReclaimedNames::FindRow(std::string_view name) const {
  if (IsBeingDeleted(name)) return std::nullopt;
  const std::optional<std::string> value = rows_.FindValue(name);
  if (!value) return std::nullopt;
  Result<NameRow> row = Decode<NameRow>(std::as_bytes(std::span(*value)));
  ROSTRUM_CHECK(row.ok());
  row->text.assign(name.data(), name.size());
  return *std::move(row);
}

void ReclaimedNames::VisitNames(std::string_view pattern, std::string_view start_after,
                                const std::function<bool(std::string_view)>& visit) const {
  if (IsBeingDeleted(pattern)) return;
  for (auto row = rows_.FindLowerBound(std::max(GetPatternPrefix(pattern), start_after));
       row.IsValid(); row.Advance()) {
    const std::string_view name = row.entry().key;
    if (name != start_after && !(MatchesPattern(pattern, name) && visit(name))) return;
  }
}

bool ReclaimedNames::IsBeingDeleted(std::string_view name) const {
  return header_.deleted_streams.contains(GetStreamName(name));
}

void ReclaimedNames::AddRow(NameRow row) {
  std::string name(row.name());
  row.text.clear();
  const Bytes value = Encode(row);
  rows_.InsertEntry({std::move(name), {reinterpret_cast<const char*>(value.data()), value.size()}});
  ++header_.reclaim_count;
}

std::optional<NameRow> ReclaimedNames::TakeRow(std::string_view name) {
  std::optional<NameRow> row = FindRow(name);
  if (row) rows_.EraseKey(name);
  return row;
}

void ReclaimedNames::DeleteStream(const std::string& stream) {
  rows_.EraseKey(stream);
  VisitNames(stream + "/*", "", [&](std::string_view /*name*/) {
    header_.deleted_streams.insert(stream);
    return false;
  });
}

void ReclaimedNames::EraseDeletedBlock() {
  constexpr char kSeparatorSuccessor = '/' + 1;
  const auto stream = header_.deleted_streams.begin();
  if (!rows_.EraseFromFirstBlock(*stream + '/', *stream + kSeparatorSuccessor)) {
    header_.deleted_streams.erase(stream);
  }
}

}  // namespace rostrum

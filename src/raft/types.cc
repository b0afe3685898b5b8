#include "raft/types.h"

#include <algorithm>
#include <cstddef>
#include <iterator>

namespace rostrum::raft {

DomainId Configuration::GetDomain(NodeId node) const {
  const auto entry = domains.find(node);
  return entry == domains.end() ? DomainId{ToInteger(node)} : entry->second;
}

void StoredGroup::ApplyWrite(LogWrite write) {
  hard_state = write.hard_state;
  commit_index = write.commit_index;
  if (!Contains(write.previous)) base = write.previous;
  entries.resize(write.previous.index - base.index);
  std::ranges::move(write.entries, std::back_inserter(entries));
}

void StoredGroup::TrimToSnapshot() {
  const size_t obsolete_count =
      Contains(snapshot.position) ? snapshot.position.index - base.index : entries.size();
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(obsolete_count));
  base = snapshot.position;
  commit_index = std::min(commit_index, GetLastPosition().index);
  if (hard_state.term >= base.term) return;
  hard_state.term = base.term;
  hard_state.vote = {};
}

bool StoredGroup::Contains(LogPosition position) const {
  if (position.index <= base.index) return position == base;
  const uint64_t count = position.index - base.index;
  return count <= entries.size() && entries[count - 1].term == position.term;
}

LogPosition StoredGroup::GetLastPosition() const {
  return entries.empty() ? base : LogPosition{entries.back().term, base.index + entries.size()};
}

}  // namespace rostrum::raft

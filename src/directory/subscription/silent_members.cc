#include "directory/subscription/silent_members.h"

#include <fmt/format.h>

#include <ranges>

namespace rostrum {

void SilentMembers::RecordNotice(SilentMemberNotice notice, TimePoint now) {
  constexpr size_t kMaxEntryCount = 256;
  const SubscriptionId member = notice.member;
  if (!entries_.contains(member)) {
    RemoveExpiredEntries(now);
    if (entries_.size() >= kMaxEntryCount) return;
  }
  entries_[member] = {std::move(notice), now + 4 * SilentMemberNotice::kInterval};
}

void SilentMembers::RemoveExpiredEntries(TimePoint now) {
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.expiry <= now; });
}

std::vector<std::string> SilentMembers::ListProblems(const ClusterMap& map, TimePoint now) {
  constexpr size_t kMaxListedMemberCount = 8;
  RemoveExpiredEntries(now);
  std::vector<std::string> problems;
  for (const auto& [member, entry] : entries_ | std::views::take(kMaxListedMemberCount)) {
    const SilentMemberNotice& notice = entry.notice;
    problems.push_back(fmt::format(
        "member {:016x} of group {:?} (process {} on host {:?}, node {:?}) is frozen or cut off: "
        "it has sent no heartbeat for {:.1f} s, and was closed with {} unacknowledged events",
        ToInteger(member), notice.group, notice.process_id, notice.host,
        map.GetNodeName(notice.node), ToSeconds(notice.silent_time), notice.held_count));
  }
  if (entries_.size() > problems.size()) {
    problems.push_back(fmt::format("at least {} more group members are frozen or cut off",
                                   entries_.size() - problems.size()));
  }
  return problems;
}

}  // namespace rostrum

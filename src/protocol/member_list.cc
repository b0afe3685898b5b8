#include "protocol/member_list.h"

#include <algorithm>
#include <functional>

#include "protocol/json_file.h"

namespace rostrum {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberList, epoch, live_names, dead_names,
                                                node_names)

namespace {

constexpr uint64_t kMaxNameFileBytes = 64 * kMiB;

}  // namespace

Status WriteMemberList(const SpaceDirectory& space, const ClusterMap& map) {
  MemberList list{.epoch = ToInteger(map.epoch)};
  const Result<MemberList> previous = ReadMemberList(space);
  if (previous.ok() && previous->epoch > list.epoch) return {};
  std::multimap<Epoch, std::string, std::greater<>> dead_names;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state != NodeState::kDead) {
      list.live_names.push_back(entry.contact.name);
    } else if (!entry.was_drained) {
      // `rostrum recover` sets no death_epoch for the nodes that it abandons.
      dead_names.emplace(std::max(entry.death_epoch, entry.join_epoch), entry.contact.name);
    }
  }
  for (const auto& [epoch, name] : dead_names) list.dead_names.push_back(name);
  if (Result<NodeNamesByHost> names = ReadNodeNames(space); names.ok())
    list.node_names = *std::move(names);
  // A file in a removed or replaced space directory would obstruct the next space.
  const Result<SpaceDirectory> current = SpaceDirectory::Open(space.path());
  ROSTRUM_RETURN_IF_ERROR(current);
  if (current->token() != space.token()) return {};
  return WriteMemberList(space, list);
}

Status WriteMemberList(const SpaceDirectory& space, const MemberList& list) {
  return WriteJsonFile(space.path() / kMemberListFile, list);
}

Result<MemberList> ReadMemberList(const SpaceDirectory& space) {
  return ReadJsonFile<MemberList>(space.path() / kMemberListFile, kMaxNameFileBytes);
}

Result<NodeNamesByHost> ReadNodeNames(const SpaceDirectory& space) {
  auto names = ReadJsonFile<NodeNamesByHost>(space.path() / kNodeNamesFile, kMaxNameFileBytes);
  if (names.code() == ErrorCode::kNotFound) return NodeNamesByHost();
  return names;
}

}  // namespace rostrum

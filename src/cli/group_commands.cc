#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <memory>

#include "base/clock.h"
#include "base/errors.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/version_report.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "console/text.h"
#include "protocol/group_messages.h"

namespace rostrum {
namespace {

std::string FormatMemberId(SubscriptionId member) {
  return fmt::format("{:016x}", ToInteger(member));
}

Result<GroupDescription> FetchGroupDescription(Client& client, const std::string& group,
                                               const CallOptions& call) {
  Result<GroupDescription> description =
      client::NameStateAccess::GetImpl(client).Call(session::DescribeGroupRequest{group}, call);
  ROSTRUM_RETURN_IF_ERROR(description);
  std::ranges::sort(description->members, {}, [](const MemberSummary& member) {
    return std::tie(member.host, member.process_id, member.member);
  });
  std::ranges::sort(description->parked_versions, {}, [](const ParkedVersion& parked) {
    return std::tie(parked.name, parked.version);
  });
  return description;
}

Json ConvertMemberToJson(const MemberSummary& member) {
  const MemberState& state = member.state;
  const bool has_service_time = state.service_time > Duration::zero();
  return {
      {"member", FormatMemberId(member.member)},
      {"host", member.host},
      {"process_id", member.process_id},
      {"node", member.node},
      {"names", state.name_count},
      {"queued", state.queued_count},
      {"unacknowledged", state.held_count},
      {"oldest_age", state.held_count > 0 ? Json(ToSeconds(state.oldest_held_age)) : Json()},
      {"last_poll", state.last_poll_age ? Json(ToSeconds(*state.last_poll_age)) : Json()},
      {"acknowledged", state.completed_count},
      {"versions_per_second", has_service_time ? Json(1 / ToSeconds(state.service_time)) : Json()},
      {"receive_bytes_per_second", member.receive_rate > 0 ? Json(member.receive_rate) : Json()},
      {"weight", static_cast<double>(member.weight) / kDefaultMemberWeight},
      {"problem", member.problem.empty() ? Json() : Json(member.problem)}};
}

Json ConvertGroupToJson(const std::string& group, const GroupDescription& description) {
  Json members = Json::array();
  for (const MemberSummary& member : description.members) {
    members.push_back(ConvertMemberToJson(member));
  }
  Json parked_versions = Json::array();
  for (const ParkedVersion& parked : description.parked_versions) {
    parked_versions.push_back({{"name", parked.name},
                               {"version", parked.version},
                               {"delivery_count", parked.delivery_count}});
  }
  return {{"group", group},
          {"members", members},
          {"parked_count", description.parked_count},
          {"parked", parked_versions}};
}

std::string FormatGroup(const GroupDescription& description) {
  std::vector<TableRow> rows = {{"MEMBER", "HOST", "PID", "NODE", "NAMES", "QUEUED",
                                 "UNACKNOWLEDGED", "OLDEST", "LAST POLL", "PER VERSION",
                                 "RECEIVES"}};
  std::string notes;
  for (const MemberSummary& member : description.members) {
    const MemberState& state = member.state;
    std::string last_poll = state.last_poll_age ? FormatDuration(*state.last_poll_age) : "never";
    rows.push_back(
        {FormatMemberId(member.member), member.host, std::to_string(member.process_id), member.node,
         std::to_string(state.name_count), std::to_string(state.queued_count),
         std::to_string(state.held_count),
         state.held_count > 0 ? FormatDuration(state.oldest_held_age) : "-",
         state.is_waiting ? "now" : std::move(last_poll),
         state.service_time > Duration::zero() ? FormatDuration(state.service_time) : "-",
         member.receive_rate > 0 ? FormatSize(member.receive_rate) + "/s" : "-"});
    if (!member.problem.empty()) {
      notes += fmt::format("member {} {}\n", FormatMemberId(member.member), member.problem);
    }
  }
  for (const ParkedVersion& parked : description.parked_versions) {
    notes += fmt::format("version {} of {:?} is parked after {} deliveries\n", parked.version,
                         parked.name, parked.delivery_count);
  }
  if (const uint64_t count = description.parked_count - description.parked_versions.size()) {
    notes += fmt::format("{} more versions are parked\n", count);
  }
  return (description.members.empty() ? "the group has no member\n" : FormatTable(rows)) + notes;
}

Status ShowGroup(Client& client, const std::string& group, bool json, const CallOptions& call) {
  const Result<GroupDescription> description = FetchGroupDescription(client, group, call);
  ROSTRUM_RETURN_IF_ERROR(description);
  if (json) {
    PrintJson(ConvertGroupToJson(group, *description));
  } else {
    fmt::print("{}", FormatGroup(*description));
  }
  return {};
}

Status EvictGroupMember(Client& client, const std::string& group, const std::string& id_prefix,
                        const CallOptions& call) {
  Result<GroupDescription> description = FetchGroupDescription(client, group, call);
  ROSTRUM_RETURN_IF_ERROR(description);
  std::vector<MemberSummary>& members = description->members;
  std::erase_if(members, [&](const MemberSummary& member) {
    return id_prefix.empty() || !boost::istarts_with(FormatMemberId(member.member), id_prefix);
  });
  if (members.size() != 1) {
    return MakeError(members.empty() ? ErrorCode::kNotFound : ErrorCode::kInvalidArgument,
                     "{} members of group {:?} have an id that begins with {:?}; "
                     "`rostrum group show` lists the ids",
                     members.size(), group, id_prefix);
  }
  const session::EvictMemberRequest request{group, members.front().member};
  return client::NameStateAccess::GetImpl(client).Call(request, call).status();
}

Status RetryParkedVersions(Client& client, const std::string& group, const std::string& name,
                           const CallOptions& call) {
  const Result<uint64_t> count =
      client::NameStateAccess::GetImpl(client).Call(session::RetryParkedRequest{group, name}, call);
  if (count.ok()) fmt::print("released {} parked versions\n", *count);
  return count.status();
}

}  // namespace

void AddGroupCommands(CLI::App& app) {
  struct Arguments {
    std::string group;
    std::string member;
    std::string name;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& parent =
      *app.add_subcommand("group", "Show a group, evict a member, or retry parked versions");
  parent.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("GROUP", arguments->group, "Group name")->required();
    return command;
  };

  CLI::App& show = add_command("show", "List the members and the parked versions");
  show.add_flag("--json", arguments->json, "Print JSON");
  SetClientAction(show, [arguments](Client& client, const CallOptions& call) {
    return ShowGroup(client, arguments->group, arguments->json, call);
  });

  CLI::App& evict = add_command("evict", "Give a member's unacknowledged versions to the others");
  evict.add_option("MEMBER", arguments->member, "Its id, or the start of it")->required();
  SetClientAction(evict, [arguments](Client& client, const CallOptions& call) {
    return EvictGroupMember(client, arguments->group, arguments->member, call);
  });

  CLI::App& retry = add_command("retry", "Deliver the parked versions again");
  retry.add_option("NAME", arguments->name, "Only those of this name");
  SetClientAction(retry, [arguments](Client& client, const CallOptions& call) {
    return RetryParkedVersions(client, arguments->group, arguments->name, call);
  });
}

}  // namespace rostrum

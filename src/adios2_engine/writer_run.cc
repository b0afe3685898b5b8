#include "adios2_engine/writer_run.h"

#include <algorithm>
#include <limits>
#include <set>
#include <sstream>
#include <vector>

#include "adios2_engine/deadline.h"
#include "adios2_engine/engine_calls.h"

namespace rostrum::adios2_engine {
namespace {

using GroupSet = std::set<std::string>;

// `rostrum recover` adds this group, and only the operator may remove it.
constexpr const char* kRecoveryHoldGroup = "recovery-hold";

GroupSet ParseGroups(std::string text) {
  std::replace(text.begin(), text.end(), ',', ' ');
  std::istringstream input(text);
  GroupSet groups;
  for (std::string group; input >> group;) groups.insert(group);
  return groups;
}

GroupSet ListGroups(const rostrum_stream_options& options) {
  return {options.until_consumed, options.until_consumed + options.group_count};
}

// Creates the stream if it is absent. An existing stream keeps its other options.
void SetGroups(const StreamConnection& connection, const GroupSet& groups) {
  const UniqueHandle<rostrum_stream_info> info = connection.FindStream();
  if (info && ListGroups(*info->options) == groups) return;
  std::vector<const char*> names;
  for (const std::string& group : groups) names.push_back(group.c_str());
  rostrum_stream_options options = ROSTRUM_STREAM_OPTIONS_INIT;
  if (info) options = *info->options;
  options.until_consumed = names.data();
  options.group_count = names.size();
  connection.CheckStatus((info ? rostrum_update_stream : rostrum_create_stream)(
      connection.client(), connection.stream().c_str(), &options, connection.timeout()));
}

std::string DescribeUnreadSteps(const std::string& stream, const std::string& group, bool appends) {
  const std::string problem = "reader group \"" + group + "\" has not read all steps";
  if (appends) {
    return problem + ", and ReaderGroups omits it; list it, or discard its unread steps with " +
           "`rostrum stream update " + stream + " --remove-group " + group + " --force`";
  }
  return problem + " within OpenTimeoutSecs, and Mode::Write would discard them; use " +
         "Mode::Append, or discard them with `rostrum stream delete " + stream + "`";
}

// Returns a group that has unread steps at `deadline`.
std::optional<std::string> WaitForGroups(const StreamConnection& connection, const GroupSet& groups,
                                         const Deadline& deadline) {
  for (const std::string& group : groups) {
    const bool is_consumed = deadline.WaitUntil([&] {
      uint64_t version_count = 0;
      connection.CheckStatus(rostrum_engine_count_unread_versions(
          connection.client(), connection.stream().c_str(), group.c_str(), connection.timeout(),
          &version_count));
      return version_count == 0;
    });
    if (!is_consumed) return group;
  }
  return std::nullopt;
}

bool HasRun(const StreamConnection& connection) {
  int64_t run = 0;
  int64_t newest_complete_step = 0;
  connection.CheckStatus(rostrum_get_run(connection.client(), connection.stream().c_str(),
                                         connection.timeout(), &run, &newest_complete_step));
  return run != 0;
}

void ReopenStream(const StreamConnection& connection) {
  connection.CheckStatus(rostrum_reopen_stream(connection.client(), connection.stream().c_str(),
                                               connection.timeout()));
}

// Keeps the complete steps below `step_count`, also consumed and lost ones. `previous_run` may be
// ROSTRUM_NONE.
WriterRun BeginRunAfterSteps(const StreamConnection& connection, int64_t step_count,
                             int64_t previous_run) {
  rostrum_run_options options = ROSTRUM_RUN_OPTIONS_INIT;
  options.previous_run = previous_run;
  options.max_kept_step = step_count - 1;
  int64_t run = 0;
  int64_t last_step = 0;
  connection.CheckStatus(rostrum_begin_run_with_options(
      connection.client(), connection.stream().c_str(), connection.communicator().Size(), &options,
      connection.timeout(), &run, &last_step));
  return {run, last_step == ROSTRUM_NONE ? 0 : last_step + 1};
}

// AppendAfterSteps means what it does for BP5: the number of steps to keep, or if it is negative,
// -1 minus the number to discard.
int64_t ChooseAppendStep(int64_t append_after_steps, int64_t step_count) {
  return append_after_steps < 0 ? std::max<int64_t>(step_count + append_after_steps + 1, 0)
                                : std::min(append_after_steps, step_count);
}

}  // namespace

WriterRun BeginWriterRun(const StreamConnection& connection, bool appends) {
  // A group that an appending writer omits is unlikely to have a reader to wait for.
  const Deadline deadline(appends ? 0 : connection.open_timeout());
  const int64_t append_after_steps =
      connection.parameters().GetInteger("AppendAfterSteps").value_or(-1);
  const std::optional<std::string> group_list = connection.parameters().GetText("ReaderGroups");
  const UniqueHandle<rostrum_stream_info> info = connection.FindStream();
  const GroupSet old_groups = info ? ListGroups(*info->options) : GroupSet();
  GroupSet new_groups =
      info && !group_list ? old_groups : ParseGroups(group_list.value_or(kDefaultReaderGroup));
  if (old_groups.count(kRecoveryHoldGroup) != 0) new_groups.insert(kRecoveryHoldGroup);
  if (!info) SetGroups(connection, new_groups);

  GroupSet affected_groups;  // They would lose their unread steps.
  for (const std::string& group : old_groups) {
    if (!appends || (append_after_steps != 0 && new_groups.count(group) == 0))
      affected_groups.insert(group);
  }
  // The first wait lets Open fail without fencing a running writer, which a closed stream lacks.
  // A first run would also retire the last steps, if they have fewer names than there are ranks.
  const bool was_closed = info && info->is_closed != 0;
  if (appends || !was_closed || !HasRun(connection)) {
    if (const auto group = WaitForGroups(connection, affected_groups, deadline))
      connection.ThrowError(DescribeUnreadSteps(connection.stream(), *group, appends));
  }
  WriterRun run = BeginRunAfterSteps(connection, std::numeric_limits<int64_t>::max(), ROSTRUM_NONE);
  if (WaitForGroups(connection, affected_groups, Deadline(0))) {
    ReopenStream(connection);  // Otherwise, the readers would end before this writer's steps.
    if (const auto group = WaitForGroups(connection, affected_groups, deadline)) {
      if (was_closed) EndWriterRun(connection, run);
      connection.ThrowError(DescribeUnreadSteps(connection.stream(), *group, appends));
    }
  }

  // A waiting reader proceeds once the stream is open, or has no step, so its group comes first.
  // The earlier writer may have closed the stream until the fence.
  GroupSet all_groups = new_groups;
  all_groups.insert(old_groups.begin(), old_groups.end());
  if (info && group_list) SetGroups(connection, all_groups);
  ReopenStream(connection);
  const int64_t first_step = appends ? ChooseAppendStep(append_after_steps, run.first_step) : 0;
  if (first_step < run.first_step) run.id = BeginRunAfterSteps(connection, first_step, run.id).id;
  if (all_groups != new_groups) SetGroups(connection, new_groups);
  return {run.id, first_step};
}

void EndWriterRun(const StreamConnection& connection, const WriterRun& run) {
  const rostrum_status status = rostrum_engine_close_run(
      connection.client(), connection.stream().c_str(), run.id, connection.timeout());
  if (status == ROSTRUM_FENCED) {
    connection.ThrowError("another writer has opened the stream, or it was deleted");
  }
  connection.CheckStatus(status);
}

}  // namespace rostrum::adios2_engine

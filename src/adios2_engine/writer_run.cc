#include "adios2_engine/writer_run.h"

#include <algorithm>
#include <sstream>
#include <vector>

namespace rostrum::adios2_engine {
namespace {

struct StreamProgress {
  int64_t run = 0;
  int64_t step_count = 0;  // Including the retired ones.
};

StreamProgress ReadProgress(const StreamConnection& connection) {
  StreamProgress progress;
  int64_t newest_step = 0;
  connection.CheckStatus(rostrum_get_run(connection.client(), connection.stream().c_str(),
                                         connection.timeout(), &progress.run, &newest_step));
  progress.step_count = newest_step == ROSTRUM_NONE ? 0 : newest_step + 1;
  return progress;
}

// An existing stream keeps its options, except for the groups that ReaderGroups lists.
void OpenStream(const StreamConnection& connection) {
  const std::optional<std::string> group_list = connection.parameters().GetText("ReaderGroups");
  std::string words = group_list.value_or(kDefaultReaderGroup);
  std::replace(words.begin(), words.end(), ',', ' ');
  std::istringstream input(words);
  std::vector<std::string> groups;
  for (std::string group; input >> group;) groups.push_back(group);
  std::vector<const char*> group_names;
  for (const std::string& group : groups) group_names.push_back(group.c_str());

  rostrum_client* client = connection.client();
  const char* stream = connection.stream().c_str();
  const UniqueHandle<rostrum_stream_info> info = connection.FindStream();
  rostrum_stream_options options = ROSTRUM_STREAM_OPTIONS_INIT;
  if (info) options = *info->options;
  options.until_consumed = group_names.data();
  options.group_count = group_names.size();
  if (!info) {
    connection.CheckStatus(rostrum_create_stream(client, stream, &options, connection.timeout()));
    return;
  }
  if (group_list) {
    options.force = 1;
    connection.CheckStatus(rostrum_update_stream(client, stream, &options, connection.timeout()));
  }
  if (info->is_closed != 0) {
    connection.CheckStatus(rostrum_reopen_stream(client, stream, connection.timeout()));
  }
}

void RetireFromStep(const StreamConnection& connection, int64_t step) {
  connection.CheckStatus(rostrum_retire_after_step(
      connection.client(), (connection.stream() + "/*").c_str(), step - 1, connection.timeout()));
}

// AppendAfterSteps means what it does for BP5: the number of steps to keep, or if it is negative,
// -1 minus the number to discard.
int64_t ChooseAppendStep(std::optional<int64_t> append_after_steps,
                         const StreamProgress& progress) {
  const int64_t kept_count = append_after_steps.value_or(-1);
  if (kept_count < 0) return std::max<int64_t>(progress.step_count + kept_count + 1, 0);
  // A run that follows consumed steps, and ends before its own first one, leaves no count.
  const bool is_count_unknown = progress.step_count == 0 && progress.run != 0;
  return is_count_unknown ? kept_count : std::min(kept_count, progress.step_count);
}

}  // namespace

WriterRun BeginWriterRun(const StreamConnection& connection, bool appends) {
  const auto append_after_steps = connection.parameters().GetInteger("AppendAfterSteps");
  OpenStream(connection);
  StreamProgress progress = ReadProgress(connection);
  std::optional<int64_t> first_step;
  if (!appends) {
    first_step = 0;
    if (progress.run != 0) RetireFromStep(connection, 0);
  }
  // The earlier writer may complete further steps until the first call has fenced it.
  while (true) {
    int64_t run = 0;
    int64_t resume_step = 0;
    const rostrum_status status = rostrum_begin_run(
        connection.client(), connection.stream().c_str(), connection.communicator().Size(),
        connection.timeout(), &run, &resume_step);
    const bool is_consumed = status == ROSTRUM_RETIRED;
    if (is_consumed) {
      progress = ReadProgress(connection);
    } else {
      connection.CheckStatus(status);
      progress.step_count = resume_step == ROSTRUM_NONE ? 0 : resume_step + 1;
    }
    if (!first_step) first_step = ChooseAppendStep(append_after_steps, progress);
    if (!is_consumed && progress.step_count <= *first_step) return {run, *first_step};
    // A run starts only from a readable step, or from none.
    RetireFromStep(connection, is_consumed ? 0 : *first_step);
  }
}

void EndWriterRun(const StreamConnection& connection, const WriterRun& run) {
  if (ReadProgress(connection).run != run.id) {
    connection.ThrowError("another writer has opened the stream, or it was deleted");
  }
  connection.CheckStatus(
      rostrum_close_stream(connection.client(), connection.stream().c_str(), connection.timeout()));
}

}  // namespace rostrum::adios2_engine

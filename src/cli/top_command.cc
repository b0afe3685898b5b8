#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <map>
#include <memory>
#include <numeric>
#include <sstream>

#include "base/clock.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/status_report.h"
#include "cli/status_source.h"
#include "console/interrupt.h"
#include "launch/process.h"

namespace rostrum {
namespace {

constexpr std::array kCounters = {&NodeUsage::sent_bytes, &NodeUsage::received_bytes,
                                  &NodeUsage::disk_written_bytes, &NodeUsage::disk_read_bytes};

constexpr std::array kHistograms = {&NodeUsage::put_times, &NodeUsage::commit_times};

struct Sample {
  SpaceStatus status;
  TimePoint time = Clock::now();
};

// The counters, histograms and `cpu_time` of `usage` are increases between two samples.
struct Activity {
  std::string name;
  NodeUsage usage;
};

void AddIncrease(const DurationHistogram& before, const DurationHistogram& after,
                 DurationHistogram& total) {
  for (size_t index = 0; index < total.counts.size(); ++index)
    total.counts[index] += after.counts[index] - before.counts[index];
  total.sum += after.sum - before.sum;
}

// Returns 0 for an empty histogram.
Duration ComputeMean(const DurationHistogram& histogram) {
  const uint64_t count = std::reduce(histogram.counts.begin(), histogram.counts.end());
  return histogram.sum / std::max<int64_t>(static_cast<int64_t>(count), 1);
}

// Returns the total, followed by the nodes with the slowest puts, and then those with the most
// traffic.
std::vector<Activity> MeasureActivity(const Sample& previous, const Sample& current) {
  // The socket name identifies a process, whose counters only increase.
  std::map<std::string_view, const NodeUsage*> previous_usages;
  for (const NodeStatus& node : previous.status.nodes) {
    if (node.is_ready) previous_usages[node.entry.contact.socket_name] = &node.usage;
  }
  std::vector<Activity> activities = {{"(all)"}};
  for (const NodeStatus& node : current.status.nodes) {
    if (!node.is_ready) continue;
    const NodeUsage& before =
        *previous_usages.emplace(node.entry.contact.socket_name, &node.usage).first->second;
    activities.push_back({node.entry.contact.name});
    for (NodeUsage* usage : {&activities.front().usage, &activities.back().usage}) {
      for (const auto counter : kCounters) usage->*counter += node.usage.*counter - before.*counter;
      for (const auto times : kHistograms)
        AddIncrease(before.*times, node.usage.*times, usage->*times);
      usage->cpu_time += node.usage.cpu_time - before.cpu_time;
      usage->ram_used_bytes += node.usage.ram_used_bytes;
      usage->disk_used_bytes += node.usage.disk_used_bytes;
    }
  }
  std::ranges::stable_sort(activities.begin() + 1, activities.end(), std::greater(),
                           [](const Activity& activity) {
                             uint64_t byte_count = 0;
                             for (const auto counter : kCounters)
                               byte_count += activity.usage.*counter;
                             return std::pair(ComputeMean(activity.usage.put_times), byte_count);
                           });
  return activities;
}

std::string FormatActivity(const Sample& previous, const Sample& current, size_t row_limit) {
  const double seconds = ToSeconds(current.time - previous.time);
  std::vector<TableRow> rows;
  for (const auto& [name, usage] : MeasureActivity(previous, current)) {
    TableRow& row = rows.emplace_back(
        TableRow{name, FormatSize(usage.ram_used_bytes), FormatSize(usage.disk_used_bytes)});
    for (const auto counter : kCounters) {
      row.push_back(
          FormatSize(static_cast<uint64_t>(static_cast<double>(usage.*counter) / seconds)) + "/s");
    }
    row.push_back(fmt::format("{:.0f}%", 100 * ToSeconds(usage.cpu_time) / seconds));
    for (const auto times : kHistograms) {
      const Duration mean = ComputeMean(usage.*times);
      row.push_back(mean > Duration::zero() ? FormatDuration(mean) : "-");
    }
  }
  return FormatSection(
      {"NODE", "RAM", "DISK", "SEND", "RECEIVE", "DISK WRITE", "DISK READ", "CPU", "PUT", "COMMIT"},
      std::move(rows), row_limit);
}

std::string FormatRepairProgress(const Sample& previous, const Sample& current) {
  const uint64_t previous_count = SumStreams(previous.status).under_protected_count;
  const uint64_t count = SumStreams(current.status).under_protected_count;
  if (count == 0 || count >= previous_count) return "";
  const double rate =
      static_cast<double>(previous_count - count) / ToSeconds(current.time - previous.time);
  return fmt::format("Repair     {:.0f} versions/s, about {:.0f} s remaining\n", rate,
                     static_cast<double>(count) / rate);
}

std::string FormatFrame(const Sample& previous, const Sample& current, size_t height) {
  const SpaceStatus& status = current.status;
  const size_t row_limit = std::max<size_t>(height / 8, 1);
  const std::string text = FormatSummary(status) + FormatRepairProgress(previous, current) +
                           FormatProblems(status, row_limit) + FormatStreams(status, row_limit) +
                           FormatGroups(status, row_limit);
  // The node table has three lines besides its rows, and the cursor needs one.
  const size_t used_height = std::ranges::count(text, '\n') + 4;
  return text + FormatActivity(previous, current, std::max(height, used_height + 1) - used_height);
}

// Overwrites the screen in place, which does not flicker, and truncates what does not fit.
void DrawFrame(const std::string& frame, size_t height) {
  std::string output = "\x1b[H\x1b[?7l";
  std::istringstream lines(frame);
  for (std::string line; --height > 0 && std::getline(lines, line);) output += line + "\x1b[K\n";
  fmt::print("{}\x1b[?7h\x1b[J", output);
}

struct TopArguments {
  ConnectionArguments connection{.call = {kStatusTimeout, IsInterrupted}};
  Duration interval = std::chrono::seconds(1);
  std::optional<uint64_t> frame_count;
};

Status RunTop(const TopArguments& arguments) {
  StatusSource source(arguments.connection);
  Result<SpaceStatus> status = source.FetchStatus();
  ROSTRUM_RETURN_IF_ERROR(status);
  Sample previous{std::move(*status)};
  InstallInterruptHandler();
  for (uint64_t index = 0; index != arguments.frame_count; ++index) {
    if (PollUntil(IsInterrupted, arguments.interval)) break;
    winsize size{};
    const bool is_terminal = ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 0;
    const size_t height = is_terminal ? size.ws_row : 48;
    status = source.FetchStatus();
    std::string frame = EscapeText(status.status().message()) + "\n";
    if (status.ok()) {
      Sample current{std::move(*status)};
      frame = FormatFrame(previous, current, height);
      previous = std::move(current);
    }
    if (is_terminal) {
      DrawFrame(frame, height);
    } else {
      fmt::print("{}\n", frame);
    }
    std::fflush(stdout);
  }
  return IsInterrupted() ? Status() : status.status();
}

}  // namespace

void AddTopCommand(CLI::App& app) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& command =
      *app.add_subcommand("top", "Show the status and throughput live, until Ctrl-C");
  AddConnectionOptions(command, arguments->connection);
  AddDurationOption(command, "--interval", arguments->interval, "Time between frames");
  command.add_option("--count", arguments->frame_count, "Exit after this many frames");
  SetAction(command, [arguments] { return RunTop(*arguments); });
}

}  // namespace rostrum

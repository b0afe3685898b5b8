// One exporter serves the whole space, so that Prometheus needs one target and nodes need no
// unauthenticated port.

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <memory>

#include "base/clock.h"
#include "cli/commands.h"
#include "cli/http_server.h"
#include "cli/status_source.h"

namespace rostrum {
namespace {

using Labels = std::vector<std::pair<std::string_view, std::string>>;

std::string FormatLabels(const Labels& labels) {
  std::vector<std::string> assignments;
  for (auto [name, value] : labels) {
    boost::replace_all(value, "\\", R"(\\)");
    boost::replace_all(value, "\"", R"(\")");
    boost::replace_all(value, "\n", R"(\n)");
    assignments.push_back(fmt::format("{}=\"{}\"", name, value));
  }
  return labels.empty() ? "" : fmt::format("{{{}}}", fmt::join(assignments, ","));
}

// Builds version 0.0.4 of Prometheus's text format, in which a metric's samples are adjacent.
class MetricSet {
 public:
  // The metric is a counter if `name` ends in "_total", and otherwise a gauge.
  template <typename Number>
  void AddSample(const std::string& name, const char* help, Number value,
                 const Labels& labels = {}) {
    AppendLine(GetText(name, help, name.ends_with("_total") ? "counter" : "gauge"), name, labels,
               static_cast<double>(value));
  }

  void AddHistogram(const std::string& name, const char* help, const DurationHistogram& histogram,
                    const Labels& labels) {
    std::string& text = GetText(name, help, "histogram");
    Labels bucket_labels = labels;
    std::string& bound = bucket_labels.emplace_back("le", "").second;
    double count = 0;
    for (size_t index = 0; index < histogram.counts.size(); ++index) {
      bound = index < DurationHistogram::kBoundedBucketCount
                  ? fmt::to_string(ToSeconds(DurationHistogram::GetUpperBound(index)))
                  : "+Inf";
      count += static_cast<double>(histogram.counts[index]);
      AppendLine(text, name + "_bucket", bucket_labels, count);
    }
    AppendLine(text, name + "_sum", labels, ToSeconds(histogram.sum));
    AppendLine(text, name + "_count", labels, count);
  }

  std::string FormatText() const {
    std::string all_text;
    for (const auto& [name, text] : texts_) all_text += text;
    return all_text;
  }

 private:
  std::string& GetText(const std::string& name, const char* help, const char* type) {
    std::string& text = texts_[name];
    if (text.empty())
      text = fmt::format("# HELP rostrum_{0} {1}\n# TYPE rostrum_{0} {2}\n", name, help, type);
    return text;
  }

  static void AppendLine(std::string& text, const std::string& name, const Labels& labels,
                         double value) {
    text += fmt::format("rostrum_{}{} {}\n", name, FormatLabels(labels), value);
  }

  std::map<std::string, std::string> texts_;
};

void AddNodeMetrics(const NodeStatus& node, MetricSet& metrics) {
  const Labels labels = {{"node", node.entry.contact.name}, {"rack", node.entry.contact.rack}};
  const auto add_sample = [&](const std::string& name, const char* help, auto value) {
    metrics.AddSample("node_" + name, help, value, labels);
  };
  add_sample("up", "1 if the node answered", node.is_ready);
  if (!node.is_ready) return;  // Zeros would look like counter resets.
  const NodeUsage& usage = node.usage;
  add_sample("ram_used_bytes", "RAM tier in use", usage.ram_used_bytes);
  add_sample("ram_capacity_bytes", "RAM tier size", usage.ram_capacity_bytes);
  add_sample("disk_used_bytes", "Disk tier in use", usage.disk_used_bytes);
  add_sample("disk_capacity_bytes", "Disk tier size", usage.disk_capacity_bytes);
  add_sample("disk_failed", "1 if the disk tier reports an error", !usage.disk_error.empty());
  add_sample("hedged_bytes_total", "Object bytes that puts sent to hedges", usage.hedged_bytes);
  add_sample("sent_bytes_total", "Object bytes sent", usage.sent_bytes);
  add_sample("received_bytes_total", "Object bytes received", usage.received_bytes);
  add_sample("relayed_bytes_total", "Bytes forwarded for other nodes' detours",
             usage.relayed_bytes);
  add_sample("repeated_bytes_total", "Bytes fetched and not stored", usage.repeated_bytes);
  add_sample("disk_written_bytes_total", "Bytes written to disk", usage.disk_written_bytes);
  add_sample("disk_read_bytes_total", "Bytes read from disk", usage.disk_read_bytes);
  add_sample("cpu_seconds_total", "CPU time of the node process", ToSeconds(usage.cpu_time));
  metrics.AddHistogram("node_put_seconds", "Puts that the node coordinated", usage.put_times,
                       labels);
  metrics.AddHistogram("node_commit_seconds", "Their commits", usage.commit_times, labels);
  metrics.AddHistogram("node_handoff_seconds", "Hand-offs to the node's subscribers",
                       usage.handoff_times, labels);
}

void AddStreamMetrics(const std::string& name, const StreamStatus& stream, MetricSet& metrics) {
  Labels labels = {{"stream", name}};
  metrics.AddSample("stream_live_versions", "Retained versions", stream.live.version_count, labels);
  metrics.AddSample("stream_live_bytes", "Retained bytes", stream.live.byte_count, labels);
  metrics.AddSample("stream_under_protected_versions", "Versions awaiting repair",
                    stream.under_protected_count, labels);
  metrics.AddSample("stream_lost_versions", "Lost versions", stream.lost_count, labels);
  for (const auto& [group, lag] : stream.unacknowledged) {
    labels = {{"stream", name}, {"group", group}};
    metrics.AddSample("group_lag_versions", "Unacknowledged versions", lag.version_count, labels);
    metrics.AddSample("group_lag_bytes", "Unacknowledged bytes", lag.byte_count, labels);
  }
}

std::string FormatMetrics(const Result<SpaceStatus>& status) {
  MetricSet metrics;
  metrics.AddSample("up", "1 if the space answered", status.ok());
  if (!status.ok()) return metrics.FormatText();
  metrics.AddSample("problems", "Problems that `rostrum status` lists", status->problems.size());
  const auto unavailable_count = std::ranges::count(status->shards, "", &RaftGroupSummary::leader);
  metrics.AddSample("unavailable_shards", "Directory shards without a leader", unavailable_count);
  for (const NodeStatus& node : status->nodes) AddNodeMetrics(node, metrics);
  // Sums that lack a shard would look like the progress of consumers.
  if (unavailable_count > 0) return metrics.FormatText();
  for (const auto& [name, stream] : status->streams) AddStreamMetrics(name, stream, metrics);
  return metrics.FormatText();
}

struct MetricsArguments {
  // Shorter than Prometheus's default scrape timeout.
  ConnectionArguments connection{.call = {std::chrono::seconds(4)}};
  Endpoint endpoint{.address = "127.0.0.1"};
};

Status ServeMetrics(const MetricsArguments& arguments) {
  ROSTRUM_RETURN_IF_ERROR(ResolveSpacePath(arguments.connection.connect.space));
  StatusSource source(arguments.connection);
  std::string text;
  TimePoint expiry_time;
  const auto get_text = [&] {
    // Anyone who reaches the port can scrape, and each status costs a request to every node.
    if (Clock::now() >= expiry_time) {
      text = FormatMetrics(source.FetchStatus());
      expiry_time = Clock::now() + std::chrono::seconds(1);
    }
    return text;
  };
  return ServeHttp(arguments.endpoint,
                   {"/metrics", "text/plain; version=0.0.4; charset=utf-8", get_text});
}

}  // namespace

void AddMetricsCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MetricsArguments>();
  CLI::App& command = *app.add_subcommand("metrics", "Serve the space's metrics to Prometheus");
  command.add_option("--port", arguments->endpoint.port, "HTTP port, or 0 for a free port")
      ->required();
  command
      .add_option("--listen", arguments->endpoint.address,
                  "Address to serve on, without authentication")
      ->type_name("ADDRESS")
      ->capture_default_str();
  AddConnectionOptions(command, arguments->connection);
  SetAction(command, [arguments] { return ServeMetrics(*arguments); });
}

}  // namespace rostrum

// Measures how long a subscription with many names occupies a shard leader's consensus loop.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>

#include "base/clock.h"
#include "base/errors.h"
#include "base/units.h"
#include "directory/subscription/subscriber_table.h"
#include "net/epoll_loop.h"

namespace rostrum {
namespace {

constexpr NodeId kNode{1};

struct Options {
  size_t name_count = 1'000'000;
  size_t names_per_page = kMaxNamesPerRegistrationPage;
};

// Every name has one version, which no group has acknowledged.
class BacklogEventSource : public EventSource {
 public:
  explicit BacklogEventSource(const ClusterMap& map) : map_(map) {}

  const ClusterMap& GetAppliedMap() const override { return map_; }
  void VisitNames(std::string_view /*pattern*/, std::string_view /*start_after*/,
                  const std::function<bool(std::string_view)>& /*visit*/) const override {}
  Version GetLatestVersion(std::string_view /*name*/) const override { return 1; }
  std::optional<VersionEvent> FindNextEvent(std::string_view /*name*/, std::string_view /*group*/,
                                            Version position) const override {
    if (position > 0) return std::nullopt;
    return VersionEvent{EventKind::kRetired, 1, 1};
  }

 private:
  const ClusterMap& map_;
};

// A member of `group`, unless it is empty, claims every name.
void MeasureRegistration(const Options& options, const std::string& group) {
  const auto loop = EpollLoop::Create();
  const auto map = std::make_shared<ClusterMap>();
  map->nodes[kNode] = {};
  ClusterView view(**loop, kNode, {});
  view.Update({.map = map});
  const BacklogEventSource source(*map);
  SubscriberTable table(**loop, view, source, RaftGroupId{});

  Duration total_time{};
  Duration longest_time{};
  for (size_t index = 0; index < options.name_count;) {
    RegisterSubscriberRequest page{.spec = {.patterns = {"snapshot/*"}, .group = group},
                                   .node = kNode,
                                   .page_index = index / options.names_per_page};
    for (; index < options.name_count && page.positions.size() < options.names_per_page; ++index) {
      const std::string name = fmt::format("snapshot/{:09}", index);
      page.positions[name] = 1;
      if (!group.empty()) page.claims[name] = kKiB;
    }
    const Bytes message = Encode(page);
    const TimePoint start_time = Clock::now();
    ROSTRUM_CHECK(table.RegisterSubscriber(*Decode<RegisterSubscriberRequest>(message)).ok());
    const Duration step_time = Clock::now() - start_time;
    total_time += step_time;
    longest_time = std::max(longest_time, step_time);
  }
  const TimePoint removal_time = Clock::now();
  table.UnregisterSubscriber({});
  fmt::print("{}: registration {}, longest step {}; removal {}\n",
             group.empty() ? "without a group" : "group member", FormatDuration(total_time),
             FormatDuration(longest_time), FormatDuration(Clock::now() - removal_time));
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  rostrum::Options options;
  CLI::App app("Measures the registration of one subscription with one shard's leader");
  app.add_option("--names", options.name_count)->check(CLI::PositiveNumber);
  app.add_option("--names-per-page", options.names_per_page)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (const char* group : {"", "analysis"}) rostrum::MeasureRegistration(options, group);
}

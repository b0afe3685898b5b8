#include "adios2_engine/engine_calls.h"

#include <map>

#include "c_api/calls.h"
#include "client/name_states.h"

namespace rostrum::c_api {
extern "C" {
#pragma GCC visibility push(default)

rostrum_status rostrum_engine_close_run(rostrum_client* client, const char* stream, int64_t run,
                                        double timeout) {
  return RunCall([&] {
    Unwrap(client::NameStateAccess::CloseRun(*REQUIRE(client), REQUIRE(stream),
                                             NarrowInteger<RunId>("run", run),
                                             ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_engine_count_unread_versions(rostrum_client* client, const char* stream,
                                                    const char* group, double timeout,
                                                    uint64_t* version_count) {
  return RunCall([&] {
    const Backlog backlog = Unwrap(REQUIRE(client)->ListUnacknowledged(
        std::string(REQUIRE(stream)) + "/*", REQUIRE(group), ToCallOptions(timeout)));
    std::map<std::string, VersionSet> excluded_versions;
    for (const auto* ranges : {&backlog.pending_ranges, &backlog.incomplete_ranges}) {
      for (const Backlog::Range& range : *ranges)
        excluded_versions[range.name].InsertRange({range.version, range.last_version});
    }
    uint64_t count = 0;
    for (const Backlog::Range& range : backlog.ranges) {
      const VersionSet& excluded = excluded_versions[range.name];
      for (Version version = range.version; version <= range.last_version; ++version)
        count += excluded.Contains(version) ? 0 : 1;
    }
    *REQUIRE(version_count) = count;
  });
}

#pragma GCC visibility pop
}  // extern "C"
}  // namespace rostrum::c_api

#include "adios2_engine/engine_calls.h"

#include "c_api/calls.h"
#include "client/dataset/backlog_scanner.h"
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
    const bool has_run =
        Unwrap(REQUIRE(client)->GetRun(REQUIRE(stream), ToCallOptions(timeout))).id != 0;
    auto snapshot = Unwrap(client::NameStateAccess::ListNameStates(
        *REQUIRE(client), std::string(stream) + "/*", ToCallOptions(timeout)));
    if (!has_run) snapshot.pending_versions.clear();  // Nothing says that any step is unfinished.
    uint64_t count = 0;
    for (const NameState& name : snapshot.names) {
      const VersionSet& pending = snapshot.pending_versions[name.name];
      const VersionSet& incomplete = snapshot.incomplete_versions[name.name];
      // The numbers that a recovery has skipped are no versions, and no step has them.
      const VersionSet unread = client::ListUnacknowledgedVersions(name, REQUIRE(group), {});
      for (const auto [first, last] : unread.ListRanges()) {
        for (Version version = first; version <= last; ++version)
          count += pending.Contains(version) || incomplete.Contains(version) ? 0 : 1;
      }
    }
    *REQUIRE(version_count) = count;
  });
}

#pragma GCC visibility pop
}  // extern "C"
}  // namespace rostrum::c_api

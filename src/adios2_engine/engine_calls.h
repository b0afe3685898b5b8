/* Calls that librostrum exports only for the engine, which is always built against the library of
 * its own installation. They have the conventions of rostrum/c.h, but no stable ABI. */
#pragma once

#include "rostrum/c.h"

extern "C" {
#pragma GCC visibility push(default)

/* Like rostrum_close_stream, but returns ROSTRUM_FENCED unless `run` is the current run. A
 * rostrum_reopen_stream that follows the start of a later run always prevails. */
rostrum_status rostrum_engine_close_run(rostrum_client* client, const char* stream, int64_t run,
                                        double timeout);
/* Counts the live versions of complete steps that `group` has not acknowledged. In a stream that
 * has had no run, every step counts. */
rostrum_status rostrum_engine_count_unread_versions(rostrum_client* client, const char* stream,
                                                    const char* group, double timeout,
                                                    uint64_t* version_count);

#pragma GCC visibility pop
}

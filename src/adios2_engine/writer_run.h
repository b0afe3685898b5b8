// The start and the end of a writer's run. Only rank 0 calls these.
#pragma once

#include "adios2_engine/stream_connection.h"

namespace rostrum::adios2_engine {

struct WriterRun {
  int64_t id = 0;
  int64_t first_step = 0;
};

// Declares or reopens the stream, fences the earlier writer, and retires the steps that the run
// replaces: all of them, unless `appends` is true. Only AppendAfterSteps retires unread steps; in
// any other case, it waits up to OpenTimeoutSecs for their readers, and then throws.
WriterRun BeginWriterRun(const StreamConnection& connection, bool appends);
// Closes the stream, unless another writer has opened it since.
void EndWriterRun(const StreamConnection& connection, const WriterRun& run);

}  // namespace rostrum::adios2_engine

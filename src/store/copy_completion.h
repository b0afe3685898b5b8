#pragma once

#include <memory>

#include "base/future.h"
#include "store/copy.h"

namespace rostrum {

// Returns once every chunk of `copy` is ready. Fails if it is removed first, or at `deadline`.
inline Task<Status> AwaitCompletion(EventLoop& loop, std::shared_ptr<Copy> copy,
                                    TimePoint deadline) {
  if (copy->GetChecksum()) co_return Status();
  const Future<Status> completion(loop);
  copy->NotifyOnCompletion([&loop, completion](const Status& status) {
    loop.Post([completion, status] { completion.SetValue(status); });
  });
  const bool has_completed = co_await completion.Wait(deadline);
  if (has_completed) co_return completion.GetValue();
  co_return Status(ErrorCode::kUnavailable, "the copy was incomplete at the timeout");
}

}  // namespace rostrum

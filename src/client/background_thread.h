#pragma once

#include <functional>

#include "rostrum/status.h"

namespace rostrum::client {

// Runs `function`, which must own the state that it uses, on a detached thread. The thread blocks
// asynchronous signals, so that the application's own threads receive them. `name` has at most 15
// bytes.
Status StartBackgroundThread(const char* name, std::function<void()> function);

}  // namespace rostrum::client

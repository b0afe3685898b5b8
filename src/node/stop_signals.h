#pragma once

#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

// Keeps every catchable signal from ending the process (I12). Signals that request termination are
// blocked and become readable on the returned signalfd. Notifications, such as SIGUSR1, are
// ignored. Threads inherit the signal mask, so call it before starting one.
Result<FileDescriptor> InterceptSignals();

}  // namespace rostrum

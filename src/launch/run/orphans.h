// Ends the descendants of a stage's command that have left its session.
#pragma once

#include <sys/types.h>

namespace rostrum {

// Makes this process the parent of each descendant whose own parent exits.
void AdoptOrphans();

// Reaps the children that have exited, except `command_pid`.
void ReapOrphans(pid_t command_pid);

// Kills all children and their descendants. It exempts nodes, which a command may have started with
// `rostrum up` (I12).
void KillOrphans();

}  // namespace rostrum

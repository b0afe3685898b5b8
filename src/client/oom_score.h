#pragma once

namespace rostrum::client {

// Makes the kernel prefer this process to its host's node when the job runs out of memory (I12), by
// raising oom_score_adj to $ROSTRUM_OOM_SCORE_ADJ or else 500. 0 leaves it unchanged. Only a
// privileged node could lower its own instead.
void RaiseOomScore();

}  // namespace rostrum::client

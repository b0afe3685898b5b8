#include "client/oom_score.h"

#include <algorithm>
#include <fstream>
#include <string>

#include "base/tuning.h"

namespace rostrum::client {

void RaiseOomScore() {
  constexpr const char* kPath = "/proc/self/oom_score_adj";
  // 500 adds half of the limit, so a process that takes more than that is still killed first.
  const auto score =
      static_cast<int>(std::min<uint64_t>(GetTuningValue("ROSTRUM_OOM_SCORE_ADJ", 500), 1000));
  int current_score = 0;
  if (score > 0 && std::ifstream(kPath) >> current_score && current_score < score)
    std::ofstream(kPath) << std::to_string(score);
}

}  // namespace rostrum::client

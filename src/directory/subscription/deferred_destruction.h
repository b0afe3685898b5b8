#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "base/event_loop.h"

namespace rostrum {

// Destroys `container` over several turns of `loop`, because freeing a million elements takes a
// tenth of a second (I13). The elements' destructors must not use other objects.
template <typename Container>
void DestroyInSteps(EventLoop& loop, Container container) {
  constexpr size_t kStepSize = 4096;
  if (container.size() <= kStepSize / 16) return;
  loop.StartTimer(loop.GetTime(),
                  [&loop, remainder = std::make_shared<Container>(std::move(container))] {
                    for (size_t count = 0; count < kStepSize && !remainder->empty(); ++count) {
                      remainder->erase(remainder->begin());
                    }
                    DestroyInSteps(loop, std::move(*remainder));
                  });
}

}  // namespace rostrum

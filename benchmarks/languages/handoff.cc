// Prints the seconds from a put on node n0 to its verified delivery on node n1. See compare.py.
#include <rostrum/client.h>

#include <algorithm>
#include <cstdio>
#include <random>

int main() {
  using Clock = std::chrono::steady_clock;
  std::vector<uint64_t> field(150 * 125 * 200);
  std::ranges::generate(field, std::mt19937_64());
  rostrum::ArrayView array{"", "<f8", sizeof(double), {150, 125, 200}, {}, field.data()};
#ifdef TRANSPOSE  // A column-major array that the put converts to row-major order.
  array.strides = {8, 8 * 150, 8 * 150 * 125};
#endif
  auto producer = rostrum::Client::Connect({.node = "n0"});
  auto consumer = rostrum::Client::Connect({.node = "n1"});
  auto subscription = consumer->Subscribe({"field"}, {.copy = false});
  for (int index = 0; index < 40; ++index) {
    const Clock::time_point start_time = Clock::now();
    if (!producer->Put("field", array).ok()) return 1;
    const auto event = subscription->Poll();
    if (!event->value().object) return 1;
    std::printf("%f\n", std::chrono::duration<double>(Clock::now() - start_time).count());
  }
}

// Calls exit from a signal handler while a static client starts asynchronous puts.
#include <rostrum/client.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <tuple>
#include <vector>

int main(int /*argc*/, char** argv) {
  static const std::vector<std::byte> kData(1'000'000);
  static rostrum::Client client = *rostrum::Client::Connect();
  if (!client.Put(argv[1], kData).ok()) return 1;
  static const rostrum::Object kView = *client.Get(argv[1], {.copy = false});
  static const rostrum::Subscription kSubscription = *client.Subscribe({argv[1]});
  // NOLINTNEXTLINE(concurrency-mt-unsafe): applications do this at their time limit.
  std::ignore = std::signal(SIGALRM, [](int) { std::exit(0); });
  alarm(1);
  while (true) std::ignore = client.PutAsync(argv[1], kData, {}, {rostrum::kNoTimeout, {}});
}

// Publishes an array to the space in $ROSTRUM_SPACE, and reads it back.
#include <rostrum/client.h>

#include <cinttypes>
#include <cstdio>
#include <vector>

namespace {

rostrum::Status PutAndGet() {
  rostrum::Result<rostrum::Client> client = rostrum::Client::Connect();
  if (!client.ok()) return client.status();

  const std::vector<double> positions = {1, 2, 3, 4, 5, 6};
  const std::vector<rostrum::ArrayView> arrays = {{.name = "x",
                                                   .dtype = "<f8",
                                                   .item_size = sizeof(double),
                                                   .shape = {2, 3},
                                                   .data = positions.data()}};
  const auto info = client->Put("example/cpp", arrays, {.step = 500});
  if (!info.ok()) return info.status();

  const rostrum::Result<rostrum::Object> object = client->Get("example/cpp", {.copy = false});
  if (!object.ok()) return object.status();
  const auto* x = static_cast<const double*>(object->arrays[0].data);
  std::printf("step %" PRId64 ": last element %.1f\n", object->info.step.value(), x[5]);
  return {};
}

}  // namespace

int main() {
  const rostrum::Status status = PutAndGet();
  if (!status.ok()) std::fprintf(stderr, "%s\n", status.message().c_str());
  return status.ok() ? 0 : 1;
}

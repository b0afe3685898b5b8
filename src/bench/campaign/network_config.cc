#include "bench/campaign/network_config.h"

#include <algorithm>
#include <random>

#include "base/hash.h"

namespace rostrum {

std::vector<uint64_t> NetworkConfig::DrawConsumerRates(uint32_t consumer_count,
                                                       uint64_t draw_index) const {
  std::vector<uint64_t> rates;
  for (uint32_t index = 0; index < consumer_count; ++index) {
    const double deviation = consumer_count > 1 ? 2.0 * index / (consumer_count - 1) - 1 : 0;
    rates.push_back(
        static_cast<uint64_t>(static_cast<double>(link_rate) * (1 + link_spread * deviation)));
  }
  std::ranges::shuffle(rates, std::mt19937_64(MixBits(seed) + draw_index));
  return rates;
}

}  // namespace rostrum

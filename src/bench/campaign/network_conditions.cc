#include "bench/campaign/network_conditions.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "base/errors.h"
#include "base/hash.h"

namespace rostrum {
namespace {

constexpr double kMinPathSlowdown = 5;
constexpr double kMaxPathSlowdown = 20;

// Each zone has every other producer and consumer, so an assignment exists that crosses no zone.
void AddZoneLimits(uint64_t rate, const RankHosts& hosts, uint32_t host_count,
                   std::vector<PathLimit>& limits) {
  std::vector<size_t> zones(host_count);
  for (uint32_t host = 0; host < host_count; ++host) zones[host] = host % 2;
  for (const auto* role_hosts : {&hosts.producers, &hosts.consumers}) {
    for (size_t rank = 0; rank < role_hosts->size(); ++rank) zones[(*role_hosts)[rank]] = rank % 2;
  }
  PathLimit limit{.bytes_per_second = rate};
  for (uint32_t host = 0; host < host_count; ++host)
    (zones[host] == 0 ? limit.sources : limit.destinations).push_back(host);
  limits.push_back(limit);
  limits.push_back({limit.destinations, limit.sources, rate});
}

std::vector<PathLimit> DrawPathLimits(const NetworkConfig& config, uint64_t draw_index,
                                      const RankHosts& hosts) {
  std::set<std::pair<uint32_t, uint32_t>> unique_pairs;
  for (const uint32_t producer : hosts.producers) {
    for (const uint32_t consumer : hosts.consumers) {
      if (producer != consumer) unique_pairs.insert(std::minmax(producer, consumer));
    }
  }
  std::vector pairs(unique_pairs.begin(), unique_pairs.end());
  std::mt19937_64 random(MixBits(config.seed) + draw_index);
  std::ranges::shuffle(pairs, random);
  const auto count_pairs = [&](double fraction) {
    return std::min<size_t>(std::lround(fraction * static_cast<double>(pairs.size())),
                            pairs.size());
  };
  std::uniform_real_distribution slowdown(kMinPathSlowdown, kMaxPathSlowdown);
  std::vector<PathLimit> limits;
  for (size_t index = 0; index < count_pairs(config.cut_paths + config.slow_paths); ++index) {
    const auto [first, second] = pairs[index];
    const auto rate = index < count_pairs(config.cut_paths)
                          ? 0
                          : static_cast<uint64_t>(std::ceil(static_cast<double>(config.link_rate) /
                                                            slowdown(random)));
    limits.push_back({{first}, {second}, rate});
    limits.push_back({{second}, {first}, rate});
  }
  return limits;
}

}  // namespace

Status ApplyNetworkConditions(const NetworkConfig& config, uint64_t draw_index,
                              const RankHosts& hosts, const ShapedNetwork& network) {
  if (config.link_spread > 0) {
    const std::vector<uint64_t> rates =
        config.DrawConsumerRates(hosts.consumers.size(), draw_index);
    for (size_t rank = 0; rank < rates.size(); ++rank)
      ROSTRUM_RETURN_IF_ERROR(network.SetLinkRate({hosts.consumers[rank]}, rates[rank]));
  }
  std::vector<PathLimit> limits = DrawPathLimits(config, draw_index, hosts);
  if (config.zone_rate > 0) AddZoneLimits(config.zone_rate, hosts, network.GetHostCount(), limits);
  return limits.empty() ? Status() : network.SetPathLimits(limits);
}

}  // namespace rostrum

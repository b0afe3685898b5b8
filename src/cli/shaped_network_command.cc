// A hidden command through which the cluster tests control a ShapedNetwork.

#include <cstdio>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "launch/shaped_network.h"

namespace rostrum {
namespace {

void PrintJsonLine(const nlohmann::json& value) {
  fmt::print("{}\n", value.dump());
  std::fflush(stdout);
}

Status ApplyRequest(const ShapedNetwork& network, const nlohmann::json& request) {
  const std::string action = request.at("action");
  if (action == "isolate") return network.IsolateHosts(request.at("hosts"));
  if (action == "block") {
    return network.BlockTraffic(request.at("sources"), request.at("destinations"));
  }
  if (action == "limit_paths") {
    std::vector<PathLimit> limits;
    for (const nlohmann::json& limit : request.at("limits"))
      limits.push_back({limit.at(0), limit.at(1), limit.at(2)});
    return network.SetPathLimits(limits);
  }
  if (action == "heal") return network.HealPartitions();
  return MakeError(ErrorCode::kInvalidArgument, "unknown action {:?}", action);
}

// Prints each host's address and namespace. Then applies and echoes each line of the standard
// input, until that ends.
Status RunShapedNetwork(const ShapedNetworkOptions& options) {
  const Result<std::unique_ptr<ShapedNetwork>> network = ShapedNetwork::Create(options);
  ROSTRUM_RETURN_IF_ERROR(network);
  nlohmann::json hosts;
  for (uint32_t host = 0; host < options.host_count; ++host) {
    hosts.push_back({{"address", ShapedNetwork::GetAddress(host)},
                     {"namespace", (*network)->GetNamespacePath(host)}});
  }
  PrintJsonLine(hosts);
  for (std::string line; std::getline(std::cin, line);) {
    const nlohmann::json request = nlohmann::json::parse(line);
    ROSTRUM_RETURN_IF_ERROR(ApplyRequest(**network, request));
    PrintJsonLine(request);
  }
  return {};
}

}  // namespace

void AddShapedNetworkCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("shaped-network", "Run a network of test hosts");
  command.group("");
  const auto options = std::make_shared<ShapedNetworkOptions>();
  command.add_option("--hosts", options->host_count, "Number of hosts")->required();
  AddSizeOption(command, "--link-rate", options->link_bytes_per_second, "Bytes per second");
  SetAction(command, [options] { return RunShapedNetwork(*options); });
}

}  // namespace rostrum

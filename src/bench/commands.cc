#include "bench/commands.h"

#include <map>
#include <memory>

#include "bench/campaign/campaign_commands.h"
#include "bench/campaign/campaign_config.h"
#include "bench/campaign/campaign_ranks.h"
#include "bench/campaign/plain_tcp_ranks.h"
#include "bench/fan_in/fan_in.h"
#include "bench/metadata/metadata_benchmark.h"
#include "bench/put_rate.h"

namespace rostrum {
namespace {

// RankProcesses runs this command. It is hidden from the help.
void AddRankCommand(CLI::App& bench) {
  CLI::App& command = *bench.add_subcommand("rank")->group("");
  const auto spec_text = std::make_shared<std::string>();
  command.add_option("spec", *spec_text)->required();
  SetAction(command, [spec_text] {
    const std::map<std::string, RoleFunction> roles = {{kSimulationRole, RunSimulationRank},
                                                       {kAnalysisRole, RunAnalysisRank},
                                                       {kTrainingRole, RunTrainingRank},
                                                       {kTcpSenderRole, RunTcpSender},
                                                       {kTcpReceiverRole, RunTcpReceiver}};
    const auto spec = nlohmann::json::parse(*spec_text).get<RankSpec>();
    return RunRank(spec, roles.at(spec.role));
  });
}

}  // namespace

void AddBenchCommands(CLI::App& app) {
  CLI::App& bench = *app.add_subcommand("bench", "Run a benchmark")->require_subcommand(1);
  AddCampaignCommands(bench);
  AddFanInCommand(bench);
  AddPutRateCommand(bench);
  AddMetadataCommand(bench);
  AddRankCommand(bench);
}

}  // namespace rostrum

// The subcommands of the `rostrum` executable.
#pragma once

#include "console/command.h"

namespace rostrum {

void AddUpCommand(CLI::App& app);
void AddDownCommand(CLI::App& app);
void AddRunCommand(CLI::App& app);
void AddShapedNetworkCommand(CLI::App& app);
void AddAdios2Commands(CLI::App& app);
void AddTopCommand(CLI::App& app);
void AddMetricsCommand(CLI::App& app);
// create, node, init, drain, node-remove and recover.
void AddClusterCommands(CLI::App& app);
void AddNodeCommand(CLI::App& app);
void AddRecoverCommand(CLI::App& app);
// put and get.
void AddFileCommands(CLI::App& app);
// ls, stat, subscribe, ack, retire and complete-step.
void AddVersionCommands(CLI::App& app);
// export and import.
void AddArchiveCommands(CLI::App& app);
void AddStreamCommands(CLI::App& app);
void AddGroupCommands(CLI::App& app);
void AddStatusCommands(CLI::App& app);

}  // namespace rostrum

// Groups of options that several subcommands take.
#pragma once

#include <functional>
#include <string>

#include "console/command.h"
#include "node/node_process.h"
#include "rostrum/client.h"

namespace rostrum {

// The options of `create`, which `up` also takes.
void AddSettingsOptions(CLI::App& command, SpaceSettings& settings);
void AddSpillDirectoryOption(CLI::App& command, std::string& spill_directory);

// The options of `node` that are the same for all nodes. `up` forwards them.
void AddSharedNodeOptions(CLI::App& command, NodeOptions& options);

struct ConnectionArguments {
  ConnectOptions connect;
  CallOptions call;
};

// Adds --space, --node and --timeout.
void AddConnectionOptions(CLI::App& command, ConnectionArguments& arguments);

// Adds the connection options, and runs `action` with a connected client.
void SetClientAction(CLI::App& command, std::function<Status(Client&, const CallOptions&)> action);

// Opens the space at `path`, or at $ROSTRUM_SPACE if `path` is empty.
Result<SpaceDirectory> OpenSpace(const std::string& path);

}  // namespace rostrum

// `rostrum worker`: serves a recipe with a program that reads and writes files.
#include "cli/worker_command.h"

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/errors.h"
#include "base/file.h"
#include "base/scope_exit.h"
#include "cli/object_file.h"
#include "cli/options.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "console/interrupt.h"
#include "console/text.h"
#include "launch/process.h"

namespace rostrum {
namespace {

using OutputSink = std::function<Status(const Payload&)>;

// Named arrays become a directory with one file per array. Their names are text in names.json, so
// that no name is used as a path.
Status WriteInput(const Object& input, const std::filesystem::path& path) {
  if (input.kind != PayloadKind::kNamedArrays) return WriteObjectFile(input, path);
  std::filesystem::create_directory(path);
  nlohmann::json names = nlohmann::json::array();
  for (const ArrayView& array : input.arrays) {
    ROSTRUM_RETURN_IF_ERROR(WriteObjectFile({.kind = PayloadKind::kArray, .arrays = {array}},
                                            path / fmt::format("{}.npy", names.size())));
    names.push_back(array.name);
  }
  return WriteObjectFile({.bytes = AsBytes(names.dump())}, path / "names.json");
}

Status RunProgram(std::vector<std::string> command, const RecipeTask& task,
                  const OutputSink& submit_output) {
  std::string directory = std::filesystem::temp_directory_path() / "rostrum-worker-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeSystemError("create " + directory);
  const ScopeExit remove_directory([&] { std::ignore = RemoveRecursively(directory); });

  const std::string parameters = task.parameters.empty() ? "{}" : task.parameters;
  ROSTRUM_RETURN_IF_ERROR(WriteObjectFile({.bytes = AsBytes(parameters)},
                                          command.emplace_back(directory + "/parameters.json")));
  const std::string output_path = command.emplace_back(directory + "/output");
  for (size_t index = 0; index < task.inputs.size(); ++index) {
    ROSTRUM_RETURN_IF_ERROR(WriteInput(
        task.inputs[index], command.emplace_back(fmt::format("{}/input{}", directory, index))));
  }
  Result<Process> process = Process::Spawn({.arguments = command});
  ROSTRUM_RETURN_IF_ERROR(process);
  if (const int exit_code = process->WaitForExit(kNoTimeout).value(); exit_code != 0) {
    return MakeError(ErrorCode::kIoError, "{:?} exited with code {}", command.front(), exit_code);
  }
  const Result<FileContents> output = LoadFile(output_path);
  ROSTRUM_RETURN_IF_ERROR(output);
  return submit_output(output->bytes);
}

// Fails if the space is deleted first. A stopped space can resume, and then needs its workers.
Status WaitForInterrupt(Client& client) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(100);
  const auto session = client::NameStateAccess::GetImpl(client).GetSession();
  while (!IsInterrupted()) {
    client::CallContext call({kPollInterval});
    const Status status = session->connections->GetConnection(call).status();
    if (status.code() == ErrorCode::kCancelled) return {ErrorCode::kNotFound, status.message()};
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

}  // namespace

void AddWorkerCommand(CLI::App& app) {
  struct Arguments {
    std::string recipe;
    std::vector<std::string> command;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("worker", "Serve a recipe by running a program");
  command.add_option("--recipe", arguments->recipe, "Recipe name")->required();
  command
      .add_option("COMMAND", arguments->command,
                  "After --. It is run as COMMAND PARAMETERS_FILE OUTPUT_FILE INPUT_FILE...")
      ->required();
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    InstallInterruptHandler();
    const auto run_task = [arguments](const RecipeTask& task, const OutputSink& submit_output) {
      Status status = RunProgram(arguments->command, task, submit_output);
      if (!status.ok()) PrintError(status.message());
      return status;
    };
    ROSTRUM_RETURN_IF_ERROR(client.RegisterRecipe(arguments->recipe, run_task, call));
    fmt::print(stderr, "Serving recipe {:?}\n", arguments->recipe);
    Status status = WaitForInterrupt(client);
    client.Close(call);
    return status;
  });
}

}  // namespace rostrum

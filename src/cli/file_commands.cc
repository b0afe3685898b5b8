#include <memory>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/object_file.h"
#include "cli/options.h"
#include "cli/version_report.h"
#include "cli/worker_command.h"

namespace rostrum {
namespace {

void AddPutCommand(CLI::App& app) {
  struct Arguments {
    std::string name;
    std::string path;
    PutOptions options;
    Lineage lineage;
    std::vector<std::pair<std::string, Version>> inputs;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("put", "Publish a file as the next version of a name");
  command.add_option("NAME", arguments->name, "Object name")->required();
  command.add_option("FILE", arguments->path, "Input file, or - for standard input")->required();
  command.add_option("--step", arguments->options.step, "The application's label of the version");
  command.add_option("--attrs", arguments->options.attributes, "Attributes")->type_name("JSON");
  command.add_option("--sequence", arguments->options.sequence,
                     "Commit at most once per name and sequence");
  CLI::Option* recipe = command.add_option("--recipe", arguments->lineage.recipe,
                                           "The recipe that computed the file");
  command.add_option("--input", arguments->inputs, "An input of the recipe; repeat it for each")
      ->type_name("NAME VERSION")
      ->allow_extra_args(false)
      ->needs(recipe);
  command.add_option("--parameters", arguments->lineage.parameters, "Parameters of the recipe")
      ->type_name("JSON")
      ->needs(recipe);
  command.add_flag("--json", arguments->json, "Print the committed version as JSON");
  SetClientAction(command, [arguments, recipe](Client& client, const CallOptions& call) -> Status {
    for (const auto& [name, version] : arguments->inputs)
      arguments->lineage.inputs.push_back({name, version});
    if (recipe->count() > 0) arguments->options.lineage = arguments->lineage;
    const Result<FileContents> contents = LoadFile(arguments->path);
    ROSTRUM_RETURN_IF_ERROR(contents);
    const Result<VersionInfo> info =
        client.Put(arguments->name, contents->bytes, arguments->options, call);
    ROSTRUM_RETURN_IF_ERROR(info);
    if (arguments->json) {
      PrintJson(ConvertToJson(*info));
    } else {
      fmt::print("{}\n", DescribeVersion(*info));
    }
    return {};
  });
}

void AddGetCommand(CLI::App& app) {
  struct Arguments {
    std::string name;
    std::string path;
    std::string array_name;
    GetOptions options{.copy = false};
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("get", "Write a version to a file (an array as .npy)");
  command.add_option("NAME", arguments->name, "Object name")->required();
  command.add_option("-o,--output", arguments->path, "Output file, or - for standard output")
      ->type_name("FILE")
      ->required();
  AddSelectorOptions(command, arguments->options.selector);
  command.add_flag("--wait", arguments->options.wait, "Wait until the version is published");
  command.add_option("--array", arguments->array_name, "One array of an object of named arrays");
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    const Result<Object> object = client.Get(arguments->name, arguments->options, call);
    ROSTRUM_RETURN_IF_ERROR(object);
    ROSTRUM_RETURN_IF_ERROR(WriteObjectFile(*object, arguments->array_name, arguments->path));
    // Standard output may be the file.
    fmt::print(stderr, "{}\n", DescribeVersion(object->info));
    return {};
  });
}

}  // namespace

void AddFileCommands(CLI::App& app) {
  AddPutCommand(app);
  AddGetCommand(app);
  AddWorkerCommand(app);
}

}  // namespace rostrum

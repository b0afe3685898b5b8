#include <unistd.h>

#include <csignal>
#include <memory>
#include <tuple>

#include "base/errors.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/object_file.h"
#include "cli/options.h"
#include "cli/version_report.h"
#include "console/progress_bar.h"

namespace rostrum {
namespace {

// Draws a progress bar from the periodic interruption check of a call.
class TransferBar {
 public:
  explicit TransferBar(const std::string& name) : bar_(name) {}

  CallOptions MakeCallOptions(Duration timeout) {
    const auto draw_bar = [this] {
      bar_.SetProgress(progress_.copied_bytes, progress_.object_bytes);
      return false;
    };
    return {timeout, draw_bar, &progress_};
  }

 private:
  ProgressBar bar_;
  TransferProgress progress_;
};

// Reading a mapping beyond the end of its file raises SIGBUS.
void ExitOnTruncatedInput(int /*signal*/) {
  constexpr std::string_view kMessage =
      "rostrum: the input file changed while it was read, or its disk failed; nothing was put\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(GetExitCode(ErrorCode::kIoError));
}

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
  command.add_option("--run", arguments->options.run, "Run id (default: from $ROSTRUM_RUN)");
  command.add_option("--attrs", arguments->options.attributes, "Attributes")->type_name("JSON");
  command
      .add_option("--sequence", arguments->options.sequence,
                  "Commit at most once per name and sequence")
      ->transform(MakeUnsignedDecimalValidator());
  CLI::Option* recipe = command.add_option("--recipe", arguments->lineage.recipe,
                                           "The recipe that computed the file");
  command.add_option("--input", arguments->inputs, "An input of the recipe; repeat it for each")
      ->type_name("NAME VERSION")
      ->allow_extra_args(false)
      ->transform(MakeUnsignedDecimalValidator().application_index(1))
      ->needs(recipe);
  command.add_option("--parameters", arguments->lineage.parameters, "Parameters of the recipe")
      ->type_name("JSON")
      ->needs(recipe);
  command
      .add_flag("--single-replica", arguments->options.single_replica,
                "Keep one replica. The version then survives its holder only if the recipe is "
                "deterministic, and a worker survives or restarts")
      ->needs(recipe);
  command.add_flag("--json", arguments->json, "Print the committed version as JSON");
  SetClientAction(command, [arguments, recipe](Client& client, const CallOptions& call) -> Status {
    for (const auto& [name, version] : arguments->inputs)
      arguments->lineage.inputs.push_back({name, version});
    if (recipe->count() > 0) arguments->options.lineage = arguments->lineage;
    const Result<FileContents> contents = LoadFile(arguments->path);
    ROSTRUM_RETURN_IF_ERROR(contents);
    arguments->options.verify_source = contents->verify;
    std::ignore = std::signal(SIGBUS, ExitOnTruncatedInput);
    const Result<VersionInfo> info =
        client.Put(arguments->name, contents->bytes, arguments->options,
                   TransferBar(arguments->name).MakeCallOptions(call.timeout));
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
  command.add_option("--array", arguments->options.part.array,
                     "One array of an object of named arrays");
  AddParsedOption(command, "--offset", arguments->options.part.offset, ParseSize,
                  "Start of a byte range")
      ->type_name("SIZE");
  AddParsedOption(command, "--length", arguments->options.part.length, ParseSize,
                  "Length of a byte range")
      ->type_name("SIZE");
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    const Result<Object> object =
        client.Get(arguments->name, arguments->options,
                   TransferBar(arguments->name).MakeCallOptions(call.timeout));
    ROSTRUM_RETURN_IF_ERROR(object);
    ROSTRUM_RETURN_IF_ERROR(WriteObjectFile(*object, arguments->path));
    // Standard output may be the file.
    fmt::print(stderr, "{}\n", DescribeVersion(object->info));
    return {};
  });
}

}  // namespace

void AddFileCommands(CLI::App& app) {
  AddPutCommand(app);
  AddGetCommand(app);
}

}  // namespace rostrum

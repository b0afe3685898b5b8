// `rostrum adios2`: compiles the engine of src/adios2_engine, and starts programs that load it.
#include <fcntl.h>
#include <fmt/ranges.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <set>
#include <sstream>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/scope_exit.h"
#include "base/trusted_files.h"
#include "cli/commands.h"
#include "launch/process.h"

namespace rostrum {
namespace {

// src/adios2_engine/preload.c has the same names.
constexpr std::string_view kEngineFilePrefix = "engine-";
constexpr const char* kEngineDirectoryVariable = "ROSTRUM_ADIOS2_DIRECTORY";
constexpr const char* kReplacedTypesVariable = "ROSTRUM_ADIOS2_REPLACE";
constexpr std::string_view kPreloadFileName = "preload.so";
constexpr uint64_t kMaxEngineSourceBytes = 1 << 20;

struct EnginePaths {
  std::filesystem::path installation;
  std::filesystem::path source_directory;
  std::set<std::filesystem::path> sources;
  std::filesystem::path output_directory;
};

Result<std::filesystem::path> FindCacheDirectory() {
  const std::string cache = GetEnvironmentValue("XDG_CACHE_HOME");
  if (!cache.empty()) return std::filesystem::absolute(cache);
  const std::string home = GetEnvironmentValue("HOME");
  if (!home.empty()) return std::filesystem::absolute(home) / ".cache";
  const passwd* user = getpwuid(getuid());  // NOLINT(concurrency-mt-unsafe)
  if (user != nullptr) return std::filesystem::path(user->pw_dir) / ".cache";
  return Status(ErrorCode::kInvalidArgument, "the user has no home directory; set XDG_CACHE_HOME");
}

// The output directory depends on the installation and its sources, so no stale engine is loaded.
Result<EnginePaths> FindEnginePaths() {
  EnginePaths paths{GetExecutablePath().parent_path().parent_path()};
  paths.source_directory = paths.installation / "share/rostrum/adios2_engine";
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(paths.source_directory, error)) {
    paths.sources.insert(entry.path());
  }
  if (paths.sources.empty()) {
    return MakeError(ErrorCode::kIoError, "this installation lacks the engine's sources in {:?}",
                     paths.source_directory.string());
  }
  uint64_t checksum = ComputeChecksum(AsBytes(paths.installation.string()));
  for (const std::filesystem::path& source : paths.sources) {
    const Result<Bytes> text = ReadFile(source, kMaxEngineSourceBytes);
    ROSTRUM_RETURN_IF_ERROR(text);
    checksum = ComputeChecksum(*text, checksum);
  }
  const Result<std::filesystem::path> cache = FindCacheDirectory();
  ROSTRUM_RETURN_IF_ERROR(cache);
  paths.output_directory = *cache / fmt::format("rostrum/adios2-{:016x}", checksum);
  if (paths.output_directory.string().find_first_of(" :") == std::string::npos) return paths;
  return MakeError(ErrorCode::kInvalidArgument,
                   "LD_PRELOAD cannot name a file in {:?}; set XDG_CACHE_HOME to a path without "
                   "spaces and colons",
                   paths.output_directory.string());
}

// Returns MAJOR.MINOR of a supported installation of ADIOS2.
Result<std::string> ReadAdios2Version(const std::filesystem::path& prefix) {
  const Result<Bytes> header =
      ReadFile(prefix / "include/adios2/common/ADIOSConfig.h", kMaxEngineSourceBytes);
  if (!header.ok()) {
    return MakeError(ErrorCode::kInvalidArgument, "--prefix {:?} has no ADIOS2: {}",
                     prefix.string(), header.status().message());
  }
  std::map<std::string, std::string> macros;
  std::istringstream lines{std::string(AsText(*header))};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string directive;
    std::string name;
    if (words >> directive >> name && directive == "#define") words >> macros[name];
  }
  const std::string version = macros["ADIOS2_VERSION_MAJOR"] + "." + macros["ADIOS2_VERSION_MINOR"];
  if (version != "2.11" && version != "2.12") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--prefix {:?} has ADIOS2 {}; the engine supports 2.11 and 2.12",
                     prefix.string(), version);
  }
  for (const char* macro : {"ADIOS2_HAVE_GPU_SUPPORT", "ADIOS2_HAVE_KOKKOS"}) {
    if (!macros.contains(macro)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the ADIOS2 in --prefix {:?} defines {}; the engine supports only CPU builds",
                     prefix.string(), macro);
  }
  return version;
}

// The package directory of ADIOS2's wheel has it at its top.
std::filesystem::path FindCoreLibrary(const std::filesystem::path& prefix) {
  for (const char* path : {"lib64/libadios2_core.so", "libadios2_core.so"}) {
    if (std::filesystem::exists(prefix / path)) return prefix / path;
  }
  return prefix / "lib/libadios2_core.so";
}

// Replaces `output` atomically, because running programs may have mapped it.
Status CompileLibrary(const std::vector<std::string>& arguments,
                      const std::filesystem::path& output) {
  std::vector<std::string> command;
  std::istringstream compiler(GetEnvironmentValue("CXX"));
  for (std::string word; compiler >> word;) command.push_back(word);
  if (command.empty()) command = {"c++"};
  const std::string temporary = fmt::format("{}.{}.tmp", output.string(), getpid());
  const ScopeExit remove_temporary([&] { unlink(temporary.c_str()); });
  command.insert(command.end(), {"-O3", "-fPIC", "-shared", "-Wno-psabi", "-Wl,--as-needed,-z,defs",
                                 "-o", temporary});
  command.insert(command.end(), arguments.begin(), arguments.end());
  if (const Result<std::string> result = RunProgram({command}, {kNoTimeout}); !result.ok()) {
    return MakeError(ErrorCode::kIoError, "cannot compile the engine; CXX selects the compiler: {}",
                     result.status().message());
  }
  if (chmod(temporary.c_str(), S_IRWXU) != 0) return MakeSystemError("chmod " + temporary);
  if (rename(temporary.c_str(), output.c_str()) == 0) return {};
  return MakeSystemError("rename " + temporary);
}

Status BuildEngine(const std::filesystem::path& prefix) {
  const Result<std::string> version = ReadAdios2Version(prefix);
  ROSTRUM_RETURN_IF_ERROR(version);
  const Result<EnginePaths> paths = FindEnginePaths();
  ROSTRUM_RETURN_IF_ERROR(paths);
  ROSTRUM_RETURN_IF_ERROR(PreparePrivateDirectory(paths->output_directory.parent_path()));
  ROSTRUM_RETURN_IF_ERROR(PreparePrivateDirectory(paths->output_directory));

  const std::filesystem::path libraries = paths->installation / ROSTRUM_LIBRARY_DIRECTORY;
  std::vector<std::string> arguments{"-std=c++17",
                                     "-I",
                                     paths->source_directory.parent_path(),
                                     "-I",
                                     paths->installation / "include",
                                     "-isystem",
                                     prefix / "include"};
  // As one translation unit, the sources compile in half the time.
  for (const std::filesystem::path& source : paths->sources) {
    if (source.extension() != ".cc") continue;
    if (source.filename() != "engine.cc") arguments.emplace_back("-include");
    arguments.push_back(source);
  }
  // The program has loaded its own libadios2_core before the engine, which has no path to one.
  arguments.insert(arguments.end(), {FindCoreLibrary(prefix), libraries / "librostrum.so",
                                     "-Xlinker", "-rpath", "-Xlinker", libraries, "-ldl"});
  const std::filesystem::path engine =
      paths->output_directory / fmt::format("{}{}.so", kEngineFilePrefix, *version);
  ROSTRUM_RETURN_IF_ERROR(CompileLibrary(arguments, engine));
  ROSTRUM_RETURN_IF_ERROR(
      CompileLibrary({"-x", "c", paths->source_directory / "preload.c", "-ldl", "-pthread"},
                     paths->output_directory / kPreloadFileName));
  fmt::print("Built the engine for ADIOS2 {}: {}\n", *version, engine.string());
  return {};
}

// Refuses libraries that another user may have written. Fails with kNotFound if none is built.
Status CheckEngineDirectory(const std::filesystem::path& path) {
  ROSTRUM_RETURN_IF_ERROR(OpenPrivateDirectory(path.parent_path()));
  const Result<FileDescriptor> directory = OpenPrivateDirectory(path);
  ROSTRUM_RETURN_IF_ERROR(directory);
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (!entry.path().filename().string().starts_with(kEngineFilePrefix)) continue;
    if (entry.path().extension() != ".so") continue;  // A build may be running.
    ROSTRUM_RETURN_IF_ERROR(OpenTrustedFileAt(*directory, entry.path(), O_RDONLY));
  }
  return OpenTrustedFileAt(*directory, path / kPreloadFileName, O_RDONLY).status();
}

// Replaces this process, so that signals, standard input and the exit code are the command's own.
Status ExecuteWithEngine(std::vector<std::string> command,
                         const std::vector<std::string>& replaced_types) {
  const Result<EnginePaths> paths = FindEnginePaths();
  ROSTRUM_RETURN_IF_ERROR(paths);
  const Status status = CheckEngineDirectory(paths->output_directory);
  if (status.code() == ErrorCode::kNotFound) {
    return MakeError(ErrorCode::kNotFound,
                     "{:?} has no engine; run `rostrum adios2 build --prefix ADIOS2_PREFIX`",
                     paths->output_directory.string());
  }
  ROSTRUM_RETURN_IF_ERROR(status);
  std::string preload = paths->output_directory / kPreloadFileName;
  const std::string other_libraries = GetEnvironmentValue("LD_PRELOAD");
  if (other_libraries.find(preload) != std::string::npos) {
    preload = other_libraries;
  } else if (!other_libraries.empty()) {
    preload = other_libraries + ":" + preload;
  }
  // NOLINTBEGIN(concurrency-mt-unsafe)
  setenv("LD_PRELOAD", preload.c_str(), 1);
  setenv(kEngineDirectoryVariable, paths->output_directory.c_str(), 1);
  setenv(kReplacedTypesVariable, fmt::to_string(fmt::join(replaced_types, ",")).c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
  std::vector<char*> arguments;
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  execvp(arguments.front(), arguments.data());
  return MakeSystemError("run " + command.front());
}

}  // namespace

void AddAdios2Commands(CLI::App& app) {
  struct Arguments {
    std::string prefix;
    std::vector<std::string> replaced_types;
    std::vector<std::string> command;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& parent = *app.add_subcommand("adios2", "Run ADIOS2 programs on a space, unchanged");
  parent.require_subcommand(1);

  CLI::App& build = *parent.add_subcommand("build", "Compile the engine for an ADIOS2");
  build.add_option("--prefix", arguments->prefix, "Where the application's ADIOS2 is installed")
      ->required();
  SetAction(build, [arguments] { return BuildEngine(arguments->prefix); });

  CLI::App& run = *parent.add_subcommand("run", "Run a command with the engine type \"rostrum\"");
  run.add_option("--replace", arguments->replaced_types, "Also serve this engine type")
      ->transform(CLI::IsMember({"sst", "ssc", "dataman"}, CLI::ignore_case))
      ->allow_extra_args(false);
  run.add_option("COMMAND", arguments->command, "After --")->required();
  SetAction(run, [arguments] {
    return ExecuteWithEngine(arguments->command, arguments->replaced_types);
  });
}

}  // namespace rostrum

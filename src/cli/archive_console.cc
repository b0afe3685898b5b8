#include "cli/archive_console.h"

#include <memory>

#include "base/errors.h"
#include "base/units.h"
#include "console/interrupt.h"
#include "console/progress_bar.h"

namespace rostrum {

void AddThreadsOption(CLI::App& command, ArchiveOptions& options) {
  command
      .add_option("--threads", options.thread_count, "Number of large objects to copy at a time")
      ->check(CLI::Range(1U, 256U))
      ->capture_default_str();
}

void AddPinLimitOption(CLI::App& command, ArchiveOptions& options) {
  AddParsedOption(command, "--max-pinned", options.max_pinned_bytes, ParseSize,
                  "Retired replicas to keep for the copy (default: a quarter of the free capacity)")
      ->type_name("SIZE");
}

ArchiveOptions AttachToConsole(ArchiveOptions options, Duration request_timeout) {
  InstallInterruptHandler();
  options.call = {request_timeout, IsInterrupted};
  const auto bar = std::make_shared<ProgressBar>(options.path.string());
  options.on_progress = [bar](const ArchiveProgress& progress) {
    bar->SetProgress(progress.byte_count, progress.total_byte_count);
  };
  options.on_warning = [](const std::string& text) { fmt::print(stderr, "warning: {}\n", text); };
  return options;
}

}  // namespace rostrum

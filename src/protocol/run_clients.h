// Tells `rostrum run` which nodes have a client of its command on their host. The record is a file
// in the space directory, because it must outlast that host and the controller's leader.
#pragma once

#include <filesystem>
#include <string_view>

namespace rostrum {

// `run` is the value of ROSTRUM_RUN. The directory exists while `rostrum run` supervises that run,
// and has one empty file for each such node.
std::filesystem::path GetRunClientDirectory(const std::filesystem::path& space_path,
                                            std::string_view run);

// Does nothing unless $ROSTRUM_RUN names a run that is supervised.
void RecordRunClient(const std::filesystem::path& space_path, std::string_view node_name);
bool HasRunClient(const std::filesystem::path& directory, std::string_view node_name);

}  // namespace rostrum

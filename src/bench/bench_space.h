#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "console/command.h"
#include "launch/local_space.h"
#include "launch/shaped_network.h"

namespace rostrum {

struct BenchSpaceOptions {
  std::string space_path;  // An existing space. If it is empty, the benchmark starts `local`.
  LocalSpaceOptions local{.node_count = 8, .rack_count = 4};
  SpaceSettings settings;
  std::string history_directory;  // If it is empty, the history is temporary.
  uint64_t link_rate = 0;         // If it is not 0, each local node is a host of a ShapedNetwork.
};

void AddBenchSpaceOptions(CLI::App& command, BenchSpaceOptions& options);

// The space that a benchmark runs on, and the directory of its history. The destructor kills a
// local space and deletes the temporary files. Create it on the main thread: the kernel kills the
// nodes when that thread ends, even in a crash.
class BenchSpace {
 public:
  static Result<std::unique_ptr<BenchSpace>> Start(const BenchSpaceOptions& options);
  BenchSpace() = default;
  BenchSpace(const BenchSpace&) = delete;
  BenchSpace& operator=(const BenchSpace&) = delete;
  ~BenchSpace();

  const std::filesystem::path& path() const { return path_; }
  const std::filesystem::path& history_directory() const { return history_directory_; }
  // On the disk of a local space.
  const std::filesystem::path& temporary_directory() const { return temporary_directory_; }
  // Returns null for an existing space.
  LocalSpace* local_space() { return local_space_ ? &*local_space_ : nullptr; }
  // Returns null without a `link_rate`.
  const ShapedNetwork* network() const { return network_.get(); }

  // Asks `node`, or a node on this host if it is empty.
  Result<SpaceStatus> FetchStatus(const std::string& node = {}) const;

  // Deletes the files of a local node that has exited, and starts it again.
  Status ReplaceNode(const std::string& node);

  // Keeps the history and the node logs after destruction, and prints where they are.
  void KeepDiagnostics();

 private:
  Status StartLocalSpace(const BenchSpaceOptions& options);

  std::filesystem::path temporary_directory_;
  bool keeps_diagnostics_ = false;
  std::filesystem::path path_;
  std::filesystem::path history_directory_;
  std::unique_ptr<ShapedNetwork> network_;
  std::optional<LocalSpace> local_space_;
};

// Convert between the index and the name of a local node.
inline std::string GetNodeName(uint32_t node_index) { return "n" + std::to_string(node_index); }
inline uint32_t GetNodeIndex(const std::string& node_name) {
  return std::stoul(node_name.substr(1));
}
// Returns the nodes that are up, in the order n0, n1, ..., n10.
std::vector<NodeContact> ListUpNodes(const SpaceStatus& status);
bool LeadsShard(const SpaceStatus& status, const std::string& node);

}  // namespace rostrum

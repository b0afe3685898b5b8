#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/contact.h"
#include "protocol/space_settings.h"
#include "rostrum/status.h"

namespace rostrum {

// Returns `path`, or $ROSTRUM_SPACE if `path` is empty, as an absolute path.
Result<std::filesystem::path> ResolveSpacePath(std::string_view path);

// The directory that holds a space's settings, token and contact files. Methods block on the
// filesystem and are thread-safe.
class SpaceDirectory {
 public:
  // Returns kAlreadyExists if `path` holds a space.
  static Result<SpaceDirectory> Create(const std::filesystem::path& path,
                                       const SpaceSettings& settings);
  // Returns kNotFound if `path` does not hold a space yet.
  static Result<SpaceDirectory> Open(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  const SpaceSettings& settings() const { return settings_; }
  const SpaceToken& token() const { return token_; }

  // A contact file can outlive its process, so a contact is a hint until a handshake confirms it.
  Status WriteContact(const NodeContact& contact) const;
  Result<NodeContact> ReadContact(std::string_view node_name) const;
  // Lists the nodes that have a contact file, without reading those files. A non-empty `host`
  // selects the nodes of that host.
  Result<std::vector<std::string>> ListNodeNames(std::string_view host = {}) const;

 private:
  SpaceDirectory() = default;

  std::filesystem::path path_;
  SpaceSettings settings_;
  SpaceToken token_{};
};

}  // namespace rostrum

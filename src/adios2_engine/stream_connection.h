#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "adios2_engine/abi.h"
#include "rostrum/c.h"

namespace rostrum::adios2_engine {

inline constexpr const char* kDefaultReaderGroup = "adios2";

template <typename Handle>
using UniqueHandle = std::unique_ptr<Handle, void (*)(Handle*)>;

// The parameters of an IO. As in ADIOS2, names ignore case, and unknown ones are ignored. A getter
// throws std::invalid_argument for a malformed value.
class Parameters {
 public:
  explicit Parameters(const adios2::Params& parameters);

  std::optional<std::string> GetText(const std::string& name) const;
  std::optional<int64_t> GetInteger(const std::string& name) const;
  std::optional<double> GetSeconds(const std::string& name) const;  // Negative means no limit.
  std::optional<bool> GetFlag(const std::string& name) const;

 private:
  adios2::Params values_;
};

// What readers and writers share: one rank's client, and the stream that a file name stands for.
class StreamConnection {
 public:
  StreamConnection(const adios2::core::IO& io, const std::string& file_name,
                   const adios2::helper::Comm& communicator);

  const Parameters& parameters() const { return parameters_; }
  const adios2::helper::Comm& communicator() const { return communicator_; }
  const std::string& stream() const { return stream_; }
  rostrum_client* client() const { return client_.get(); }
  double open_timeout() const { return open_timeout_; }
  double timeout() const { return timeout_; }  // Of each call to the space.
  bool is_column_major() const { return is_column_major_; }

  // Throws std::runtime_error with `problem` and the file name.
  [[noreturn]] void ThrowError(const std::string& problem) const;
  void CheckStatus(rostrum_status status) const;
  // Collective. Runs `function` on rank 0, and gives every rank its result or its exception.
  std::string RunOnRoot(const std::function<std::string()>& function) const;
  // Collective. Runs `function` on every rank. If it throws on any rank, this throws on all.
  void RunOnAllRanks(const std::function<void()>& function) const;
  // Returns null if the stream does not exist.
  UniqueHandle<rostrum_stream_info> FindStream() const;

 private:
  const Parameters parameters_;
  const adios2::helper::Comm& communicator_;
  const std::string file_name_;
  const double open_timeout_;
  const double timeout_;
  const bool is_column_major_;
  std::string stream_;
  UniqueHandle<rostrum_client> client_{nullptr, rostrum_close_client};
};

}  // namespace rostrum::adios2_engine

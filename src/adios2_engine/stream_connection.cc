#include "adios2_engine/stream_connection.h"

#include <algorithm>
#include <cctype>
#include <exception>
#include <filesystem>
#include <sstream>
#include <stdexcept>

namespace rostrum::adios2_engine {
namespace {

constexpr double kDefaultOpenTimeoutSeconds = 60;
constexpr double kDefaultConnectTimeoutSeconds = 60;

std::string ToLowerCase(std::string text) {
  for (char& character : text) character = std::tolower(static_cast<unsigned char>(character));
  return text;
}

[[noreturn]] void ThrowParameterError(const std::string& name, const std::string& value,
                                      const std::string& expected) {
  throw std::invalid_argument("rostrum: parameter " + name + " is \"" + value + "\"; it must be " +
                              expected);
}

template <typename Number>
std::optional<Number> ParseNumber(const std::string& text) {
  std::istringstream input(text);
  input.imbue(std::locale::classic());
  Number number{};
  if (input >> number && (input >> std::ws).eof()) return number;
  return std::nullopt;
}

// Two names denote one stream exactly if they would denote one file.
std::string ConvertToStreamName(const std::string& file_name) {
  std::filesystem::path path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(file_name));
  if (!path.has_filename()) path = path.parent_path();
  std::string stream;
  for (const char character : path.relative_path().string()) {
    if (character == '/') {
      stream += ':';
    } else if (character == ':' || character == '*' || character == '%') {
      stream += character == ':' ? "%3A" : (character == '*' ? "%2A" : "%25");
    } else {
      stream += character;
    }
  }
  return stream;
}

}  // namespace

Parameters::Parameters(const adios2::Params& parameters) {
  for (const auto& [name, value] : parameters) values_[ToLowerCase(name)] = value;
}

std::optional<std::string> Parameters::GetText(const std::string& name) const {
  const auto entry = values_.find(ToLowerCase(name));
  return entry == values_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<int64_t> Parameters::GetInteger(const std::string& name) const {
  const std::optional<std::string> text = GetText(name);
  if (!text) return std::nullopt;
  if (const auto number = ParseNumber<int64_t>(*text)) return number;
  ThrowParameterError(name, *text, "an integer");
}

std::optional<double> Parameters::GetSeconds(const std::string& name) const {
  const std::optional<std::string> text = GetText(name);
  if (!text) return std::nullopt;
  const auto seconds = ParseNumber<double>(*text);
  if (!seconds) ThrowParameterError(name, *text, "a number of seconds");
  return *seconds < 0 ? ROSTRUM_NO_TIMEOUT : *seconds;
}

std::optional<bool> Parameters::GetFlag(const std::string& name) const {
  const std::optional<std::string> text = GetText(name);
  if (!text) return std::nullopt;
  const std::string word = ToLowerCase(*text);
  for (const char* true_word : {"true", "on", "yes", "1", "guided", "naive"}) {
    if (word == true_word) return true;
  }
  for (const char* false_word : {"false", "off", "no", "0", "sync"}) {
    if (word == false_word) return false;
  }
  ThrowParameterError(name, *text, "true or false");
}

StreamConnection::StreamConnection(const adios2::core::IO& io, const std::string& file_name,
                                   const adios2::helper::Comm& communicator)
    : parameters_(io.parameters),
      communicator_(communicator),
      file_name_(file_name),
      open_timeout_(parameters_.GetSeconds("OpenTimeoutSecs").value_or(kDefaultOpenTimeoutSeconds)),
      timeout_(parameters_.GetSeconds("CallTimeoutSecs").value_or(ROSTRUM_NO_TIMEOUT)),
      is_column_major_(io.array_order == adios2::ArrayOrdering::ColumnMajor) {
  stream_ = RunOnRoot([&] {
    const std::optional<std::string> stream = parameters_.GetText("Stream");
    return stream ? *stream : ConvertToStreamName(file_name);
  });
  RunOnAllRanks([&] {
    rostrum_client* client = nullptr;
    CheckStatus(rostrum_connect(parameters_.GetText("Space").value_or("").c_str(),
                                parameters_.GetText("Node").value_or("").c_str(),
                                timeout_ < 0 ? kDefaultConnectTimeoutSeconds : timeout_, &client));
    client_.reset(client);
  });
}

void StreamConnection::ThrowError(const std::string& problem) const {
  throw std::runtime_error("rostrum: \"" + file_name_ + "\": " + problem);
}

void StreamConnection::CheckStatus(rostrum_status status) const {
  if (status != ROSTRUM_OK) ThrowError(rostrum_get_error_message());
}

std::string StreamConnection::RunOnRoot(const std::function<std::string()>& function) const {
  constexpr char kResultTag = 'R';
  constexpr char kErrorTag = 'E';
  std::string message;
  if (communicator_.Rank() == 0) {
    try {
      message = kResultTag + function();
    } catch (const std::exception& error) {
      message = kErrorTag + std::string(error.what());
    }
  }
  message = communicator_.BroadcastValue(message, 0);
  if (message.front() == kErrorTag) throw std::runtime_error(message.substr(1));
  return message.substr(1);
}

void StreamConnection::RunOnAllRanks(const std::function<void()>& function) const {
  std::exception_ptr own_error;
  std::string message;
  try {
    function();
  } catch (const std::exception& error) {
    own_error = std::current_exception();
    message = error.what();
  }
  const size_t failed_rank = AllGatherBytes(communicator_, own_error ? 1 : 0).find(char{1});
  if (failed_rank == std::string::npos) return;
  message = communicator_.BroadcastValue(message, static_cast<int>(failed_rank));
  if (own_error) std::rethrow_exception(own_error);
  throw std::runtime_error(message + " (on rank " + std::to_string(failed_rank) + ")");
}

UniqueHandle<rostrum_stream_info> StreamConnection::FindStream() const {
  rostrum_stream_info* info = nullptr;
  const rostrum_status status = rostrum_get_stream(client(), stream_.c_str(), timeout_, &info);
  if (status != ROSTRUM_NOT_FOUND) CheckStatus(status);
  return {info, rostrum_free_stream_info};
}

}  // namespace rostrum::adios2_engine

#include "launch/resolve_endpoint.h"

#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <charconv>

#include "base/errors.h"

namespace rostrum {

Result<std::vector<Endpoint>> ResolveEndpoints(const std::string& text) {
  const size_t colon_index = text.rfind(':');
  const char* const end = text.data() + text.size();
  uint16_t port = 0;
  if (colon_index == std::string::npos ||
      std::from_chars(&text[colon_index + 1], end, port).ptr != end || port == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "address {:?} must be HOST:PORT with a port from 1 to 65535", text);
  }
  const std::string host =
      boost::trim_copy_if(text.substr(0, colon_index), boost::is_any_of("[] "));
  boost::asio::io_context context;
  boost::system::error_code error;
  std::vector<Endpoint> endpoints;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host, "", error)) {
    endpoints.push_back({entry.endpoint().address().to_string(), port});
  }
  if (!error) return endpoints;
  return MakeError(ErrorCode::kInvalidArgument, "resolve host {:?}: {}", host, error.message());
}

}  // namespace rostrum

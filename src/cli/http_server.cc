#include "cli/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <cstdio>
#include <list>
#include <memory>

#include "base/errors.h"

namespace rostrum {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMaxConnections = 128;
constexpr std::chrono::seconds kTransferTimeout(10);

class ConnectionHandler;

struct HandlerPool {
  size_t accepting_count = 0;
  std::list<ConnectionHandler*> reading_handlers;  // The oldest connection is first.
};

// Serves one connection at a time, with one request each. Beast bounds the size of a request.
class ConnectionHandler {
 public:
  ConnectionHandler(tcp::acceptor& acceptor, const HttpResource& resource, HandlerPool& pool)
      : acceptor_(acceptor), resource_(resource), pool_(pool), stream_(acceptor.get_executor()) {}

  void AcceptConnection() {
    stream_.close();
    buffer_.clear();
    request_ = {};
    ++pool_.accepting_count;
    acceptor_.async_accept(stream_.socket(), [this](error_code) {
      // Idle connections must not take every handler.
      if (--pool_.accepting_count == 0 && !pool_.reading_handlers.empty()) {
        pool_.reading_handlers.front()->stream_.close();
        pool_.reading_handlers.pop_front();
      }
      ReadRequest();
    });
  }

 private:
  void ReadRequest() {
    stream_.expires_after(kTransferTimeout);
    pool_.reading_handlers.push_back(this);
    http::async_read(stream_, buffer_, request_, [this](error_code error, size_t) {
      pool_.reading_handlers.remove(this);
      error ? AcceptConnection() : WriteResponse();
    });
  }

  void WriteResponse() {
    const auto path = request_.target().substr(0, request_.target().find('?'));
    const bool is_found = request_.method() == http::verb::get && path == resource_.path;
    response_ = {is_found ? http::status::ok : http::status::not_found, request_.version()};
    response_.set(http::field::content_type, resource_.content_type);
    response_.keep_alive(false);
    if (is_found) response_.body() = resource_.get_body();
    response_.prepare_payload();
    stream_.expires_after(kTransferTimeout);
    http::async_write(stream_, response_, [this](error_code, size_t) { AcceptConnection(); });
  }

  tcp::acceptor& acceptor_;
  const HttpResource& resource_;
  HandlerPool& pool_;
  boost::beast::tcp_stream stream_;
  boost::beast::flat_buffer buffer_;
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

}  // namespace

Status ServeHttp(const Endpoint& endpoint, const HttpResource& resource) {
  boost::asio::io_context context;
  tcp::acceptor acceptor(context);
  try {
    acceptor =
        tcp::acceptor(context, {boost::asio::ip::make_address(endpoint.address), endpoint.port});
  } catch (const boost::system::system_error& error) {
    return MakeError(ErrorCode::kIoError, "listen on address {:?}, port {}: {}", endpoint.address,
                     endpoint.port, error.code().message());
  }
  const tcp::endpoint bound = acceptor.local_endpoint();
  fmt::print("Serving http://{}:{}{}\n",
             bound.address().is_v6() ? "[" + endpoint.address + "]" : endpoint.address,
             bound.port(), resource.path);
  std::fflush(stdout);
  HandlerPool pool;
  std::array<std::unique_ptr<ConnectionHandler>, kMaxConnections> handlers;
  for (std::unique_ptr<ConnectionHandler>& handler : handlers) {
    handler = std::make_unique<ConnectionHandler>(acceptor, resource, pool);
    handler->AcceptConnection();
  }
  context.run();
  return {};
}

}  // namespace rostrum

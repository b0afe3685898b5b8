#include "client/connection/silence_detector.h"

#include <sys/socket.h>

#include <filesystem>
#include <fstream>

namespace rostrum::client {

bool IsLocalNodeRunnable(int socket) {
  ucred node{};  // The pid stays 0 for a TCP socket, and for a node outside this PID namespace.
  socklen_t size = sizeof(node);
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &node, &size);
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", node.pid), error),
       end;
       thread != end; thread.increment(error)) {
    std::string line;
    std::getline(std::ifstream(thread->path() / "stat"), line);
    if (line.find(" (data) R ") != std::string::npos) return true;
  }
  return false;
}

}  // namespace rostrum::client

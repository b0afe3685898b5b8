#include "net/listen_address.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <array>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <fstream>
#include <tuple>

#include "base/errors.h"
#include "base/scope_exit.h"

namespace rostrum {
namespace {

namespace ip = boost::asio::ip;

// Returns an empty string if there is no IPv4 default route.
std::string FindDefaultInterface() {
  std::ifstream routes("/proc/thread-self/net/route");
  std::string interface;
  std::string destination;
  std::string other_columns;
  while (routes >> interface >> destination && std::getline(routes, other_columns)) {
    if (destination == "00000000") return interface;
  }
  return "";
}

bool IsInSubnet(const ip::address& address, const std::string& subnet) {
  boost::system::error_code error;
  if (address.is_v4()) {
    const ip::network_v4 network = ip::make_network_v4(subnet, error);
    return !error &&
           ip::network_v4(address.to_v4(), network.prefix_length()).network() == network.network();
  }
  const ip::network_v6 network = ip::make_network_v6(subnet, error);
  return !error &&
         ip::network_v6(address.to_v6(), network.prefix_length()).network() == network.network();
}

auto GetPreference(const InterfaceAddress& choice) {
  const ip::address address = ip::make_address(choice.address);
  return std::tuple(!address.is_loopback(), address.is_v4(), choice.has_default_route);
}

}  // namespace

Result<std::vector<InterfaceAddress>> ListInterfaceAddresses() {
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return MakeSystemError("list the network interfaces");
  const ScopeExit free_entries([entries] { freeifaddrs(entries); });
  const std::string default_interface = FindDefaultInterface();
  std::vector<InterfaceAddress> choices;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> text{};
    if (entry->ifa_addr == nullptr || (entry->ifa_flags & IFF_UP) == 0 ||
        getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), text.data(), text.size(), nullptr, 0,
                    NI_NUMERICHOST) != 0) {
      continue;
    }
    const std::string address = text.data();
    const bool is_link_local = address.find('%') != std::string::npos;
    if (is_link_local) continue;
    choices.push_back({entry->ifa_name, address, entry->ifa_name == default_interface});
  }
  return choices;
}

Result<std::string> SelectListenAddress(const std::string& listen,
                                        const std::vector<InterfaceAddress>& choices) {
  boost::system::error_code parse_error;
  const ip::address exact_address = ip::make_address(listen, parse_error);
  // The loopback interface answers for all of 127.0.0.0/8, and lists only one address.
  if (!parse_error && exact_address.is_loopback()) return exact_address.to_string();

  const InterfaceAddress* best = nullptr;
  std::vector<std::string> descriptions;
  for (const InterfaceAddress& choice : choices) {
    const ip::address address = ip::make_address(choice.address);
    const bool is_match = listen.empty() || listen == choice.interface ||
                          address == exact_address || IsInSubnet(address, listen);
    if (is_match && (best == nullptr || GetPreference(choice) > GetPreference(*best))) {
      best = &choice;
    }
    descriptions.push_back(fmt::format("{} ({})", choice.interface, choice.address));
  }
  if (best != nullptr) return best->address;
  return MakeError(ErrorCode::kInvalidArgument,
                   "--listen {:?} matches no interface, subnet or address of this host; the "
                   "choices are {}",
                   listen, fmt::join(descriptions, ", "));
}

}  // namespace rostrum

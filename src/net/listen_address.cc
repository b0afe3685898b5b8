#include "net/listen_address.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netdb.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <fstream>
#include <iterator>
#include <sstream>
#include <tuple>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/scope_exit.h"

namespace rostrum {
namespace {

namespace ip = boost::asio::ip;

// IFF_LOWER_UP of <linux/if.h>, which conflicts with <net/if.h>. IFF_RUNNING lags it by a second.
constexpr unsigned kLowerUpFlag = 1U << 16;

using RouteColumns = std::vector<std::string>;

std::vector<RouteColumns> ReadRoutes(const char* path) {
  std::ifstream file(path);
  std::vector<RouteColumns> routes;
  for (std::string line; std::getline(file, line);) {
    std::istringstream columns(line);
    routes.emplace_back(std::istream_iterator<std::string>(columns),
                        std::istream_iterator<std::string>());
  }
  return routes;
}

// Returns the interfaces of the default routes: those of IPv4 first, each family by metric.
std::vector<std::string> ListDefaultInterfaces() {
  std::vector<std::string> interfaces;
  for (const RouteColumns& route : ReadRoutes("/proc/thread-self/net/route")) {
    constexpr size_t kMaskColumn = 7;
    if (route.size() > kMaskColumn && route[kMaskColumn] == "00000000")
      interfaces.push_back(route.front());
  }
  for (const RouteColumns& route : ReadRoutes("/proc/thread-self/net/ipv6_route")) {
    constexpr size_t kPrefixLengthColumn = 1;
    // An `unreachable` route is listed on the loopback interface.
    if (route.size() > kPrefixLengthColumn && route[kPrefixLengthColumn] == "00" &&
        route.back() != "lo") {
      interfaces.push_back(route.back());
    }
  }
  return interfaces;
}

// /sys/class/net would describe the namespace of the mount, and not that of this thread.
bool IsBridgeOrDummy(const char* interface) {
  const FileDescriptor control_socket(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  std::string_view(interface).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&info);
  if (ioctl(control_socket.get(), SIOCETHTOOL, &request) != 0) return false;
  const std::string_view driver = info.driver;
  return driver == "bridge" || driver == "dummy";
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
  return std::tuple(!address.is_loopback(), choice.has_carrier, choice.has_default_route,
                    !choice.is_bridge_or_dummy, !IsInSubnet(address, "169.254.0.0/16"),
                    address.is_v4());
}

}  // namespace

Result<std::vector<InterfaceAddress>> ListInterfaceAddresses() {
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return MakeSystemError("list the network interfaces");
  const ScopeExit free_entries([entries] { freeifaddrs(entries); });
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
    choices.push_back({.interface = entry->ifa_name,
                       .address = address,
                       .has_carrier = (entry->ifa_flags & kLowerUpFlag) != 0,
                       .is_bridge_or_dummy = IsBridgeOrDummy(entry->ifa_name)});
  }
  for (const std::string& interface : ListDefaultInterfaces()) {
    for (InterfaceAddress& choice : choices)
      choice.has_default_route = choice.interface == interface && choice.has_carrier;
    if (std::ranges::any_of(choices, &InterfaceAddress::has_default_route)) break;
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

Result<std::vector<std::string>> SelectListenAddresses(
    const std::string& listen, const std::vector<InterfaceAddress>& choices) {
  constexpr size_t kMaxAdapterCount = 16;
  std::vector<std::string> elements;
  boost::split(elements, listen, [](char character) { return character == ','; });
  if (elements.size() > kMaxAdapterCount) {
    return MakeError(ErrorCode::kInvalidArgument, "--listen has {} elements, and the limit is {}",
                     elements.size(), kMaxAdapterCount);
  }
  std::vector<std::string> addresses;
  for (std::string& element : elements) {
    boost::trim(element);
    if (element.empty() && !listen.empty())
      return MakeError(ErrorCode::kInvalidArgument, "--listen {:?} has an empty element", listen);
    Result<std::string> address = SelectListenAddress(element, choices);
    ROSTRUM_RETURN_IF_ERROR(address);
    if (std::ranges::count(addresses, *address) > 0) {
      return MakeError(ErrorCode::kInvalidArgument, "--listen {:?} selects the address {} twice",
                       listen, *address);
    }
    addresses.push_back(std::move(*address));
  }
  return addresses;
}

}  // namespace rostrum

// Chooses the address on which a node listens, and from which it connects.
#pragma once

#include <string>
#include <vector>

#include "rostrum/status.h"

namespace rostrum {

struct InterfaceAddress {
  std::string interface;
  std::string address;  // Numeric, IPv4 or IPv6.
  bool has_default_route = false;
};

// Lists the addresses of the interfaces that are up, except link-local IPv6 addresses.
Result<std::vector<InterfaceAddress>> ListInterfaceAddresses();

// `listen` is an interface, a CIDR subnet, an address, or empty to match all of `choices`. Among
// the matches it prefers non-loopback, then IPv4, then the default route. An error lists `choices`.
Result<std::string> SelectListenAddress(const std::string& listen,
                                        const std::vector<InterfaceAddress>& choices);

}  // namespace rostrum

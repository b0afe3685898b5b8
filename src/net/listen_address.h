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
  bool has_carrier = true;
  bool is_bridge_or_dummy = false;  // Such as docker0, whose address other hosts rarely reach.
};

// Lists the addresses of the interfaces that are up, except link-local IPv6 addresses.
Result<std::vector<InterfaceAddress>> ListInterfaceAddresses();

// `listen` is an interface, a CIDR subnet, an address, or empty to match all of `choices`. Among
// the matches it prefers, in this order: not loopback, a carrier, the default route, not a bridge
// or dummy, not link-local, and IPv4. An error lists `choices`.
Result<std::string> SelectListenAddress(const std::string& listen,
                                        const std::vector<InterfaceAddress>& choices);
// Selects an address for each element of the comma-separated `listen`.
Result<std::vector<std::string>> SelectListenAddresses(
    const std::string& listen, const std::vector<InterfaceAddress>& choices);

}  // namespace rostrum

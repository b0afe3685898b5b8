#include "net/listen_address.h"

#include <gmock/gmock.h>

namespace rostrum {
namespace {

Result<std::string> SelectAddress(const std::string& listen) {
  return SelectListenAddress(listen, {{"lo", "127.0.0.1"},
                                      {"ib0", "fd00::7"},
                                      {"ib0", "10.1.2.3"},
                                      {"eth0", "192.168.0.9", /*has_default_route=*/true}});
}

TEST(ListenAddressTest, SelectsByDefaultRouteInterfaceSubnetOrAddress) {
  EXPECT_EQ(*SelectAddress(""), "192.168.0.9");
  EXPECT_EQ(*SelectAddress("ib0"), "10.1.2.3");
  EXPECT_EQ(*SelectAddress("10.1.0.0/16"), "10.1.2.3");
  EXPECT_EQ(*SelectAddress("fd00::/64"), "fd00::7");
  EXPECT_EQ(*SelectAddress("fd00:0::7"), "fd00::7");
  EXPECT_EQ(*SelectAddress("127.0.0.2"), "127.0.0.2");
}

TEST(ListenAddressTest, AvoidsAddressesThatOtherHostsCannotReach) {
  const std::vector<InterfaceAddress> unreachable = {
      {"docker0", "172.17.0.1", false, /*has_carrier=*/false, /*is_bridge_or_dummy=*/true},
      {"virbr0", "192.168.122.1", false, /*has_carrier=*/true, /*is_bridge_or_dummy=*/true},
      {"eth1", "10.9.0.2", false, /*has_carrier=*/false},
      {"usb0", "169.254.1.2"}};
  for (const char* address : {"10.1.2.3", "fd00::7"}) {
    std::vector<InterfaceAddress> choices = unreachable;
    choices.push_back({"ib0", address});
    EXPECT_EQ(*SelectListenAddress("", choices), address);
  }
  EXPECT_EQ(*SelectListenAddress("docker0", unreachable), "172.17.0.1");
}

TEST(ListenAddressTest, ErrorListsTheChoices) {
  for (const char* listen : {"ib1", "10.2.0.0/16", "10.1.2.4", "10.1.0.0/99", "0.0.0.0"}) {
    const Result<std::string> address = SelectAddress(listen);
    EXPECT_EQ(address.code(), ErrorCode::kInvalidArgument) << listen;
    EXPECT_THAT(address.status().message(), testing::HasSubstr("ib0 (10.1.2.3), eth0"));
  }
}

}  // namespace
}  // namespace rostrum

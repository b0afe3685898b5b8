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

TEST(ListenAddressTest, SelectsAnAddressForEachElementOfAList) {
  const auto select_addresses = [](const std::string& listen) {
    return SelectListenAddresses(listen, {{"hsn0", "10.0.0.1"}, {"hsn1", "10.1.0.1"}});
  };
  EXPECT_THAT(*select_addresses("hsn1, 10.0.0.0/16"), testing::ElementsAre("10.1.0.1", "10.0.0.1"));
  EXPECT_THAT(*select_addresses(""), testing::ElementsAre("10.0.0.1"));
  for (const auto& [listen, expected_text] : std::vector<std::pair<std::string, std::string>>{
           {"hsn0,hsn2", R"("hsn2" matches no interface)"},
           {"hsn0,", "has an empty element"},
           {"hsn0,10.0.0.1", "selects the address 10.0.0.1 twice"},
           {std::string(16, ','), "has 17 elements, and the limit is 16"}}) {
    EXPECT_THAT(select_addresses(listen).status().message(), testing::HasSubstr(expected_text));
  }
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

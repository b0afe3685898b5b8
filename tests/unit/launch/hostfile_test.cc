#include "launch/hostfile.h"

#include <gmock/gmock.h>

#include "launch/slurm.h"

namespace rostrum {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(HostfileTest, ToleratesEditorsAndMpiSyntax) {
  EXPECT_THAT(
      *ParseHostfile("\xef\xbb\xbf# hosts\r\n\r\n h1\tr1 # first\r\nH1 r1\nh2:32 r2\n"
                     "h3 slots=4 max_slots=8 r3\nfe80::1"),
      ElementsAre(Host{"h1", "r1"}, Host{"h2", "r2"}, Host{"h3", "r3"}, Host{"fe80::1", ""}));
}

TEST(HostfileTest, NamesTheInvalidLine) {
  for (const char* line :
       {"-oProxyCommand", "h2,r1", "h[2-9]", "h2 h3 h4", "h1 r2", "h2 R1", "h2 r1;"}) {
    EXPECT_THAT(ParseHostfile(std::string("h1 r1\n") + line).status().message(),
                HasSubstr("line 2"))
        << line;
  }
  EXPECT_THAT(ParseHostfile("# empty\n").status().message(), HasSubstr("no host"));
}

TEST(HostfileTest, ABareNumberIsNotARack) {
  EXPECT_THAT(*ParseHostfile("cn1 32\ncn2 32 r1\ncn3 rack=7"),
              ElementsAre(Host{"cn1", ""}, Host{"cn2", "r1"}, Host{"cn3", "7"}));
  EXPECT_THAT(ParseHostfile("cn1 32\ncn2 64").status().message(), HasSubstr("slots=64 or rack=64"));
}

TEST(SlurmTest, HostsThatShareAnyLeafSwitchAreOneRack) {
  std::vector<Host> hosts = {{"h1"}, {"h2"}, {"h3"}, {"h4"}, {"h5"}};
  AssignRacks({{"a.ib", {"h1", "h9"}},
               {"b.ib", {"h2", "h3"}},
               {"c.ib", {"h3", "h1"}},
               {"d.ib", {"h4", "h9"}}},
              hosts);
  EXPECT_THAT(hosts, ElementsAre(Host{"h1", "a.ib"}, Host{"h2", "a.ib"}, Host{"h3", "a.ib"},
                                 Host{"h4", "d.ib"}, Host{"h5", ""}));
}

}  // namespace
}  // namespace rostrum

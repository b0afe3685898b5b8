#include "launch/run/mpirun_arguments.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

TEST(MpirunArgumentsTest, FindsTheHostOptionsOfMpirun) {
  EXPECT_TRUE(SelectsMpiHosts({"mpirun", "-n", "3", "-H", "h1,h2", "sh"}));
  EXPECT_TRUE(SelectsMpiHosts({"mpirun", "--mca", "plm_rsh_agent", "sh", "--hostfile", "f", "sh"}));
  EXPECT_TRUE(SelectsMpiHosts({"mpirun", "--map-by", "node", "--host=h1", "sh"}));
  EXPECT_TRUE(SelectsMpiHosts({"mpirun", "-n", "1", "sh", ":", "-host", "h1", "sh"}));
}

TEST(MpirunArgumentsTest, IgnoresTheArgumentsOfTheProgram) {
  EXPECT_FALSE(SelectsMpiHosts({"mpirun", "-n", "3", "./absent", "-f", "input"}));
  EXPECT_FALSE(SelectsMpiHosts({"mpirun", "--oversubscribe", "sh", "--db-host", "h1"}));
  EXPECT_FALSE(SelectsMpiHosts({"mpirun", "-wdir", "/bin", "--oversubscribe", "./sh", "-f", "x"}));
  EXPECT_FALSE(SelectsMpiHosts({"mpirun", "/bin/sh", "-H", "1"}));
}

}  // namespace
}  // namespace rostrum

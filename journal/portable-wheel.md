# A portable wheel

**Problem.** The wheel needed the build host's glibc 2.36 and libstdc++ 12. Clusters with RHEL 8 have 2.28 and 8.

| Question | Options | Choice |
| --- | --- | --- |
| The toolchain | The manylinux container; conda-forge's g++ 12 with its 2.28 sysroot | conda-forge, which needs neither root nor a container runtime, and which `environment.yml` already describes |
| libstdc++ | Bundle it; link it statically | Statically, with its symbols private. A bundled one has the soname of the application's, so only one of them would load. |
| fmt, spdlog, toml++ | conda's shared builds; their headers | The headers, because the shared builds would need the newer libstdc++ again |
| Python versions | One `abi3` wheel; one each | One each, because nanobind's stable ABI begins with 3.12. They share a build directory: the first takes 23 core-minutes, and each further one under 2. |

**What failed.** conda's compiler adds its own directory to the run path of every binary, which also made CMake find two copies of ISA-L; the build uses the built-in specs instead. Then the
campaign crashed in `free`. conda-forge's jemalloc 5.3.0 does not export `aligned_alloc`, so glibc allocated what jemalloc freed. Replacing the project's only call was the wrong fix: Boost.Asio has another. The executable now defines the function.
Any build from `environment.yml` had this crash, and the earlier test of the wheel, with one put and one get from Python, did not reach it.

**Test.** `make test-wheel` installs each wheel offline, runs a campaign, and runs the C example under the loader and libraries of glibc 2.28. It takes too long for CI, which tests `make host-wheel`.

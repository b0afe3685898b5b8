# The compilers and libraries that build Rostrum without root. See docs/install.md.
# The versions are close to those of Debian 12, with which the tests run.
name: rostrum
channels:
  - conda-forge
dependencies:
  - cli11=2.3
  - cmake=3
  - fmt=9
  - gcc_linux-64=12
  - gxx_linux-64=12
  - isa-l
  - jemalloc
  - libboost-devel=1.82
  - libsodium
  - ninja
  - nlohmann_json
  - pip
  - pkg-config
  - python=3.12
  - spdlog=1.11
  - sysroot_linux-64=2.28
  - tomlplusplus

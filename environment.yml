# The compilers and libraries that build Rostrum without root. See docs/install.md.
name: rostrum
channels:
  - conda-forge
dependencies:
  - cli11
  - cmake>=3.25
  - fmt
  - gcc_linux-64=12
  - gxx_linux-64=12
  - isa-l
  - libboost-devel>=1.81
  - libsodium
  - ninja
  - nlohmann_json
  - pip
  - pkg-config
  - python>=3.10
  - spdlog
  - sysroot_linux-64=2.28
  - tomlplusplus

# Entry points for a Debian 12 machine. Each target installs what it needs.

PRESET ?= release
# A compiler process needs up to 1.5 GB.
BYTES_PER_JOB ?= 1500000000
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { limit = int($$2 * 1000 / $(BYTES_PER_JOB)) + 1; \
  print (limit < cores ? limit : cores) }' /proc/meminfo)
# With a cluster test on every core, the cores are saturated, and the tests run in real time.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
# `check` and `test-repeat` select what differs from this commit.
SINCE ?= HEAD

BUILD_PACKAGES = g++ ccache mold cmake ninja-build pkg-config libboost1.81-dev libcli11-dev libfmt-dev \
  libisal-dev libjemalloc-dev libsodium-dev libspdlog-dev libtomlplusplus-dev nlohmann-json3-dev \
  libgmock-dev libgtest-dev python3-dev python3-venv git ca-certificates
TEST_PACKAGES = iproute2 procps openssh-client libwrap0 slurm-client slurmctld slurmd \
  gfortran openmpi-bin liblammps-dev python3-lammps python3-mpi4py python3-torch python3-pandas nftables
FUZZ_PACKAGES = clang-16 libclang-rt-16-dev
LINT_PACKAGES = clang-format-16 clang-tidy-16 clang-tools-16

# Checkouts in different directories share the compiler cache.
export CCACHE_BASEDIR = $(CURDIR)
export CCACHE_NOHASHDIR = 1

.PHONY: build build-deps deps all-deps print-jobs demo check test test-unit test-cluster test-large \
  test-repeat fuzz lint format clean wheel host-wheel test-wheel adios2-deps lint-adios2 test-adios2
.NOTPARALLEL:

build: build-deps
	cmake --preset $(PRESET) --log-level=WARNING
	cmake --build --preset $(PRESET) --parallel $(JOBS) $(if $(TARGET),--target $(TARGET)) -- -k 0

build-deps:
	@scripts/install-packages.sh $(BUILD_PACKAGES)

deps: .venv/requirements-dev.txt .venv/requirements-torch.txt
	@scripts/install-packages.sh $(TEST_PACKAGES) $(LINT_PACKAGES)

all-deps: deps build/sshd
	@scripts/install-packages.sh $(FUZZ_PACKAGES)

print-jobs:
	@echo $(JOBS)

# The copy records what the environment was built from.
.venv/requirements-dev.txt: requirements-dev.txt | build-deps
	test -x .venv/bin/pip || python3 -m venv .venv
	.venv/bin/pip install --quiet --requirement $<
	cp $< $@

# Lightning, for Debian's interpreter and its PyTorch.
.venv/requirements-torch.txt: requirements-torch.txt | .venv/requirements-dev.txt
	rm -rf .venv/torch-packages
	.venv/bin/pip install --quiet --no-deps --target .venv/torch-packages --requirement $<
	cp $< $@

demo: TARGET = rostrum_executable
demo: build
	@scripts/demo.sh build/$(PRESET)/bin/rostrum

# The launcher tests run sshd in a private network. Installing it would open a port on this machine.
build/sshd: | deps
	rm -rf $@.tmp && mkdir -p $@.tmp
	-cd $@.tmp && apt-get download -qq openssh-server && dpkg-deb --extract *.deb . && \
	  mv usr/sbin/sshd ..
	rm -rf $@.tmp

check: deps
	scripts/check_change.py --since $(SINCE) --jobs $(JOBS)

test-repeat: deps
	scripts/check_change.py --since $(SINCE) --jobs $(JOBS) --repeat 20

test: deps build test-unit test-cluster

test-unit: deps
	$(MAKE) build TARGET=test_programs
	ctest --preset $(PRESET) --parallel $(JOBS) --progress --output-junit ../logs/ctest-$(PRESET).xml

# The tests always import the Python package of the release build.
test-cluster: deps build build/sshd
	$(if $(filter release,$(PRESET)),,$(MAKE) build PRESET=release TARGET=_native)
	ROSTRUM_TEST_PRESET=$(PRESET) .venv/bin/pytest --numprocesses $(TEST_JOBS) -m 'not large' \
	  --junit-xml build/logs/pytest-$(PRESET).xml $(TESTS)

test-large: deps build build/sshd
	.venv/bin/pytest -m large $(TESTS)

FUZZ_SECONDS ?= 5
fuzz: build-deps
	@scripts/install-packages.sh $(FUZZ_PACKAGES)
	cmake --preset fuzz --log-level=WARNING
	cmake --build build/fuzz --parallel $(JOBS) --target fuzzers -- -k 0
	printf '%s\n' build/fuzz/bin/*_fuzzer | xargs -P $(JOBS) -n 1 scripts/fuzz.sh $(FUZZ_SECONDS)

wheel: .venv/requirements-dev.txt
	.venv/bin/python scripts/build_wheels.py --jobs $(JOBS) $(PYTHON_VERSIONS)

# With the options of the release preset, the compiler cache has the objects of `make build`.
host-wheel: .venv/requirements-dev.txt
	rm -rf dist build/wheel
	CXX=c++ SKBUILD_BUILD_DIR=build/wheel CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) \
	  CMAKE_ARGS="-DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DROSTRUM_WARNINGS_AS_ERRORS=ON \
	  '-DCMAKE_CXX_FLAGS_RELEASE=-O2 -g1 -DNDEBUG'" .venv/bin/pip wheel --quiet --wheel-dir dist .

test-wheel: wheel build
	.venv/bin/pytest tests/cluster/test_wheel.py

# Each is a file in tests/adios2_engine/environments. "warpx" is optional, and needs 1.2 GB more.
ADIOS2_ENVIRONMENTS ?= 2.11-mpich 2.12-openmpi 2.12-serial

build/adios2/%/packages.txt: tests/adios2_engine/environments/%.txt
	@command -v micromamba >/dev/null || { echo "The ADIOS2 tests need micromamba in PATH, to" \
	  "install ADIOS2 from conda-forge; see https://mamba.readthedocs.io" >&2; exit 1; }
	rm -rf $(@D)
	micromamba create --quiet --yes --root-prefix $(CURDIR)/build/adios2/cache \
	  --prefix $(CURDIR)/$(@D) --override-channels --channel conda-forge --file $<
	cp $< $@

adios2-deps: deps $(ADIOS2_ENVIRONMENTS:%=build/adios2/%/packages.txt)

# The engine is not part of the CMake build, because it needs the headers of an ADIOS2.
lint-adios2: deps build/adios2/2.12-openmpi/packages.txt
	clang-tidy-16 --quiet src/adios2_engine/preload.c --
	git ls-files '*adios2*/*.cc' | xargs -P $(JOBS) -I{} nice clang-tidy-16 --quiet {} -- \
	  -std=c++17 -DADIOS2_USE_MPI -Isrc -Iinclude -isystem build/adios2/2.12-openmpi/include

test-adios2: adios2-deps build
	ROSTRUM_TEST_ADIOS2="$(ADIOS2_ENVIRONMENTS)" .venv/bin/pytest tests/adios2_engine \
	  --numprocesses $(words $(ADIOS2_ENVIRONMENTS)) --dist loadgroup \
	  --junit-xml build/logs/pytest-adios2.xml $(TESTS)

lint: deps
	cmake --preset release -B build/lint --log-level=WARNING
	scripts/lint.py --jobs $(JOBS) $(FILES)

format: deps
	scripts/lint.py --fix $(FILES)

clean:
	rm -rf build dist

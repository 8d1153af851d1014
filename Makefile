# Each goal first installs the Debian packages that it lacks. `make help` lists the goals.

JOBS ?= $(shell nproc)
# How many goals `make test` runs at once. Each needs 8 cores and 24 GB to itself.
LANES ?= $(shell awk '/^MemTotal/ { n = $$2 / 24e6; if (n > $(JOBS) / 8) n = $(JOBS) / 8; \
                                    print (n < 1 ? 1 : int(n)) }' /proc/meminfo)
PREFIX ?= /usr/local
SEEDS ?= 100000
# With these, the builds made by pip and in other folders find the same entries in ccache.
export CXX
export CCACHE_BASEDIR := $(CURDIR)
export CMAKE_BUILD_PARALLEL_LEVEL := $(JOBS)
export CMAKE_CXX_COMPILER_LAUNCHER := ccache
export CMAKE_GENERATOR := Ninja
export PIP_DISABLE_PIP_VERSION_CHECK := 1

folders := $(wildcard bench examples include python src tests)
sources = $(shell find $(folders) -name '*.cc' -o -name '*.h')
compile_packages := packages.txt $(wildcard src/*/packages.txt bench/packages.txt)
package_files := pyproject.toml CMakeLists.txt $(wildcard cmake/* python/*/*.py* python/*/*/*.py) \
                 $(filter-out tests/% %_test.cc,$(sources))
ctest := ctest --output-on-failure --no-tests=error --timeout 600 --test-dir

pytest := .venv/bin/pytest --quiet -p no:cacheprovider
chaos := .venv/bin/python -m tests.chaos run --leasehold build/leasehold
side_by_side := $(MAKE) --no-print-directory --jobs $(LANES) --output-sync=target SIDE_BY_SIDE=1
# The oldest Python that the package supports, and the newest. micromamba installs them.
other_pythons := 3.10 3.14 3.15
python_tests := test-python-package test-transfer-queue test-commands test-other-pythons
short_chaos := chaos-one-node chaos-cluster chaos-batches

ifndef SIDE_BY_SIDE
.NOTPARALLEL:
endif
.PHONY: all cli demo python install wheel test test-builds test-suites test-each-build test-faults test-bugs \
        test-packages test-setup build-tests test-cpp test-python $(python_tests) test-packaging \
        build-other-pythons build-asan build-tsan asan tsan chaos chaos-short $(short_chaos) fuzz fuzz-short lint \
        lint-format lint-python lint-shell lint-cpp sim mutants format clean help

all: cli python ## Build build/leasehold, and .venv with the Python package

cli: ## Build build/leasehold only
	@scripts/install-packages $(compile_packages)
	@test -f build/build.ninja || cmake -S . -B build --log-level=WARNING
	cmake --build build --target leasehold

demo: cli ## Relay rollouts through a full node, with release on and off
	build/leasehold bench demo

# pip compiles with the same commands as `cli`, so ccache has all but the binding already.
python: cli .venv/installed

.venv/installed .venv/installed-for-tests: $(package_files) | cli
	@scripts/install-packages $(compile_packages) deploy/packages.txt python/packages.txt
	@test -x .venv/bin/pip || python3 -m venv .venv
	.venv/bin/pip install --quiet '.$(if $(findstring tests,$@),[test])'
	@touch .venv/installed $@

install: cli ## Install the command and the C++ library under PREFIX
	cmake --build build --target leasehold_shared
	cmake --install build --prefix $(PREFIX)

wheel: test-setup ## Build a self-contained wheel in dist/
	tests/packaging/build-wheel.sh dist

test: test-builds test-suites test-faults test-bugs ## Run every check

# No test that waits for a cluster runs beside a compiler, and faults are injected on a calm machine.
# In each stage, the longest goals come first.
test-builds: test-packages
	+@$(side_by_side) lint-cpp test-packaging fuzz-short build-asan build-tsan build-tests \
	  build-other-pythons lint

test-suites: test-setup
	+@$(side_by_side) test-each-build $(python_tests)

# Each of these takes every core. ThreadSanitizer's nodes need them most, so they come last, when
# Python's tests are over.
test-each-build: build-tests
	+@$(MAKE) SIDE_BY_SIDE= --old-file=build-tests test-cpp asan tsan

test-faults: test-setup
	+@$(side_by_side) chaos-short

test-bugs: test-setup build-tests build-other-pythons ## Run the program that shows each bug that was found
	.venv/bin/python -m tests.bugs

test-packages:
	@scripts/install-packages packages.txt $(shell find $(folders) deploy scripts -name packages.txt)

test-setup: test-packages cli .venv/installed-for-tests

build-tests: test-packages cli
	cmake --build build

test-cpp: build-tests ## Run the C++ tests, optimised
	$(ctest) build --parallel $(JOBS)

test-python: $(python_tests) ## Run the tests of the Python package and the command line

test-python-package: test-setup
	$(pytest) python/tests --ignore python/tests/test_transfer_queue.py

test-transfer-queue: test-setup
	$(pytest) python/tests/test_transfer_queue.py

# One of them installs from the build folder.
test-commands: test-setup build-tests
	$(pytest) examples tests

build-other-pythons: $(other_pythons:%=build/python-%/installed)

build/python-%/installed: $(package_files) | test-setup
	@test -x $(@D)/bin/pip || micromamba create --quiet --yes --prefix $(CURDIR)/$(@D) \
	  --override-channels --channel conda-forge python=$* pip
	$(@D)/bin/pip install --quiet --config-settings build-dir=build-wheel-$* . pytest pytest-timeout
	@touch $@

test-other-pythons: build-other-pythons ## Test when reads count on the oldest and the newest Pythons
	set -e; for version in $(other_pythons); do \
	  build/python-$$version/bin/pytest --quiet -p no:cacheprovider \
	    python/tests/test_aio.py python/tests/test_*_reads.py; \
	done

test-packaging: test-setup ## Install a wheel and a git URL outside the checkout, and use them
	tests/packaging/check.sh

build-asan: sanitizers := address,undefined
build-tsan: sanitizers := thread
build-asan build-tsan: test-packages
	scripts/build-sanitized build/$(@:build-%=%) $(sanitizers)

asan: skipped := release-only
asan: at_once := $(JOBS)
tsan: skipped := release-only|no-threads
# One cluster keeps four cores busy in this build, and nodes that get none take each other for dead.
tsan: at_once := $(shell echo $$((($(JOBS) + 3) / 4)))
asan tsan: %: build-% ## Run the C++ tests under the sanitizers
	$(ctest) build/$@ --parallel $(at_once) --label-exclude '$(skipped)'

chaos: all ## Check the promises on a cluster under faults, for about a quarter of an hour
	@scripts/install-packages tests/chaos/packages.txt
	$(chaos)
	$(chaos) --short --nodes 4 --rejoin-wait 0s --records build/chaos/replaced
	$(chaos) --short --nodes 4 --rounds 3 --roles relay,counters --faults kill \
	  --repair-rate 512KiB --rejoin-wait 1s --records build/chaos/counters
	$(chaos) --nodes 4 --roles relay,queue,policy --gap 1 --rejoin-wait 1s --records build/chaos/queue
	$(chaos) --short --nodes 4 --rounds 2 --roles relay,tombstones --rate 1200 \
	  --faults lose-late,stall-and-lose,pause --records build/chaos/tombstones
	$(chaos) --short --nodes 6 --nodes-per-machine 2 --rounds 2 --records build/chaos/machines \
	  --faults wipe,lose-while-away,lose-late,restart-and-lose,return-and-lose,drain-and-join

chaos-short: $(short_chaos)

chaos-one-node: test-setup
	$(chaos) --short --nodes 1

chaos-cluster: test-setup
	$(chaos) --short --nodes 4

chaos-batches: test-setup
	$(chaos) --short --nodes 4 --mib 96 --roles relay,batches,buffers,queue,policy \
	  --faults kill,bounce,pause --rejoin-wait 1s --records build/chaos/batches

sim: test-packages cli ## Run SEEDS seeded simulations, about 5 core-hours by default
	cmake --build build --target simulate
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --large-puts
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --queues
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --queues --time-limits
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --merges
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --etcd-losses
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --hosts

mutants: test-packages ## Plant bugs one at a time, and see that a test catches each
	python3 tests/mutants/run.py --jobs $(JOBS)

fuzz: seconds := 3600
fuzz-short: seconds := 15
fuzz: ## Fuzz the decoders, requests and recovery for an hour
fuzz fuzz-short: test-packages
	tests/fuzz/run.sh $(seconds)

lint: lint-format lint-python lint-shell lint-cpp ## Run the linters

lint-format: test-setup
	@clang-format --dry-run --Werror $(sources)
	.venv/bin/ruff format --check .

lint-python: test-setup
	.venv/bin/ruff check .
	.venv/bin/mypy

lint-shell: test-packages
	shellcheck .ci/run scripts/build-sanitized scripts/install-packages deploy/slurm.sh \
	  $(shell find $(folders) -name '*.sh')

lint-cpp: test-setup
	@cmake -S . -B build/tidy --log-level=WARNING -DLEASEHOLD_PYTHON=ON \
	  -DPython_EXECUTABLE=$(CURDIR)/.venv/bin/python
	.venv/bin/python scripts/tidy.py --jobs $(JOBS) build/tidy

format: test-setup ## Format the sources
	@clang-format -i $(sources)
	.venv/bin/ruff format .

clean: ## Remove what was built
	rm -rf build build-wheel* dist .venv

help:
	@sed -n 's/^\([a-z -]*\):.*## /\1\t/p' Makefile | expand -t 16

# Each goal first installs the Debian packages that it lacks. `make help` lists the goals.

JOBS ?= $(shell nproc)
# The jobs that `make test` runs: regular expressions for their names, or `failed`.
ONLY :=
PREFIX ?= /usr/local
SEEDS ?= 100000
# With these, the builds made by pip and in other folders find the same entries in ccache.
export CXX
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export CMAKE_BUILD_PARALLEL_LEVEL := $(JOBS)
export CMAKE_CXX_COMPILER_LAUNCHER := ccache
export CMAKE_GENERATOR := Ninja
export PIP_DISABLE_PIP_VERSION_CHECK := 1

folders := $(wildcard bench examples include python src tests)
sources = $(shell find $(folders) -name '*.cc' -o -name '*.h')
compile_packages := packages.txt $(wildcard src/*/packages.txt bench/packages.txt)
package_files := pyproject.toml CMakeLists.txt $(wildcard cmake/* python/*/*.py* python/*/*/*.py) \
                 $(filter-out tests/% %_test.cc,$(sources))
test_tools = $(shell sed -n '/^test = \[/,/^]/s/^ *\(".*"\),$$/\1/p' pyproject.toml)

chaos := .venv/bin/python -m tests.chaos run --leasehold build/leasehold
record := .venv/bin/python -m tests.recorder --faults all $(if $(SEED),--seed $(SEED))
schedule := python3 -m tests.ci --cores $(JOBS)
# Isolated, each build would find nanobind at a new path, and so compile the whole binding again.
install_for_tests := install --quiet --no-build-isolation
scheduled := test check test-cpp test-python test-bugs asan tsan chaos-short

.NOTPARALLEL:
.PRECIOUS: build/python-%/created
.PHONY: all cli demo python install wheel $(scheduled) test-times test-packages test-tools test-setup \
        configure-tests configure-tidy build-tests build-other-pythons build-asan build-tsan \
        test-packaging chaos record fuzz fuzz-short lint lint-format lint-python lint-shell lint-cpp sim \
        mutants format clean help

all: cli python ## Build build/leasehold, and .venv with the Python package

cli: ## Build build/leasehold only
	@scripts/install-packages $(compile_packages)
	@test -f build/build.ninja || cmake -S . -B build --log-level=WARNING
	cmake --build build --target leasehold

demo: cli ## Relay rollouts through a full node, with release on and off
	build/leasehold bench demo

# pip compiles with the same commands as `cli`, so ccache has all but the binding already.
python: cli .venv/installed

.venv/bin/pip:
	@scripts/install-packages python/packages.txt
	python3 -m venv .venv

.venv/installed: $(package_files) | cli .venv/bin/pip
	@scripts/install-packages $(compile_packages) deploy/packages.txt python/packages.txt
	.venv/bin/pip install --quiet .
	@touch $@

install: cli ## Install the command and the C++ library under PREFIX
	cmake --build build --target leasehold_shared
	cmake --install build --prefix $(PREFIX)

wheel: test-setup ## Build a self-contained wheel in dist/
	tests/packaging/build-wheel.sh dist

wheel-%: build/python-%/created cli ## The same for that Python, such as wheel-3.12, and run the main job with it
	@scripts/install-packages deploy/packages.txt python/packages.txt
	$(<D)/bin/pip install --quiet $(filter "auditwheel% "patchelf% "wheel%,$(test_tools))
	VIRTUAL_ENV=$(CURDIR)/$(<D) tests/packaging/build-wheel.sh dist
	$(<D)/bin/python -m venv --clear $(<D)/user
	$(<D)/user/bin/pip install --quiet dist/leasehold-*-cp$(subst .,,$*)-*.whl
	$(<D)/user/bin/python -I tests/packaging/main_job.py

test: ## Run every check, or the jobs whose names match ONLY
check: ## Run the quick checks, with clang-tidy only on what differs from the commit BASE
check: ONLY := ^quick/ ^lint/text ^cpp/(?!across_nodes|simulation|control_simulation|bench_workloads|promises_huge) \
               ^pytest/python/(?!.*transfer_queue) ^pytest/tests/cli/test_tutorial
test-cpp: ## Run the C++ tests, optimised
test-cpp: ONLY := ^cpp/
test-python: ## Run the tests of the Python package and the command line
test-python: ONLY := ^pytest/
test-bugs: ## Run the program that shows each bug that was found
test-bugs: ONLY := ^bugs/ ^controls/
asan tsan: ## Run the C++ tests under the sanitizers
asan: ONLY := ^asan/
tsan: ONLY := ^tsan/
chaos-short: ONLY := ^chaos/
$(scheduled): configure-tests
	@$(schedule) $(foreach pattern,$(value ONLY),'$(pattern)')

test-times: configure-tests ## Keep the last run's times, by which later runs are scheduled
	$(schedule) --keep-times

configure-tests: test-packages
	@cmake -S . -B build --log-level=WARNING >/dev/null
	@scripts/build-sanitized asan --configure-only
	@scripts/build-sanitized tsan --configure-only

test-packages:
	@scripts/install-packages packages.txt $(shell find $(folders) deploy scripts -name packages.txt)

test-tools: test-packages .venv/tools

.venv/tools: pyproject.toml | .venv/bin/pip
	.venv/bin/pip install --quiet $(test_tools)
	@touch $@

test-setup: test-packages cli .venv/installed-for-tests

.venv/installed-for-tests: $(package_files) .venv/tools | cli
	.venv/bin/pip $(install_for_tests) .
	@touch .venv/installed $@

build-tests: test-packages cli
	cmake --build build

# Those that bug cases use. tests/ci/jobs.py lists all that are tested.
build-other-pythons: build/python-3.10/installed build/python-3.14/installed

build/python-%/created: pyproject.toml
	@test -x $(@D)/bin/pip || micromamba create --quiet --yes --prefix $(CURDIR)/$(@D) \
	  --override-channels --channel conda-forge python=$* pip
	$(@D)/bin/pip install --quiet numpy pytest pytest-timeout \
	  $(filter "nanobind% "scikit-build-core%,$(test_tools))
	@touch $@

build/python-%/installed: $(package_files) build/python-%/created | cli
	$(@D)/bin/pip $(install_for_tests) --config-settings build-dir=build-wheel-$* .
	@touch $@

test-packaging: test-setup ## Install a wheel and a git URL outside the checkout, and use them
	tests/packaging/check.sh

build-asan build-tsan: build-%: test-packages
	scripts/build-sanitized $*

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

record: all ## Record clients under every fault and check the record, with a new seed or SEED
	@scripts/install-packages tests/chaos/packages.txt
	$(record)
	$(record) --nodes 6 --racks 3
	$(record) --one-copy
	$(record) --one-copy --rejoin-wait 75s

sim: test-packages cli ## Run SEEDS seeded simulations of each load, about 150 core-hours by default
	cmake --build build --target simulate
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --large-puts
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --queues
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --parts
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --reserving
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --pipeline
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --placed
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --one-copy
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --queues --one-copy
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --pipeline --one-copy
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --reserving --one-copy
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --saves
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --queues --time-limits
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --merges
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --moves
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --etcd-losses
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --hosts
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --racks
	build/tests/sim/simulate --seeds $(SEEDS) --jobs $(JOBS) --require-probes --readers

mutants: test-packages ## Plant bugs one at a time, and see that a test catches each
	python3 tests/mutants/run.py --jobs $(JOBS)

fuzz: seconds := 3600
fuzz-short: seconds := 15
fuzz: ## Fuzz the decoders, packing, requests and recovery for an hour
fuzz fuzz-short: test-packages
	tests/fuzz/run.sh $(seconds)

lint: lint-format lint-python lint-shell lint-cpp ## Run the linters

lint-format: test-tools
	@clang-format --dry-run --Werror $(sources)
	.venv/bin/ruff format --check .
	.venv/bin/python scripts/check_links.py

lint-python: test-tools
	.venv/bin/ruff check .
	.venv/bin/mypy

lint-shell: test-packages
	shellcheck .ci/run scripts/build-sanitized scripts/install-packages deploy/slurm.sh \
	  $(shell find $(folders) -name '*.sh')

configure-tidy: test-tools
	@cmake -S . -B build/tidy --log-level=WARNING -DLEASEHOLD_PYTHON=ON -DLEASEHOLD_UNITS=OFF \
	  -DPython_EXECUTABLE=$(CURDIR)/.venv/bin/python

lint-cpp: configure-tidy
	.venv/bin/python scripts/tidy.py --jobs $(JOBS) build/tidy

format: test-tools ## Format the sources
	@clang-format -i $(sources)
	.venv/bin/ruff format .

clean: ## Remove what was built
	rm -rf build build-wheel* dist .venv

help:
	@sed -n 's/^\([a-z %-]*\):.*## /\1\t/p' Makefile | expand -t 16

# Each goal installs the Debian packages that it lacks. `make help` lists the goals.

JOBS ?= $(shell nproc)
export CMAKE_BUILD_PARALLEL_LEVEL := $(JOBS)
export CMAKE_CXX_COMPILER_LAUNCHER := ccache
export CMAKE_GENERATOR := Ninja

.NOTPARALLEL:
.PHONY: all cli demo

all: cli

build/build.ninja:
	scripts/install-packages packages.txt $(wildcard src/*/packages.txt bench/packages.txt)
	cmake -S . -B build

cli: build/build.ninja
	cmake --build build --target leasehold

demo: cli
	build/leasehold bench demo

# Compiling folders in units

## The problem

A build of everything had 860 steps, and most of each went to parsing the same headers. An install with `pip` took 43 minutes of CPU.
With eight checkouts building on one machine, a change to one header took over ten minutes to try. The sanitizers' builds already joined files into units.

## What was tried

| Step | Result |
|---|---|
| Precompiled headers | Not tried. With ccache they need relaxed checks, and each checkout has its own paths |
| The sanitizers' units, everywhere | Rejected on paper. A file's unit was its hash modulo a count that changed with every twelfth file. So adding one file could bring together two others that share a private name. A script then retried the build with those apart |
| Units by folder, in a number that is a power of two | **Taken.** A new file only splits units. 237 steps, and the retrying script is gone |

Two things went wrong.

- The simulator links its own builds of a few files in front of the libraries, with fewer partitions. Once the library's copy shared an object file with its neighbours, the linker took both. Those files are now listed in `cmake/apart.txt`.
- A unit takes up to a minute at `-O3`, so a change to one file is slower to try than it was. `-DLEASEHOLD_UNITS=OFF` gives single files, and clang-tidy's build uses it.

## Checked at 0.4.0

- `pip install` with no compiler cache took 19.5 minutes of CPU, against 43 before. That is one run at `-O3` on a busy machine, with the build's Python packages already installed.
- With `-DLEASEHOLD_UNITS=OFF`, all 751 compile commands pass `-fsyntax-only`. Two fuzzers need clang's headers, and were checked with it. Nothing was linked.
- `make wheel-3.10` to `make wheel-3.15` each built a wheel, installed it in a new environment and ran the main job. The workflow that calls them has never run.

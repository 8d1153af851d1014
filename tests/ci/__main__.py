"""Runs the chosen jobs, and the builds that they need. `make test` is the usual way in."""

import argparse
import re
import sys
import time

from . import results, schedule
from .jobs import Job, all_jobs
from .pools import pools_of

# The jobs under quick/ are short forms of others.
_EVERYTHING = "^(?!quick/)"


def with_needs(names: set[str], jobs: list[Job]) -> list[Job]:
    needs = {job.name: job.needs for job in jobs}
    while more := {need for name in names for need in needs[name]} - names:
        names = names | more
    return [job for job in jobs if job.name in names]


def matching(pattern: str, jobs: list[Job]) -> set[str]:
    if pattern == "failed":
        names = {job.name for job in jobs if (last := results.load(job.name)) and last.failed}
    else:
        names = {job.name for job in jobs if re.search(pattern, job.name)}
    return names or sys.exit(f"No job matches {pattern!r}")


def keep_times(jobs: list[Job]) -> None:
    times = results.read_times()
    for job in jobs:
        if (last := results.load(job.name)) and last.outcome == "passed":
            times[job.name] = last
    results.write_times(results.TIMES, {j.name: times[j.name] for j in jobs if j.name in times})


def run(jobs: list[Job], pools: list[tuple[int, ...]]) -> int:
    """A job counts as failed unless it records otherwise."""
    for job in jobs:
        results.save(job.name, results.NOT_RUN)
    began = time.monotonic()
    is_well = schedule.run(jobs, pools)
    minutes = (time.monotonic() - began) / 60

    ended = {job.name: results.load(job.name) or results.NOT_RUN for job in jobs}
    results.write_times(results.FOLDER / "times.tsv", ended)
    failed = [name for name, result in ended.items() if result.failed]
    for name in failed:
        if ended[name] != results.NOT_RUN:
            print(f"{ended[name].outcome}: {results.log_of(name)}")
    if failed:
        print("`make test ONLY=failed` runs these again, and the jobs that waited for them.")
    cpu = sum(result.cpu_seconds for result in ended.values()) / 60
    print(f"{minutes:.1f} minutes, and {cpu:.1f} of CPU. For each job: {results.FOLDER}/times.tsv")
    skipped = sum(result.outcome == "skipped" for result in ended.values())
    counts = f"{len(jobs) - len(failed) - skipped} passed, {len(failed)} failed"
    print(f"{counts}, {skipped} skipped" if skipped else counts)
    return 0 if is_well and not failed else 1


def main() -> int:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}", description=__doc__)
    option = parser.add_argument
    option("patterns", nargs="*", help="regular expressions for jobs' names, or the word `failed`")
    option("--cores", type=int, help="use at most this many")
    option("--list", action="store_true", help="print the jobs, and run none")
    option("--keep-times", action="store_true", help="copy the last times into tests/ci/times.tsv")
    options = parser.parse_args()
    pools = pools_of(options.cores)
    jobs = all_jobs(len(pools))
    names = {name for each in options.patterns or [_EVERYTHING] for name in matching(each, jobs)}
    chosen = with_needs(names, jobs)
    if options.keep_times:
        keep_times(jobs)
    elif options.list:
        print(*(f"{job.name}\t{job.cores}\t{job.command}" for job in chosen), sep="\n")
    else:
        return run(chosen, pools)
    return 0


if __name__ == "__main__":
    sys.exit(main())

"""Each job's log and outcome, and the committed table of the times that jobs take."""

import json
from collections.abc import Mapping
from dataclasses import asdict, dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDER = ROOT / "build/ci"
TIMES = Path(__file__).with_name("times.tsv")


@dataclass(frozen=True)
class Result:
    seconds: float
    cpu_seconds: float
    outcome: str = "passed"

    @property
    def failed(self) -> bool:
        return self.outcome not in ("passed", "skipped")


NOT_RUN = Result(0, 0, "not run")


def log_of(job: str) -> Path:
    return FOLDER / f"logs/{job}.log"


def save(job: str, result: Result) -> None:
    log_of(job).parent.mkdir(parents=True, exist_ok=True)
    log_of(job).with_suffix(".json").write_text(json.dumps(asdict(result)))


def load(job: str) -> Result | None:
    path = log_of(job).with_suffix(".json")
    return Result(**json.loads(path.read_text())) if path.exists() else None


def read_times() -> dict[str, Result]:
    rows = (line.split("\t") for line in TIMES.read_text().splitlines()[1:])
    return {job: Result(float(seconds), float(cpu)) for seconds, cpu, job in rows}


def write_times(path: Path, results: Mapping[str, Result]) -> None:
    rows = [f"{r.seconds:.1f}\t{r.cpu_seconds:.1f}\t{job}\n" for job, r in sorted(results.items())]
    path.write_text("".join(["seconds\tcpu_seconds\tjob\n", *rows]))

"""Compares Kestrel with its peers on emulated networks. Prints the tables, and writes a plot."""

import argparse
import json
import os
import random
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

import report
from plan import CONTESTANTS, SCENARIOS
from trial import Run, Trial

TARGET = Path(__file__).parent / "target"


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="run.sh",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    for option, names in (
        ("--scenarios", list(SCENARIOS)),
        ("--contestants", list(CONTESTANTS)),
    ):
        add(
            option,
            nargs="+",
            choices=names,
            default=names,
            metavar="NAME",
            help="which to run",
        )
    add("--runs", type=int, default=3, help="of each contestant in each scenario")
    add("--at-once", type=int, default=1, help="contestants that run side by side")
    add("--out", type=Path, default=TARGET / "results", help="the folder for results")
    add("--programs", type=Path, default=TARGET / "release", help="the built nodes")
    args = parser.parse_args()
    if min(args.runs, args.at_once) < 1:
        parser.error("--runs and --at-once must be at least 1")
    if os.geteuid() != 0:
        parser.error("run this as root, since it makes network namespaces")
    return args


def batches(args: argparse.Namespace) -> Iterator[list[Trial]]:
    """The trials that run side by side. The contestants come in a new order each time."""
    for scenario in args.scenarios * args.runs:
        order = random.sample(args.contestants, len(args.contestants))
        for first in range(0, len(order), args.at_once):
            names = order[first : first + args.at_once]
            print(f"{scenario}: {', '.join(names)}", file=sys.stderr)
            yield [
                Trial(scenario, name, index / len(names))
                for index, name in enumerate(names)
            ]


def run_trial(trial: Trial, args: argparse.Namespace) -> list[Run]:
    with (args.out / f"{'-'.join(trial.names)}.log").open("a") as log:
        return trial.run(args.programs, log)


def main() -> None:
    args = options()
    args.out.mkdir(parents=True, exist_ok=True)
    runs: list[Run] = []
    failures = []
    with ThreadPoolExecutor(args.at_once) as pool:
        for batch in batches(args):
            jobs = [pool.submit(run_trial, trial, args) for trial in batch]
            for trial, job in zip(batch, jobs, strict=True):
                if error := job.exception():
                    failures.append(f"{', '.join(trial.names)} failed: {error!r}")
                else:
                    runs += job.result()
            lines = (json.dumps(asdict(run)) + "\n" for run in runs)
            (args.out / "runs.jsonl").write_text("".join(lines))
    if rows := report.rows_of(runs):
        (args.out / "tables.md").write_text(report.tables(rows))
        (args.out / "waits.svg").write_text("\n".join(report.plot(rows)) + "\n")
        print(report.tables(rows))
    print(f"The results and the nodes' logs are in {args.out}", file=sys.stderr)
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()

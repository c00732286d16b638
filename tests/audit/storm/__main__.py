"""Makes a run and judges it, or judges a saved record. Exits with 1 for a violation, and 3 for lateness alone."""

import argparse
import json
import random
import shutil
import sys
import traceback
from pathlib import Path

from harness import REPOSITORY
from storm import plants, rules
from storm.machines import shell
from storm.runs import RUNS


def make(options, out):
    random.seed(options.seed)
    folder = out / "hosts"
    shutil.rmtree(out, ignore_errors=True)
    folder.mkdir(parents=True)
    shell(f"mount -t tmpfs -o size=24g storm {folder}")
    run = RUNS[options.what](folder, schedule=options.schedule, mtu=options.mtu)
    try:
        run.run(options.seconds)
    except (AssertionError, OSError):
        run.ledger.note("gave_up", why=traceback.format_exc()[-2500:])
        run.ledger.halt()
    record = run.ledger.record[:]
    for host in run.ledger.hosts:
        if host.life:
            shutil.copy(host.folder / "log", out / f"host-{host.index}.log")
    (out / "record.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in record))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", help=f"one of {', '.join(RUNS)}, or the file of a record")
    parser.add_argument("--schedule", choices=["clock", "consensus"], default="clock")
    parser.add_argument("--seconds", type=int, default=60, help="how long the faults go on")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument(
        "--plant",
        action="store_true",
        help="check too that the rules notice false entries in a storm's record",
    )
    options = parser.parse_args()
    path = Path(options.what)
    if options.what in RUNS:
        path = (
            REPOSITORY
            / f"target/storm/{options.what}-{options.schedule}-{options.seed}/record.jsonl"
        )
        make(options, path.parent)
    entries = [rules.Entry(json.loads(line)) for line in path.read_text().splitlines()]
    record = rules.Record(entries)
    print(f"{path}: {len(entries)} entries")
    figures, wrong = list(rules.figures(record)), rules.violations(record)
    for text, is_kept in figures:
        print("    " if is_kept else "LATE", text)
    if options.plant:
        wrong += plants.unnoticed(entries)
    shown = {}
    for text in wrong:
        shown.setdefault(text.split(":")[0], []).append(text)
    for texts in shown.values():
        print(*texts[:5], f"({len(texts)} of these)", sep="\n")
    print(f"{len(wrong)} violations")
    return 1 if wrong else 0 if all(is_kept for _, is_kept in figures) else 3


sys.exit(main())

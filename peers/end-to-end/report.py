"""The tables and the plot. Every measured run counts in them."""

import math
from collections.abc import Iterator
from statistics import median

from plan import CONTESTANTS, KB
from trial import Run

# The runs of each contestant, for each scenario and size.
Rows = dict[str, dict[str, list[Run]]]

COLOURS = {
    "kestrel": "#d55e00",
    "gossipsub": "#0072b2",
    "commonware": "#009e73",
    "tcp": "#999999",
}
PANEL_WIDTH, PANEL_COLUMNS, LINE_HEIGHT, LABEL_WIDTH, LONGEST_BAR = 330, 3, 16, 90, 180


def rows_of(runs: list[Run]) -> Rows:
    rows: Rows = {}
    for run in runs:
        if run.measured:
            row = rows.setdefault(f"{run.scenario}, {run.size // KB} kB", {})
            row.setdefault(run.contestant, []).append(run)
    return {
        title: {name: row[name] for name in CONTESTANTS if name in row}
        for title, row in rows.items()
    }


def wait(runs: list[Run], percent: int) -> float:
    return median(run.percentile(percent) for run in runs)


def worst_p99(runs: list[Run]) -> float:
    return max(run.percentile(99) for run in runs)


def ms(value: float) -> str:
    return "never" if math.isinf(value) else f"{value:.{1 if value < 100 else 0}f}"


def table(lines: list[dict[str, str]]) -> str:
    cells = [
        list(lines[0]),
        ["---"] * len(lines[0]),
        *(list(line.values()) for line in lines),
    ]
    return "".join(f"| {' | '.join(line)} |\n" for line in cells)


def details(title: str, name: str, runs: list[Run]) -> dict[str, str]:
    return {
        "row": title,
        "contestant": name,
        "p50": ms(wait(runs, 50)),
        "p99 of each run": ", ".join(ms(run.percentile(99)) for run in runs),
        "wire bytes": f"{median(run.wire_ratio for run in runs):.2f}",
        "CPU ms": ms(median(run.cpu_ms for run in runs)),
        "core wait ms": ms(max(run.core_wait_ms for run in runs)),
        "switch late": f"{max(run.switch_late_share for run in runs):.0%}",
        "undelivered": str(sum(run.waits_ms.count(None) for run in runs)),
        "unready runs": str(sum(not run.all_ready for run in runs)),
    }


def summary(title: str, row: dict[str, list[Run]]) -> dict[str, str]:
    line = {"row": title}
    peers = [name for name in row if CONTESTANTS[name].is_peer]
    for percent in 50, 99:
        for name in "transport", "full-node":
            line[f"p{percent}: {name}"] = (
                ms(wait(row[name], percent)) if name in row else ""
            )
        best = min(((wait(row[name], percent), name) for name in peers), default=None)
        line[f"p{percent}: best peer"] = f"{ms(best[0])} ({best[1]})" if best else ""
    return line


def tables(rows: Rows) -> str:
    everyone = [
        details(title, name, runs)
        for title, row in rows.items()
        for name, runs in row.items()
    ]
    return table(everyone) + "\n" + table([summary(*row) for row in rows.items()])


def panel(title: str, row: dict[str, list[Run]]) -> Iterator[str]:
    p99s = [run.percentile(99) for runs in row.values() for run in runs]
    longest = max(filter(math.isfinite, p99s), default=1)
    yield f'<text font-weight="bold">{title}</text>'
    for line, (name, runs) in enumerate(row.items(), start=1):
        y, colour = line * LINE_HEIGHT, COLOURS[CONTESTANTS[name].program]
        yield f'<text y="{y}">{name}</text>'
        for value, opacity in (worst_p99(runs), 0.3), (wait(runs, 99), 1):
            width = LONGEST_BAR * min(1, value / longest)
            yield f'<rect x="{LABEL_WIDTH}" y="{y - 10}" width="{width:.1f}" height="12" fill="{colour}" opacity="{opacity}"/>'
        yield f'<text x="{LABEL_WIDTH + LONGEST_BAR + 5}" y="{y}">{ms(wait(runs, 99))}</text>'


def plot(rows: Rows) -> Iterator[str]:
    """The lines of an SVG file, with a panel of bars for each row."""
    panel_height = (len(CONTESTANTS) + 2) * LINE_HEIGHT
    width, height = (
        PANEL_COLUMNS * PANEL_WIDTH,
        40 + math.ceil(len(rows) / PANEL_COLUMNS) * panel_height,
    )
    yield f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield '<text x="10" y="20">The p99 wait in ms: the median run, and the worst run in a paler colour. Each panel has its own scale.</text>'
    for index, (title, row) in enumerate(rows.items()):
        down, across = divmod(index, PANEL_COLUMNS)
        yield f'<g transform="translate({10 + across * PANEL_WIDTH} {50 + down * panel_height})">'
        yield from panel(title, row)
        yield "</g>"
    yield "</svg>"

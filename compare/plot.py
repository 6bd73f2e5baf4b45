#!/usr/bin/python3
"""Draws the plots of docs/PERFORMANCE.md from latency.csv, which has a row for each run.

Every run is a dot, and a line joins each series' best runs, which the machine's neighbours disturbed least.
"""

import argparse
import csv
import math
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from xml.sax.saxutils import escape

HERE = Path(__file__).parent
PLOTS = {"write_p50_us": ("p50.svg", "Median write latency, ms"), "write_p99_us": ("p99.svg", "Write p99, ms")}
COLOURS = ["#0b62c4", "#6b6b6b", "#c4560b"]
WIDTH, HEIGHT = 680, 340
LEFT, RIGHT, TOP, BOTTOM = 64, 650, 44, 290
IOPS_STEP = 20_000

# Milliseconds of each run, by series and then by offered IOPS.
Runs = dict[str, dict[int, list[float]]]


def read(path: Path, column: str) -> Runs:
    runs: Runs = defaultdict(lambda: defaultdict(list))
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            runs[row["series"]][int(row["offered_iops"])].append(float(row[column]) / 1000)
    return runs


def log_ticks(least: float, most: float) -> list[float]:
    """Round numbers, from the last below `least` to the first above `most`."""
    steps = (1, 2, 5) if most / least < 1000 else (1,)
    powers = range(math.floor(math.log10(least)) - 1, math.ceil(math.log10(most)) + 2)
    ticks = [step * 10.0**power for power in powers for step in steps]
    first, last = max(tick for tick in ticks if tick < least), min(tick for tick in ticks if tick > most)
    return [tick for tick in ticks if first <= tick <= last]


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#222") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


def draw(title: str, runs: Runs) -> Iterator[str]:
    every = [ms for loads in runs.values() for times in loads.values() for ms in times]
    ticks = log_ticks(min(every), max(every))
    most_iops = max(iops for loads in runs.values() for iops in loads)

    def x(iops: int) -> float:
        return LEFT + (RIGHT - LEFT) * iops / most_iops

    def y(ms: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * math.log(ms / ticks[0], ticks[-1] / ticks[0])

    yield f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}">'
    yield '<rect width="100%" height="100%" fill="white"/><g font-family="sans-serif" font-size="13">'
    yield text(LEFT, 24, f"{title} (log scale)", "start")
    for tick in ticks:
        yield f'<path d="M{LEFT},{y(tick):.1f}H{RIGHT}" stroke="#e2e2e2"/>'
        yield text(LEFT - 8, y(tick) + 4, f"{tick:,g}", "end")
    for iops in range(0, most_iops + 1, IOPS_STEP):
        yield text(x(iops), BOTTOM + 18, f"{iops:,}")
    yield text((LEFT + RIGHT) / 2, BOTTOM + 38, "IOPS offered to six nodes")

    for index, (name, loads) in enumerate(runs.items()):
        colour = COLOURS[index % len(COLOURS)]
        best = " ".join(f"{x(iops):.1f},{y(min(times)):.1f}" for iops, times in sorted(loads.items()))
        yield f'<polyline points="{best}" fill="none" stroke="{colour}" stroke-width="2"/>'
        legend = RIGHT - 105 * (len(runs) - index)
        dots = [(x(iops), y(ms)) for iops, times in loads.items() for ms in times]
        for across, down in [*dots, (legend, 20)]:
            yield f'<circle cx="{across:.1f}" cy="{down:.1f}" r="3.5" fill="{colour}" fill-opacity="0.75"/>'
        yield text(legend + 8, 24, name, "start", colour)
    yield "</g></svg>"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=HERE / "latency.csv", help="the runs")
    parser.add_argument("--out", type=Path, default=HERE.parent / "docs" / "plots", help="the folder for the plots")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    for column, (name, title) in PLOTS.items():
        (options.out / name).write_text("\n".join(draw(title, read(options.data, column))) + "\n")


if __name__ == "__main__":
    main()

"""Plots copy counts and repair traffic from the timelines of `heronfs-sim campus`.

Requires matplotlib.
"""

import argparse
import csv
from itertools import pairwise
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

Timeline = dict[str, list[float]]

# The label, the color and the CSV columns of each line.
COUNT_SERIES = [
    ("3 to 6", "#8c8c8c", ["copies_3", "copies_4", "copies_5", "copies_6"]),
    ("above 6", "#0072b2", ["copies_7"]),
    ("1 or 2", "#e69f00", ["copies_1", "copies_2"]),
    ("none", "#d50000", ["copies_0"]),
]


def load_timeline(path: Path) -> Timeline:
    with path.open(newline="") as file:
        rows = list(csv.DictReader(file))
    timeline = {column: [float(row[column]) for row in rows] for column in rows[0]}
    timeline["minutes"] = [seconds / 60 for seconds in timeline["seconds"]]
    return timeline


def draw_peers(axes: Axes, timeline: Timeline) -> None:
    axes.plot(timeline["minutes"], timeline["running_peers"], color="black")


def draw_counts(axes: Axes, timeline: Timeline) -> None:
    for label, color, columns in COUNT_SERIES:
        samples = zip(*(timeline[column] for column in columns), strict=True)
        axes.plot(
            timeline["minutes"], list(map(sum, samples)), label=label, color=color
        )
    axes.set_yscale("symlog", linthresh=10, linscale=0.5)
    axes.set_ylim(-1, 5e7)
    axes.yaxis.set_major_formatter(EngFormatter(sep=""))


def draw_traffic(axes: Axes, timeline: Timeline) -> None:
    samples = zip(timeline["seconds"], timeline["pulled_bytes"], strict=True)
    rates = [
        (end[1] - start[1]) / (end[0] - start[0]) / 1e9
        for start, end in pairwise(samples)
    ]
    axes.fill_between(timeline["minutes"][1:], rates, color="#009e73")
    summary = f"{timeline['pulled_bytes'][-1] / 1e12:.1f} TB in all, peak {max(rates):.0f} GB/s"
    axes.text(
        0.98, 0.88, summary, transform=axes.transAxes, horizontalalignment="right"
    )
    axes.set_xlabel("minutes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "default_timeline", type=Path, help="the CSV file of the default policy"
    )
    parser.add_argument(
        "naive_timeline", type=Path, help="the CSV file of --policy naive"
    )
    parser.add_argument("output_path", type=Path, help="the image to write")
    arguments = parser.parse_args()

    figure = Figure(figsize=(10, 6.5), layout="constrained")
    grid = figure.subplots(3, 2, sharex=True, sharey="row", height_ratios=[1, 4, 2.5])
    columns = {
        "heronfs": arguments.default_timeline,
        "naive rule": arguments.naive_timeline,
    }
    for column, (title, path) in enumerate(columns.items()):
        timeline = load_timeline(path)
        grid[0, column].set_title(title)
        for row, draw in enumerate([draw_peers, draw_counts, draw_traffic]):
            draw(grid[row, column], timeline)
            grid[row, column].grid(alpha=0.25)
            grid[row, column].spines[["top", "right"]].set_visible(False)
    for row, label in enumerate(["peers on", "chunks", "repair traffic (GB/s)"]):
        grid[row, 0].set_ylabel(label)
    handles, labels = grid[1, 0].get_legend_handles_labels()
    figure.legend(
        handles,
        labels,
        title="live copies of a chunk",
        loc="outside upper center",
        ncols=4,
    )
    figure.savefig(arguments.output_path, dpi=110)


if __name__ == "__main__":
    main()

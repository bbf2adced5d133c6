"""Draws the plot of README.md. Needs matplotlib."""

import argparse

from matplotlib import pyplot

GOAL = 1.15
BAR_HEIGHT = 0.38


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", help="image file")
    parser.add_argument("--title", required=True)
    parser.add_argument(
        "--system",
        nargs=3,
        action="append",
        required=True,
        metavar=("NAME", "P50", "P99"),
    )
    arguments = parser.parse_args()
    names, *columns = zip(*arguments.system, strict=True)
    figure, axes = pyplot.subplots(figsize=(7.5, 3), layout="constrained")
    for offset, label, column in zip((-0.5, 0.5), ("p50", "p99"), columns, strict=True):
        positions = [index + offset * BAR_HEIGHT for index in range(len(names))]
        bars = axes.barh(
            positions, [float(cell) for cell in column], BAR_HEIGHT, label=label
        )
        axes.bar_label(bars, column, padding=6)
    axes.axvline(GOAL, color="black", linestyle=":", linewidth=1, label=f"goal: {GOAL}")
    axes.set_yticks(range(len(names)), names)
    axes.invert_yaxis()
    axes.margins(x=0.08)
    axes.set_xlabel("slowdown (1 is the rate of the reader's link)")
    axes.set_title(arguments.title, fontsize=10)
    axes.legend(loc="upper right")
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()

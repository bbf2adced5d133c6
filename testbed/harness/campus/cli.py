"""Runs one step of a workload for the hosts of one machine, or reports on all machines."""

import argparse
from pathlib import Path

from harness.campus import load
from harness.campus.machine import Machine
from harness.campus.plan import load_plan
from harness.campus.report import print_report


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="campus", description=__doc__)
    parser.add_argument("settings", type=Path, help="TOML file, the same on every machine")
    parser.add_argument("--machine", type=int, default=0, help="line of addresses_file, from 0")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--records", type=Path, default=Path("records"), metavar="DIR")
    steps = parser.add_subparsers(dest="step", required=True)
    for name in ("create", "found", "preload", "power-on"):
        steps.add_parser(name)
    steps.add_parser("enroll").add_argument("token")
    steps.add_parser("admin").add_argument("arguments", nargs=argparse.REMAINDER)
    for name in ("tcp", "load", "report"):
        steps.add_parser(name).add_argument("origin", type=float, help="Unix time of the start")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    plan = load_plan(arguments.settings, arguments.set)
    machine, records = Machine(plan, arguments.machine), arguments.records.resolve()
    records.mkdir(parents=True, exist_ok=True)
    match arguments.step:
        case "create":
            machine.create_hosts()
        case "found":
            print(machine.found_cluster())
        case "enroll":
            machine.enroll_hosts(arguments.token)
        case "admin":
            print(machine.run_as_admin(*arguments.arguments), end="")
        case "preload":
            load.preload_files(machine, records)
        case "tcp":
            load.measure_tcp(machine, arguments.origin, records)
        case "load":
            load.run_load(machine, arguments.origin, records)
        case "power-on":
            machine.power_on_hosts()
        case "report":
            return print_report(plan, arguments.origin, records)
    return 0

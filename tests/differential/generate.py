"""The sequence of a seed. Each operation is chosen from the state of the reference run."""

import inspect
import random

from differential.reference import ReferenceRun, Trace, is_error, start_reference_run
from differential.system_calls import SystemCalls
from differential.workers import Operation

MAX_PROCESS_COUNT = 3
KEPT_ERROR_SHARE = 0.15
# Each sequence uses the first group and about half of the others, so that rare operations meet.
OPERATION_GROUPS = [
    {"open": 7, "close": 6, "write": 10, "read": 2, "pread": 3, "fstat": 1, "stat": 1},
    {"dup": 2, "fork": 2, "exit": 1},
    {"pwrite": 3, "lseek": 2, "set_append": 1},
    {"ftruncate": 2, "truncate": 1, "fallocate": 1},
    {"fsync": 2, "fchmod": 1},
    {"mmap": 4, "read_mapping": 8, "write_mapping": 12, "msync": 2, "munmap": 1},
    {"sendfile_to_memory": 3, "sendfile": 6, "copy_file_range": 8},
    {"rename": 3, "unlink": 2, "readdir": 2},
    {"mkdir": 2, "rename_directory": 4, "rmdir": 2, "chdir": 1, "readdir": 1},
    {"flock": 5},
]
# These surround the sizes of a page, a block and a FUSE request.
BOUNDARY_SIZES = [4095, 4096, 4097, 65535, 65536, 65537, 131072, 300_000]


def choose_length(generator: random.Random) -> int:
    lengths = [
        generator.randint(1, 50),
        generator.randint(1, 10_000),
        generator.choice(BOUNDARY_SIZES),
    ]
    return generator.choice(lengths)


def choose_flags(generator: random.Random) -> str:
    access = generator.choice(["RDONLY", "WRONLY", "RDWR", "RDWR", "RDWR"])
    probabilities = {"CREAT": 0.7, "APPEND": 0.3, "SYNC": 0.05, "DSYNC": 0.05}
    flags = [
        name for name, probability in probabilities.items() if generator.random() < probability
    ]
    if "CREAT" in flags and generator.random() < 0.15:
        flags.append("EXCL")
    if access != "RDONLY" and generator.random() < 0.3:
        flags.append("TRUNC")
    return "|".join([access, *flags])


def choose_argument(generator: random.Random, run: ReferenceRun, process: int, name: str) -> object:
    match name:
        case "new_slot" | "new_mapping" | "seed":
            return len(run.trace.steps)
        case "slot" | "source_slot" | "mapping":
            origin = "new_mapping" if name == "mapping" else "new_slot"
            handles = run.handles[process].items()
            return generator.choice(
                [key for key, it in handles if origin in it.arguments] or [None]
            )
        case "parent":
            paths = sorted(path for path in run.root.rglob("*") if path.is_dir())
            return generator.choice(["/", "./", *(f"/{it.relative_to(run.root)}/" for it in paths)])
        case "path" | "new_path":
            return choose_argument(generator, run, process, "parent") + generator.choice("aaabbc")
        case "directory" | "new_directory":
            return choose_argument(generator, run, process, "parent") + generator.choice("DE")
        case "flags":
            return choose_flags(generator)
        case "length":
            return choose_length(generator)
        case "offset":
            return choose_length(generator) if generator.random() < 0.5 else 0
        case "whence":
            return generator.randrange(3)
        case "mode":
            return generator.choice(["SH", "EX", "EX", "UN"])
        case "permissions":
            return generator.choice([0o600, 0o640, 0o755])
        case "is_enabled" | "is_writable" | "is_shared":
            return generator.random() < 0.7
    raise ValueError(f"no generator for the parameter {name}")


def generate_trace(seed: int, step_count: int) -> Trace:
    generator = random.Random(seed)
    weights = dict(OPERATION_GROUPS[0])
    for group in OPERATION_GROUPS[1:]:
        weights |= group if generator.random() < 0.55 else {}
    with start_reference_run() as run:
        while len(run.trace.steps) < step_count:
            process = generator.choice(list(run.handles))
            [name] = generator.choices(list(weights), list(weights.values()))
            if name == "fork":
                if len(run.handles) < MAX_PROCESS_COUNT:
                    run.add_operation(Operation(process, name, {"child": len(run.trace.steps) + 1}))
            elif name == "exit":
                if len(run.handles) > 1:
                    run.add_operation(Operation(process, name, {}))
            else:
                _, *parameters = inspect.signature(getattr(SystemCalls, name)).parameters
                arguments = {it: choose_argument(generator, run, process, it) for it in parameters}
                step = run.add_operation(Operation(process, name, arguments))
                # An error changes nothing, except that a failed `flock` can release a lock.
                is_removable = step and is_error(step.expected_result) and name != "flock"
                if is_removable and generator.random() > KEPT_ERROR_SHARE:
                    run.trace.steps.pop()
    return run.trace

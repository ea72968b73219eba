"""Runs seeds of the simulation as a regression script. A change of the product can shift a seed, so that it passes without a fix."""
import os
import subprocess
import sys


def run_seeds(seeds: list[int], failure_text: str, *flags: str) -> None:
    """Exits with 1 if each seed fails with failure_text, and with 0 if all pass. --control runs the next seeds instead."""
    testbed, offset = os.path.join(os.environ["SITEFS_BIN"], "sitefs-testbed"), int("--control" in sys.argv)
    results = [subprocess.run([testbed, "simulate", "--count", "1", "--seed", str(seed + offset), *flags], capture_output=True, text=True, check=False) for seed in seeds]
    outputs = [result.stdout + result.stderr for result in results]
    print(*outputs, sep="\n")
    if all(result.returncode == 0 for result in results):
        sys.exit(0)
    sys.exit(1 if all(failure_text in output for output in outputs) else 2)

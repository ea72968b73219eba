#!/usr/bin/python3
"""Runs the regression scripts of scripts.tsv on real processes, and prints one tab-separated line for each.

The script of a fixed bug must pass. The script of an open bug is an expected failure: it must show the bug.
A harness error or a timeout is never expected. Exit status 1 means that a result was unexpected.
"""
import argparse
import concurrent.futures
import csv
import dataclasses
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parent
REPOSITORY = ROOT.parent.parent
BIN_DIRECTORIES = {"SITEFS_BIN": REPOSITORY / "bin", "SITEFS_OLD_BIN": REPOSITORY / ".tools/f44568d/bin", "SITEFS_FORMAT_2_BIN": REPOSITORY / ".tools/3c69b17/bin",
                   "SITEFS_FORMAT_4_BIN": REPOSITORY / ".tools/df04987/bin", "SITEFS_FORMAT_5_BIN": REPOSITORY / ".tools/5c88988/bin"}
# How a script refers to each earlier release. It is skipped without that build, as in a shallow clone.
RELEASE_USES = {"SITEFS_OLD_BIN": "OLD_BIN", "SITEFS_FORMAT_2_BIN": "FORMAT_2_BIN", "SITEFS_FORMAT_4_BIN": "FORMAT_4_BIN", "SITEFS_FORMAT_5_BIN": "FORMAT_5_BIN"}
TIMEOUT_SECONDS = 600
RESULTS = {0: "pass", 1: "fail"}
# Private namespaces give a script its own ports and no route off the machine, and end its processes with it.
# The shell stays as process 1, which reaps orphans.
ISOLATION = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "sh"]


@dataclasses.dataclass(frozen=True)
class Case:
    bug: str
    priority: str
    state: str
    script: str


def list_cases(priority: str | None, state: str | None, patterns: list[str]) -> list[Case]:
    with open(ROOT / "scripts.tsv") as table:
        cases = [Case(**row) for row in csv.DictReader(table, delimiter="\t")]
    cases = [case for case in cases if priority in (None, case.priority) and state in (None, case.state)]
    selected = []
    for pattern in patterns or [""]:
        matches = [case for case in cases if pattern == case.bug or re.search(pattern, case.script)]
        if not matches:
            sys.exit(f"no script matches the pattern {pattern!r}")
        selected += matches
    return list(dict.fromkeys(selected))


def needs_idle_machine(case: Case) -> bool:
    return "NEEDS_IDLE_MACHINE = True" in (ROOT / case.script).read_text()


def run_script(script: pathlib.Path, arguments: list[str], log_path: pathlib.Path) -> str:
    with open(log_path, "w") as log, tempfile.TemporaryDirectory() as temporary_directory:
        os.chmod(temporary_directory, 0o1777)
        try:
            process = subprocess.run([*ISOLATION, sys.executable, script, *arguments], cwd=script.parent,
                                     env={**os.environ, "TMPDIR": temporary_directory}, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                     timeout=TIMEOUT_SECONDS, check=False)
        except subprocess.TimeoutExpired:
            return "timeout"
    return RESULTS.get(process.returncode, "error")


def run_case(case: Case, is_control: bool, log_directory: pathlib.Path) -> bool:
    """Returns whether the result is the expected one."""
    source = (ROOT / case.script).read_text()
    for variable, pattern in RELEASE_USES.items():
        if re.search(pattern, source) and not os.path.isdir(os.environ[variable]):
            print(f"skip\t{variable} is not built\t{case.bug}\t{case.script}", flush=True)
            return True
    log_path, start = log_directory / (case.script.replace("/", "-") + (".control.log" if is_control else ".log")), time.monotonic()
    result = run_script(ROOT / case.script, ["--control"] * is_control, log_path)
    is_expected = result == ("pass" if is_control else {"fixed": "pass", "open": "fail"}[case.state])
    lines = ["\t".join(["ok" if is_expected else "UNEXPECTED", result, case.bug, case.script, f"{time.monotonic() - start:.0f} s", f"load {os.getloadavg()[0]:.0f}"])]
    if not is_expected and result != "pass":
        lines += ["    " + line[:300] for line in log_path.read_text(errors="replace").splitlines()[-20:]]
    print("\n".join(lines), flush=True)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--control", action="store_true", help="leave each script's trigger out; every script must then pass")
    parser.add_argument("--log-directory", type=pathlib.Path)
    parser.add_argument("--priority", choices=("1", "2", "3"))
    parser.add_argument("--state", choices=("fixed", "open"))
    parser.add_argument("--group", choices=("parallel", "serial"), help="by default, the scripts that need an idle machine run one at a time after the others")
    parser.add_argument("patterns", nargs="*", help="a bug ID, or a regular expression for AREA/SCRIPT")
    arguments = parser.parse_args()
    for variable, default in BIN_DIRECTORIES.items():
        os.environ[variable] = os.path.abspath(os.environ.get(variable, default))
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", MINIO_UPDATE="off", PYTHONPATH=str(ROOT / "harness"), PYTHONDONTWRITEBYTECODE="1")
    subprocess.run([*ISOLATION, "true"], check=True)  # unshare exits with 1 if it fails, which would pass for an expected failure.
    log_directory = arguments.log_directory or pathlib.Path(tempfile.mkdtemp(prefix="sitefs-regression-"))
    log_directory.mkdir(parents=True, exist_ok=True)
    cases = list_cases(arguments.priority, arguments.state, arguments.patterns)
    results: list[bool] = []
    for group, job_count in ("parallel", arguments.jobs), ("serial", 1):
        selected = [case for case in cases if arguments.group in (None, group) and needs_idle_machine(case) == (group == "serial")]
        with concurrent.futures.ThreadPoolExecutor(job_count) as pool:
            results += pool.map(lambda case: run_case(case, arguments.control, log_directory), selected)
    print(f"logs: {log_directory}\n{sum(results)} of {len(results)} results are as expected")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())

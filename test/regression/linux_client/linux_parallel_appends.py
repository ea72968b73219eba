#!/usr/bin/python3
"""Three processes of one Linux machine append rows to one log, each through a new O_APPEND descriptor, and pause between bursts.

No call fails, so every row must be in the log.
The guest is suspended for 150 ms twice a second, which --control leaves out.
"""
import contextlib
import os
import signal
import subprocess
import threading
import time
from client_harness import IS_CONTROL, check, run_scenario
from guest import run_guest

PAUSE_SECONDS = 0.2
LOG_COUNT, BURST_COUNT, BURST_ROW_COUNT = 2, 4, 40
OPEN_MODES = {"write_only": ">>", "read_write": "+>>"}
SCRIPT = r"""
for index in $(seq LOG_COUNT); do
  for writer in a b c; do
    perl -e 'for $burst (0..BURST_COUNT-1) {
      for (0..BURST_ROW_COUNT-1) {
        open(LOG, "OPEN_MODE", $ARGV[1]) && syswrite(LOG, sprintf("$ARGV[0]$burst%02d\n", $_)) && close(LOG) or print "PRECONDITION FAILED: append: $!\n";
      }
      select(undef, undef, undef, PAUSE_SECONDS);
    }' $writer /first/MODE_NAME$index.log &
  done
  wait
done
"""
EXPECTED_ROWS = {f"{writer}{burst}{index:02}".encode() for writer in "abc" for burst in range(BURST_COUNT) for index in range(BURST_ROW_COUNT)}


def suspend_guest(finished):
    while not IS_CONTROL and not finished.wait(0.35):
        rows = subprocess.check_output(["ps", "--ppid", str(os.getpid()), "-o", "pid=,comm="], text=True).splitlines()
        for pid in [int(row.split()[0]) for row in rows if "qemu" in row]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.15)
                os.kill(pid, signal.SIGCONT)


def run_test(server):
    finished = threading.Event()
    threading.Thread(target=suspend_guest, args=(finished,), daemon=True).start()
    script = "".join(SCRIPT.replace("OPEN_MODE", mode).replace("MODE_NAME", name) for name, mode in OPEN_MODES.items())
    for name in ("LOG_COUNT", "BURST_ROW_COUNT", "BURST_COUNT", "PAUSE_SECONDS"):
        script = script.replace(name, str(globals()[name]))
    run_guest(server, script, extra_programs=["perl"])
    finished.set()
    tree = server.wait_for_convergence()
    for name in OPEN_MODES:
        contents = [tree[f"{name}{index + 1}.log"] for index in range(LOG_COUNT)]
        missing_count = sum(len(EXPECTED_ROWS - set(content.replace(b"\0", b" ").split())) for content in contents)
        zeroed_count = sum(content.count(0) // 5 for content in contents)
        check(missing_count == 0, f"{name}: none of {len(EXPECTED_ROWS) * LOG_COUNT} rows is missing",
              {"missing_count": missing_count, "zeroed_count": zeroed_count, "file_count": len(tree)})


run_scenario(run_test, "--sites", "2", "--no-delay")

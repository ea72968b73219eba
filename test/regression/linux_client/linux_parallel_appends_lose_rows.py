#!/usr/bin/python3
"""Three processes of one Linux machine run `echo row >>log` at once, as the jobs of a parallel build do.

The rows must be in the log, and there must be no conflict copy (B1, B13, C36). The kernel can lose a row whenever it has no cached
handle, so MAX_MISSING_COUNT allows for the few breaks that publication needs. --control runs the processes one after another.
"""
from client_harness import IS_CONTROL, check, check_equal, run_scenario
from guest import run_guest

NEEDS_IDLE_MACHINE = True  # A guest that pauses for 100 ms loses handle caching. See journal/bugs/saves3-5.md.
SCRIPT = r"""
append_rows() { for index in $(seq 10 49); do echo $1$index >>/first/$2.log || echo "FAIL: append to $2.log"; done; }
for name in 1 2 3 4 5 6; do
  for writer in a b c; do append_rows $writer $name SEPARATOR done
  wait
done
"""
ROWS = {f"{writer}{index}".encode() for writer in "abc" for index in range(10, 50)}
NAMES = [f"{index}.log" for index in range(1, 7)]
MAX_MISSING_COUNT = 6


def run(server):
    run_guest(server, SCRIPT.replace("SEPARATOR", ";" if IS_CONTROL else "&"))
    tree = server.wait_for_convergence()
    missing_count = sum(len(ROWS - set(tree[name].split())) for name in NAMES)
    check(missing_count <= MAX_MISSING_COUNT, f"at most {MAX_MISSING_COUNT} of {len(ROWS) * len(NAMES)} rows are missing", missing_count)
    check_equal(sorted(tree), NAMES, "names")


run_scenario(run, "--sites", "2")

#!/usr/bin/python3
"""Three processes of one Linux machine append rows at once, each through a new descriptor with O_RDWR and O_APPEND, as fopen(path, "a+") gives.

No call fails, so no closed row may become zeros (B1, B13). The race affects about one log in eight. --control opens with O_WRONLY.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from guest import run_guest

NEEDS_IDLE_MACHINE = True  # A guest that pauses for 100 ms loses handle caching. See journal/bugs/saves3-5.md.
SCRIPT = r"""
for index in $(seq 40); do
  for writer in a b c; do
    perl -e 'select(undef, undef, undef, 0.1);
      for (10..49) {
        open(LOG, "OPEN_MODE", $ARGV[1]) && syswrite(LOG, "$ARGV[0]$_\n") && close(LOG) or print "FAIL: append: $!\n";
        select(undef, undef, undef, rand(0.01));
      }' $writer /first/$index.log &
  done
  wait
done
"""
ROW_BYTES = 4


def run(server):
    run_guest(server, SCRIPT.replace("OPEN_MODE", ">>" if IS_CONTROL else "+>>"), extra_programs=["perl"])
    zeroed_row_counts = {name: content.count(0) // ROW_BYTES for name, content in server.wait_for_convergence().items() if 0 in content}
    check_equal(zeroed_row_counts, {}, "zeroed rows, of 120 in each log")


run_scenario(run, "--sites", "2")

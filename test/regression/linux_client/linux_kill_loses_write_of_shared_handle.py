#!/usr/bin/python3
"""A Linux program writes a file and closes it, while a second descriptor shares its handle, so that no CLOSE is sent. The gateway
is killed 3 s later, and the program exits before the restart. The closed write must survive under its name (B1).

--control omits the second descriptor.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from guest import run_guest

SCRIPT = r"""
perl -e 'open(FILE, "+<", $ARGV[0]) && (IS_CONTROL || open(NEWER, "+<", $ARGV[0])) && syswrite(FILE, "new") && close(FILE) or die "PRECONDITION FAILED: $!";
  sleep 3; syswrite(STDOUT, "apply_fault kill\n"); <STDIN>' /first/plan.dat <>/dev/tcp/10.0.2.102/445 >&0
call_host apply_fault start
until ls /first >/dev/null; do sleep 1; done
"""


def run_test(server):
    server.connect(0).write_file("plan.dat", b"old")

    def apply_fault(action):
        server.apply_fault(action, "site01")

    run_guest(server, SCRIPT.replace("IS_CONTROL", str(int(IS_CONTROL))), host_functions=[apply_fault], extra_programs=["perl"])
    check_equal(server.wait_for_convergence()["plan.dat"], b"new", "the content after the restart")


run_scenario(run_test, "--sites", "2", "--no-delay")

#!/usr/bin/python3
"""A Linux program reads a file, updates it and closes it. The gateway is then stopped with SIGTERM and started again. The update must
survive (B1). The kernel defers the CLOSE under handle caching, and the stop does not wait for it.

--control waits 2 s before the signal.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from guest import run_guest

NAMES = ["first.dat", "second.dat", "third.dat"]
# With handle caching, the CLOSE of a reused handle is deferred for 1 s. So the connection to the host is opened first.
SCRIPT = r"""
for name in NAMES; do
  perl -e 'open(FILE, "+<", $ARGV[0]) && sysread(FILE, $content, 3) && close(FILE) or die "PRECONDITION FAILED: read: $!";
    open(FILE, "+<", $ARGV[0]) && syswrite(FILE, "new") && close(FILE) or die "PRECONDITION FAILED: write: $!";
    open(FILE, "+<", $ARGV[0]); select(undef, undef, undef, 0.2); close(FILE);
    sleep DELAY_SECONDS; syswrite(STDOUT, "restart_gateway\n"); <STDIN>' /first/$name <>/dev/tcp/10.0.2.102/445 >&0
  until ls /first >/dev/null; do sleep 1; done
  sync; sleep 1
done
"""


def run_test(server):
    for name in NAMES:
        server.connect(0).write_file(name, b"old")

    def restart_gateway():
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")

    script = SCRIPT.replace("DELAY_SECONDS", "2" if IS_CONTROL else "0").replace("NAMES", " ".join(NAMES))
    run_guest(server, script, host_functions=[restart_gateway], extra_programs=["perl"])
    check_equal(server.wait_for_convergence(), dict.fromkeys(NAMES, b"new"), "contents after the restarts")


run_scenario(run_test, "--sites", "2", "--no-delay")

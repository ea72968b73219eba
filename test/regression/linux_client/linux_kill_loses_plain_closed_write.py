#!/usr/bin/python3
"""A Linux program writes a file and closes it, and the server is killed at once. The closed write must survive (B1).

second_descriptor.dat has two descriptors with one handle, so the first close sends nothing. The other is closed after the reconnect.
--control waits 3 s before each kill.
"""
import os
import signal
import subprocess
from client_harness import IS_CONTROL, USE_SAMBA, check_equal, run_scenario
from guest import run_guest

SCRIPT = r"""
run_step() {
  perl -e "$2"'; syswrite(STDOUT, "restart_server\n"); <STDIN>; sleep 1 while system("ls /first >/dev/null"); sleep 1' /first/$1 <>/dev/tcp/10.0.2.102/445 >&0
  sync; sleep 2
}
run_step overwrite.dat 'open(FILE, ">", $ARGV[0]) && syswrite(FILE, "new") && close(FILE) or die "PRECONDITION FAILED: $!"; sleep DELAY_SECONDS'
run_step update.dat 'open(FILE, "+<", $ARGV[0]) && syswrite(FILE, "new") && close(FILE) or die "PRECONDITION FAILED: $!"; sleep DELAY_SECONDS'
run_step second_descriptor.dat 'open(FILE, "+<", $ARGV[0]) && open(NEWER, "+<", $ARGV[0]) && syswrite(FILE, "new") && close(FILE) or die "PRECONDITION FAILED: $!"'
"""
NAMES = ["overwrite.dat", "update.dat", "second_descriptor.dat"]


def find_gateway_pid(server):
    config_path = server.description["sites"][0]["config_file"]
    rows = subprocess.check_output(["ps", "-ww", "--ppid", str(server.process.pid), "-o", "pid=,args="], text=True).splitlines()
    return next(int(row.split()[0]) for row in rows if config_path in row)


def run_test(server):
    for name in NAMES:
        server.connect(0).write_file(name, b"old")
    server.drain(0)
    gateway_pids = [] if USE_SAMBA else [find_gateway_pid(server)]

    def restart_server():
        if gateway_pids:  # The testbed's fault command takes longer to start than the kernel defers its CLOSE.
            os.kill(gateway_pids[0], signal.SIGSTOP)
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")
        gateway_pids[:] = [] if USE_SAMBA else [find_gateway_pid(server)]

    run_guest(server, SCRIPT.replace("DELAY_SECONDS", "3" if IS_CONTROL else "0"), host_functions=[restart_server], extra_programs=["perl"])
    tree = server.wait_for_convergence()
    for name in NAMES:
        check_equal(tree[name], b"new", f"the content of {name} after the restart")


run_scenario(run_test, "--sites", "2", "--no-delay")

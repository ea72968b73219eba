#!/usr/bin/python3
"""While one Linux process holds a file open, new opens on that machine read the old version for more than 30 s after another office's save.

--control closes the descriptor first.
"""
from guest import *

SCRIPT = r"""
cd /first
exec 9<plan.txt; read -r first_line <&9
CONTROL_STEP
call_host save_at_second_site
for attempt in $(seq 11); do sleep 3; [ "$(cat plan.txt)" = new ] && break; done
check_equal "$(cat plan.txt)" new "a new open reads the stored version within 33 s"
"""


def run_test(server):
    server.connect(0).write_file("plan.txt", b"old\n")
    server.wait_for_convergence()

    def save_at_second_site():
        client = server.connect(1)
        client.read_file("plan.txt")
        client.write_file("plan.txt", b"new\n")
        server.drain(1)

    run_guest(server, SCRIPT.replace("CONTROL_STEP", "exec 9<&-" if IS_CONTROL else ""), host_functions=[save_at_second_site])


run_scenario(run_test, "--sites", "2")

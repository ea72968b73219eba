#!/usr/bin/python3
"""A Linux program opens and closes a table for writing, and then appends half a row through another descriptor.

The kernel sends the first CLOSE late, in mid-save. It must not publish the half row (B7, C2). --control leaves the first open out.
"""
from client_harness import IS_CONTROL, run_scenario
from guest import run_guest

SCRIPT = r"""
cd /first
FIRST_OPEN : >>table.dbf
exec 7<>table.dbf
printf ro | dd bs=2 seek=7 conv=notrunc oflag=nocache status=none >&7
sleep 7
check_equal "$(call_host read_table)" "rows=1,row-01," "site02 has the previous version during the save"
exec 7>&-
"""


def run(server):
    server.connect(0).write_file("table.dbf", b"rows=1,row-01,")
    server.wait_for_convergence()

    def read_table():
        return server.connect(1).read_file("table.dbf").decode()

    run_guest(server, SCRIPT.replace("FIRST_OPEN", "#" if IS_CONTROL else ""), host_functions=[read_table])


run_scenario(run, "--sites", "2")

#!/usr/bin/python3
"""On Linux: name=$(mktemp); { producer; } >$name && mv $name plan.txt. The gateway restarts in an orderly way after the last write.

The gateway has discarded the writes, so the rename must not replace the document with the empty file (B13, C5, S27).
--control leaves the restart out.
"""
from guest import run_guest
from client_harness import IS_CONTROL, check, run_scenario

SCRIPT = r"""
cd /first
cat plan.txt >/dev/null
name=$(mktemp plan.XXXXXX); sleep 7
{ head -c 200000 /dev/zero | tr '\0' N && sleep 1 && call_host restart_gateway >/dev/null && sleep 3; } >$name && mv $name plan.txt
echo "save: exit status $?"; sleep 7
"""


def run(server):
    server.connect(0).write_file("plan.txt", b"O" * 100000)

    def restart_gateway():
        if not IS_CONTROL:
            server.apply_fault("stop", "site01")
            server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, host_functions=[restart_gateway])
    tree = server.wait_for_convergence()
    check(tree["plan.txt"] in (b"O" * 100000, b"N" * 200000), "plan.txt is one whole version", {name: len(content) for name, content in tree.items()})


run_scenario(run, "--sites", "2")

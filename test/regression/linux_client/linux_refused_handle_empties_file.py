#!/usr/bin/python3
"""A kill drops a Linux descriptor's unflushed write. That descriptor is closed, and the program opens the file again and keeps it open.

Another process then overwrites the file. That must succeed (S16), or else leave the last version (C6). Appends must leave no gap.
--control closes the first descriptor before the kill.
"""
from client_harness import IS_CONTROL, check, run_scenario
from guest import run_guest

SCRIPT = r"""
exec 3>>/first/overwritten.log 4>>/first/appended.log
echo -n AA >&3; echo -n AA >&4
CLOSE_EARLY
call_host restart_site
exec 3>&- 4>&-
for attempt in $(seq 30); do ls /first >/dev/null && break; sleep 1; done
exec 3>>/first/overwritten.log 4>>/first/appended.log
echo -n NEW >/first/overwritten.log || echo "FAIL: overwrite after the restart"
echo -n BB >&4
echo -n CC >>/first/appended.log
exec 3>&- 4>&-
"""
NAMES, BASE = ("overwritten.log", "appended.log"), b"0123456789"


def run(server):
    client = server.connect(0)
    for name in NAMES:
        client.write_file(name, BASE)

    def restart_site():
        for name in NAMES:  # The lease break makes the kernel send its cached write.
            client.read_file(name)
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT.replace("CLOSE_EARLY", "exec 3>&- 4>&-" if IS_CONTROL else ""), host_functions=[restart_site])
    tree = server.wait_for_convergence()
    check(tree["overwritten.log"] in (b"NEW", BASE), "overwritten.log has the save or its last version", tree["overwritten.log"])
    check(b"\0" not in tree["appended.log"], "appended.log has no gap", tree["appended.log"])


run_scenario(run, "--sites", "2")

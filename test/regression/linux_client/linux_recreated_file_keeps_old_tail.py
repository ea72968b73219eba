#!/usr/bin/python3
"""A Linux process deletes a file and creates it with O_EXCL. The gateway restarts in an orderly way before the first WRITE.

The deleted version returns, and the kernel reopens it. The save must fail or have only the new bytes (B7, S16, C7).
--control leaves the restart out.
"""
from guest import run_guest
from client_harness import IS_CONTROL, check, run_scenario

SCRIPT = r"""
cd /first
cat plan.txt >/dev/null; sleep 7
rm plan.txt; set -C; exec 9>plan.txt
call_host restart_gateway; sleep 3
head -c 1000 /dev/zero | tr '\0' N | dd conv=fsync status=none >&9; echo "write and fsync: exit status $?"
exec 9>&-; sleep 7
"""


def run(server):
    server.connect(0).write_file("plan.txt", b"O" * 100000)

    def restart_gateway():
        if not IS_CONTROL:
            server.apply_fault("stop", "site01")
            server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, host_functions=[restart_gateway])
    content = server.wait_for_convergence()["plan.txt"]
    check(content in (b"O" * 100000, b"N" * 1000), "the file is one whole version", f"{content.count(b'N')} new and {content.count(b'O')} old bytes")


run_scenario(run, "--sites", "2")

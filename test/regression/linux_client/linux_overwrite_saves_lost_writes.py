#!/usr/bin/python3
"""A power loss of the gateway drops a Linux descriptor's first write. Another program then opens the file with O_TRUNC. The kernel sends
the cached second write and a FLUSH before its truncation. Colleagues must not read zeros and that block as a save (S16, B7).

--control leaves the second write out.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from guest import run_guest

FAULT = globals().get("FAULT", "kill-and-lose-handles")
BLOCK_SIZE = 65536
# dd holds the only descriptor, since the close of a duplicate would write the cache back. sync sends WRITE, but no FLUSH.
SCRIPT = rf"""
cd /first
write_block() {{ head -c {BLOCK_SIZE} /dev/zero | tr '\0' N >&8; sleep 2; }}
mkfifo /tmp/blocks
dd if=/tmp/blocks of=plan.dat bs={BLOCK_SIZE} iflag=fullblock conv=notrunc status=none &
exec 8>/tmp/blocks
write_block; sync; sleep 2
{"" if IS_CONTROL else "write_block"}
call_host restart_gateway
until ls >/dev/null; do sleep 1; done
exec 7>plan.dat || echo PRECONDITION FAILED
call_host check_content
exec 8>&-; wait; exec 7>&-
"""


def run_test(server):
    server.connect(0).write_file("plan.dat", b"O" * 3 * BLOCK_SIZE)

    def restart_gateway():
        server.apply_fault(FAULT, "site01")
        server.apply_fault("start", "site01")

    def check_content():
        check_equal(server.connect(0).read_file("plan.dat")[::BLOCK_SIZE], b"OOO", "a read during the overwrite gets the last version")

    run_guest(server, SCRIPT, host_functions=[restart_gateway, check_content])


run_scenario(run_test, "--sites", "2", "--no-delay")

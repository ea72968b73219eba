#!/usr/bin/python3
"""A kill of the gateway drops a Linux descriptor's first write. The kernel sends its cached second write through a later open, which saves a mix.

--control leaves the second open out.
"""
from guest import *

BLOCK_SIZE = 65536
# dd holds the only descriptor, since the close of a duplicate would write the cache back. sync sends WRITE, but no FLUSH.
SCRIPT = rf"""
cd /first
write_block() {{ head -c {BLOCK_SIZE} /dev/zero | tr '\0' N >&8; sleep 2; }}
mkfifo /tmp/blocks
dd if=/tmp/blocks of=plan.dat bs={BLOCK_SIZE} iflag=fullblock conv=notrunc status=none &
exec 8>/tmp/blocks
write_block; sync; sleep 3; write_block
call_host restart_gateway
until ls >/dev/null; do sleep 1; done
{"" if IS_CONTROL else "exec 7<>plan.dat; sync"}
exec 8>&-; wait; exec 7>&-; sleep 7
"""


def run_test(server):
    server.connect(0).write_file("plan.dat", b"O" * 2 * BLOCK_SIZE)

    def restart_gateway():
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, host_functions=[restart_gateway])
    blocks = server.wait_for_convergence()["plan.dat"][::BLOCK_SIZE]
    check(blocks in (b"OO", b"NN"), "plan.dat is one whole version", blocks)


run_scenario(run_test, "--sites", "2")

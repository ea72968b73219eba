#!/usr/bin/python3
"""A power loss of the gateway drops a Linux descriptor's first write, and the file's directory is then renamed. The kernel must not be able
to send the cached second write through an open of the new path, which would save a mix (S16, B7).

--control leaves the rename out.
"""
from client_harness import IS_CONTROL, check, run_scenario
from guest import run_guest

BLOCK_SIZE = 65536
PATH = "project/plan.dat" if IS_CONTROL else "tower/plan.dat"
# dd holds the only descriptor, since the close of a duplicate would write the cache back. sync sends WRITE, but no FLUSH.
SCRIPT = rf"""
cd /first
write_block() {{ head -c {BLOCK_SIZE} /dev/zero | tr '\0' N >&8; sleep 2; }}
mkfifo /tmp/blocks
dd if=/tmp/blocks of=project/plan.dat bs={BLOCK_SIZE} iflag=fullblock conv=notrunc status=none &
exec 8>/tmp/blocks
write_block; sync; sleep 2; write_block
call_host restart_gateway
until ls >/dev/null; do sleep 1; done
{"" if IS_CONTROL else "mv project tower || echo PRECONDITION FAILED"}
exec 7<>{PATH}; sync
exec 8>&-; wait; exec 7>&-; sleep 3
"""


def run_test(server):
    client = server.connect(0)
    client.make_directory("project")
    client.write_file("project/plan.dat", b"O" * 2 * BLOCK_SIZE)

    def restart_gateway():
        server.apply_fault("kill-and-lose-handles", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, host_functions=[restart_gateway])
    blocks = server.wait_for_convergence()[PATH][::BLOCK_SIZE]
    check(blocks in (b"OO", b"NN"), f"{PATH} is one whole version", blocks)


run_scenario(run_test, "--sites", "2", "--no-delay")

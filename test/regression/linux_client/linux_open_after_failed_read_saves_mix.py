#!/usr/bin/python3
"""A kill of the gateway drops a Linux descriptor's first write. A read through a read-only descriptor then fails. The kernel must
not be able to send the cached second write through the next open, which would save a mix (S16, B7).

--control leaves the failed read out.
"""
from guest import IS_CONTROL, check, run_guest, run_scenario

BLOCK_SIZE = 65536
# dd holds the only writable descriptor, since the close of a duplicate would write the cache back. sync sends WRITE, but no FLUSH.
SCRIPT = rf"""
cd /first
write_block() {{ head -c {BLOCK_SIZE} /dev/zero | tr '\0' N >&8; sleep 2; }}
mkfifo /tmp/blocks
exec 6<plan.dat
dd if=/tmp/blocks of=plan.dat bs={BLOCK_SIZE} iflag=fullblock conv=notrunc status=none &
exec 8>/tmp/blocks
write_block; sync; sleep 3; write_block
call_host restart_gateway
until ls >/dev/null; do sleep 1; done
{"" if IS_CONTROL else f"dd bs={BLOCK_SIZE} skip=3 count=1 of=/dev/null status=none <&6"}
exec 7<>plan.dat; sync
exec 8>&-; wait; exec 7>&- 6<&-; sleep 7
"""


def run_test(server):
    server.connect(0).write_file("plan.dat", b"O" * 4 * BLOCK_SIZE)

    def restart_gateway():
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, host_functions=[restart_gateway])
    blocks = server.wait_for_convergence()["plan.dat"][::BLOCK_SIZE]
    check(blocks in (b"OOOO", b"NNOO"), "plan.dat is one whole version", blocks)


run_scenario(run_test, "--sites", "2")

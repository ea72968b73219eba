#!/usr/bin/python3
"""A kill of the gateway drops a Linux descriptor's first write. A read through a writable descriptor fails, so the machine's next open
counts as a new save. The kernel sends the cached second write through it, which saves a mix (S16, B7).

--control leaves the failed read out.
"""
from guest import IS_CONTROL, check, run_guest, run_scenario

BLOCK_SIZE = 65536
# No writable descriptor is duplicated or closed early, since that would write the cache back. sync sends WRITE, but no FLUSH.
SCRIPT = rf"""
cd /first
echo 0 >/proc/sys/vm/dirty_writeback_centisecs
write_block() {{ head -c {BLOCK_SIZE} /dev/zero | tr '\0' N >&8; sleep 2; }}
mkfifo /tmp/blocks /tmp/steps
( exec 6<>plan.dat 5</tmp/steps; read -r -u 5 && read -r -n 1 -u 6; : >/tmp/has_read; read -r -u 5 ) &
exec 6>/tmp/steps
dd if=/tmp/blocks of=plan.dat bs={BLOCK_SIZE} seek=2 iflag=fullblock conv=notrunc status=none 6>&- &
exec 8>/tmp/blocks
write_block; sync; sleep 3; write_block
call_host restart_gateway
until ls >/dev/null; do sleep 1; done
{"" if IS_CONTROL else "echo >&6; until [ -e /tmp/has_read ]; do sleep 1; done"}
exec 7<>plan.dat; sync
exec 8>&- 6>&-; wait; exec 7>&-; sleep 7
"""


def run_test(server):
    server.connect(0).write_file("plan.dat", b"O" * 4 * BLOCK_SIZE)

    def restart_gateway():
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, host_functions=[restart_gateway])
    blocks = server.wait_for_convergence()["plan.dat"][::BLOCK_SIZE]
    check(blocks in (b"OOOO", b"OONN"), "plan.dat is one whole version", blocks)


run_scenario(run_test, "--sites", "2")

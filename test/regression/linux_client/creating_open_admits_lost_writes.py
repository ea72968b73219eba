#!/usr/bin/python3
"""A kill of the gateway follows a Linux descriptor's first write, and a colleague then renames the file. The kernel must not be able
to send the cached second write through an O_CREAT open of the new name, which would save a mix (S16, B7).

--control looks the new name up before the open.
"""
from client_harness import IS_CONTROL, check, run_scenario
from guest import run_guest

FAULT = globals().get("FAULT", "kill")
BLOCK_SIZE = 65536
# dd holds the only descriptor, since the close of a duplicate would write the cache back. sync sends WRITE, but no FLUSH.
SCRIPT = rf"""
cd /first
write_block() {{ head -c {BLOCK_SIZE} /dev/zero | tr '\0' N >&8; sleep 2; }}
mkfifo /tmp/blocks
dd if=/tmp/blocks of=draft.dat bs={BLOCK_SIZE} iflag=fullblock conv=notrunc status=none &
exec 8>/tmp/blocks
write_block; sync; sleep 2; write_block
call_host restart_gateway
until ls >/dev/null; do sleep 1; done
call_host rename_file
{"stat plan.dat >/dev/null" if IS_CONTROL else ""}
exec 7<>plan.dat; sync
exec 8>&-; wait; exec 7>&-; sleep 3
"""


def run_test(server):
    server.connect(0).write_file("draft.dat", b"O" * 2 * BLOCK_SIZE)

    def restart_gateway():
        server.apply_fault(FAULT, "site01")
        server.apply_fault("start", "site01")

    def rename_file():
        server.connect(0).rename("draft.dat", "plan.dat")

    run_guest(server, SCRIPT, host_functions=[restart_gateway, rename_file])
    blocks = server.wait_for_convergence()["plan.dat"][::BLOCK_SIZE]
    check(blocks in (b"OO", b"NN"), "plan.dat is one whole version", blocks)


run_scenario(run_test, "--sites", "2", "--no-delay")

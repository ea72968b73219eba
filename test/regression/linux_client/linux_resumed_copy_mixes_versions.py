#!/usr/bin/python3
"""A restart of the gateway fails a Linux overwrite, and the user resumes it with `curl -C -`, which appends at the file's size, as
`wget -c` and `rsync --append` do. The result must not be the previous version with the new one's tail (B7, S16).

--control writes to an unused name.
"""
from client_harness import IS_CONTROL, check, run_scenario
from guest import run_guest

FAULT, RESUME_COUNT = globals().get("FAULT", "stop"), globals().get("RESUME_COUNT", 1)
BLOCK_SIZE = 65536
# sync sends WRITE, but no FLUSH.
SCRIPT = rf"""
head -c {8 * BLOCK_SIZE} /dev/zero | tr '\0' N >/tmp/source
{{ head -c {5 * BLOCK_SIZE} /tmp/source; sleep 1; sync; call_host restart_gateway >/dev/null
  until ls /first >/dev/null; do sleep 1; done; head -c {3 * BLOCK_SIZE} /tmp/source
}} | dd of=/first/model.rvt bs={BLOCK_SIZE} iflag=fullblock conv=fsync status=none {"" if FAULT == "stop" else "&& echo PRECONDITION FAILED"}
sleep 3; ls -l /first/model.rvt
for attempt in $(seq {RESUME_COUNT}); do curl --silent --show-error -C - -o /first/model.rvt file:///tmp/source; echo "curl: exit status $?"; done; sleep 2
"""


def run_test(server):
    if not IS_CONTROL:
        server.connect(0).write_file("model.rvt", b"O" * 4 * BLOCK_SIZE)

    def restart_gateway():
        server.apply_fault(FAULT, "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, host_functions=[restart_gateway], extra_programs=["curl"])
    blocks = server.wait_for_convergence()["model.rvt"][::BLOCK_SIZE]
    check(blocks in (b"O" * 4, b"N" * 8), "model.rvt is one whole version", blocks)


run_scenario(run_test, "--sites", "2", "--no-delay")

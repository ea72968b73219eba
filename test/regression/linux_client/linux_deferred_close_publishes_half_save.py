#!/usr/bin/python3
"""A Linux program opens and closes a file for writing (touch, or a test of access), and then saves it through another descriptor.

The kernel sends the first CLOSE late, in mid-save. It must not publish half the save. --control leaves the first open out.
"""
from guest import *

SCRIPT = r"""
cd /first
write_half() { tr '\0' B </dev/zero | dd bs=50000 count=1 iflag=fullblock oflag=nocache status=none; }
FIRST_OPEN : >>in-place.dwg
exec 7<>in-place.dwg; write_half >&7
FIRST_OPEN touch overwritten.dwg
exec 8>overwritten.dwg; write_half >&8
sleep 7
for name in in-place.dwg overwritten.dwg; do
  check_equal "$(call_host describe_file $name)" "A=100000 B=0" "site02 has the previous version of $name during the save"
done
exec 7>&- 8>&-
"""


def run(server):
    for name in ("in-place.dwg", "overwritten.dwg"):
        server.connect(0).write_file(name, b"A" * 100000)
    server.wait_for_convergence()

    def describe_file(name):
        content = server.connect(1).read_file(name)
        return f"A={content.count(b'A')} B={content.count(b'B')}"

    run_guest(server, SCRIPT.replace("FIRST_OPEN", "#" if IS_CONTROL else ""), host_functions=[describe_file], extra_programs=["touch"])


run_scenario(run, "--sites", "2")

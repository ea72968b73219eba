#!/usr/bin/python3
"""A Linux machine with a default mount has read some files, which a colleague then renames. The next read with sendfile
must deliver exactly each file's bytes (B7).

--control leaves the renames out.
"""
from client_harness import IS_CONTROL, Client, run_scenario
from guest import run_guest
from impacket.ntlm import compute_nthash

USER_CONFIG = f'[[smb.users]]\nname = "ben"\nnt_hash = "{compute_nthash("password").hex()}"'
FILE_COUNT, FILE_SIZE = 6, 1000000
# The cat of BusyBox uses sendfile.
SCRIPT = rf"""
cat /first/* >/dev/null; sleep 2
{"" if IS_CONTROL else "call_host rename_files"}
sleep 2
for path in /first/*; do check_equal "$(timeout -s KILL 5 busybox cat $path | wc -c)" {FILE_SIZE} "byte count of $path"; done
"""


def run_test(server):
    colleague = Client(server.ports[0], "ben", "password", "files")
    for index in range(FILE_COUNT):
        colleague.write_file(f"draft{index}.dwg", b"A" * FILE_SIZE)

    def rename_files():
        for index in range(FILE_COUNT):
            colleague.rename(f"draft{index}.dwg", f"plan{index}.dwg")

    run_guest(server, SCRIPT, host_functions=[rename_files])


run_scenario(run_test, "--sites", "2", "--no-delay", "--gateway-config", USER_CONFIG)

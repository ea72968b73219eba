#!/usr/bin/python3
"""A process on a nolease mount has read half of a file, another office replaces it, and the gateway restarts.

The descriptor must then get one version or an error (B7, C8). --control mounts with leases.
"""
from client_harness import IS_CONTROL, require, run_scenario, wait_until
from guest import run_guest

SCRIPT = r"""
cd /first
exec 7<rooms.csv
dd bs=1000000 count=1 iflag=fullblock status=none <&7 >/tmp/output
call_host save_remotely; call_host restart_gateway; sleep 3
if cat <&7 >>/tmp/output; then
  check_equal "A=$(tr -cd A </tmp/output | wc -c) B=$(tr -cd B </tmp/output | wc -c)" "A=2000000 B=0" "one descriptor reads one version"
fi
exec 7<&-
"""


def run(server):
    local, remote = server.connect_all()
    local.write_file("rooms.csv", b"A" * 2000000)

    def save_remotely():
        require(wait_until(lambda: remote.read_file("rooms.csv")), "version 1 reaches site02")
        remote.write_file("rooms.csv", b"B" * 2000000)
        require(wait_until(lambda: local.read_file("rooms.csv")[:1] == b"B"), "version 2 reaches site01")

    def restart_gateway():
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, mount_options="" if IS_CONTROL else ",nolease", host_functions=[save_remotely, restart_gateway])


run_scenario(run, "--sites", "2")

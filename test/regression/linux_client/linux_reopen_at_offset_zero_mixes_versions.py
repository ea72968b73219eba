#!/usr/bin/python3
"""clients-7: a process on a nolease mount has read the second half of a file. Another office replaces the file, and the
gateway restarts. The process then reads the first half, from offset 0.

The descriptor must get one version or an error (B7, C8). --control mounts with leases.
"""
from client_harness import IS_CONTROL, require, run_scenario, wait_until
from guest import run_guest

SCRIPT = r"""
read_half() { perl -e 'sysseek(STDIN, $ARGV[0], 0) && sysread(STDIN, $data, 1 << 20) or exit 1; print $data' $1 <&7; }
exec 7</first/rooms.csv
read_half 1048576 >/tmp/output || echo PRECONDITION FAILED
call_host save_remotely; call_host restart_gateway; sleep 3
until ls /first >/dev/null; do sleep 1; done
if read_half 0 >>/tmp/output; then
  check_equal "A=$(tr -cd A </tmp/output | wc -c) B=$(tr -cd B </tmp/output | wc -c)" "A=2097152 B=0" "one descriptor reads one version"
fi
exec 7<&-
"""


def run_test(server):
    local, remote = server.connect_all()
    local.write_file("rooms.csv", b"A" * (2 << 20))

    def save_remotely():
        require(wait_until(lambda: remote.read_file("rooms.csv")), "version 1 reaches site02")
        remote.write_file("rooms.csv", b"B" * (2 << 20))
        require(wait_until(lambda: local.read_file("rooms.csv")[:1] == b"B"), "version 2 reaches site01")

    def restart_gateway():
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT, mount_options="" if IS_CONTROL else ",nolease", host_functions=[save_remotely, restart_gateway], extra_programs=["perl"])


run_scenario(run_test, "--sites", "2", "--no-delay")

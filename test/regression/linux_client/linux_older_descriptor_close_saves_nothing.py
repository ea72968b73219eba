#!/usr/bin/python3
"""A Linux process opens a log for appending and then for updates, appends through the first descriptor and closes it.

The kernel writes through the second handle. The CLOSE of the first must save the row (B1, B8, C1). --control closes both.
"""
from client_harness import IS_CONTROL, run_scenario, wait_until
from guest import run_guest

SCRIPT = r"""
cd /first
exec 8>>log.txt 9<>log.txt; read -r first_line <&9
echo line2 >&8; exec 8>&- CONTROL_STEP
check_equal "$(call_host await_lines)" "line1 line2" "another client sees the closed append"
call_host restart_gateway
check_equal "$(call_host await_lines)" "line1 line2" "the append survives a kill of the gateway"
"""


def run(server):
    server.connect(0).write_file("log.txt", b"line1\n")

    def await_lines():
        client = server.connect(0)
        wait_until(lambda: b"line2" in client.read_file("log.txt"), 15)
        return " ".join(client.read_file("log.txt").decode().split())

    def restart_gateway():
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT.replace("CONTROL_STEP", "9>&-" if IS_CONTROL else ""), host_functions=[await_lines, restart_gateway])


run_scenario(run, "--sites", "2")

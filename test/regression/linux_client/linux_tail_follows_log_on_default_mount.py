#!/usr/bin/python3
"""loosened-11: `tail -f` on a default mount prints every row that other machines append to a log, in one office and from another.

BusyBox's tail starts again if the kernel's cached size is below its offset, so rows may repeat. The script prints how often; --samba compares.
--control appends before the open.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, run_scenario
from guest import run_guest

ROW_COUNT = 40
SCRIPT = r"""
[ IS_CONTROL = 1 ] && call_host append_rows
tail -n +1 -f /first/build.log >/tmp/rows 2>/dev/null &
until [ -s /tmp/rows ]; do sleep 0.2; done
[ IS_CONTROL = 1 ] || call_host append_rows
for attempt in $(seq 30); do grep -q "row$((ROW_COUNT - 1))" /tmp/rows || sleep 1; done
kill $!; wait
echo "tail has started $(grep -c first /tmp/rows) times"
check_equal "$(echo $(awk '!seen[$0]++' /tmp/rows))" "first $(echo $(seq 0 $((ROW_COUNT - 1)) | sed s/^/row/))" "the distinct rows that tail has printed"
"""


def run_test(server):
    server.connect(0).write_file("build.log", b"first\n")

    def append_rows():
        clients, content = [server.connect(site_index) for site_index in range(2)], b"first\n"
        for index in range(ROW_COUNT):
            if index == ROW_COUNT // 2:
                server.wait_for_convergence()
            client, row = clients[2 * index // ROW_COUNT], f"row{index}\n".encode()
            handle = client.open("build.log", READ_WRITE)
            client.write(handle, row, len(content))
            client.close(handle)
            content += row
            time.sleep(0.3)

    run_guest(server, SCRIPT.replace("IS_CONTROL", str(int(IS_CONTROL))).replace("ROW_COUNT", str(ROW_COUNT)), host_functions=[append_rows])


run_scenario(run_test, "--sites", "2", "--no-delay")

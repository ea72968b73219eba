#!/usr/bin/python3
"""`tail -f` on Linux opens an existing log. Another machine of its office and then one of another office append a row. It must print both.

--control appends before the open.
"""
from client_harness import IS_CONTROL, READ_WRITE, run_scenario
from guest import run_guest

SCRIPT = r"""
[ IS_CONTROL = 1 ] && call_host append_rows
tail -f /first/build.log >/tmp/rows &
until [ -s /tmp/rows ]; do sleep 0.2; done
[ IS_CONTROL = 1 ] || call_host append_rows
for attempt in $(seq 10); do grep -q site1 /tmp/rows || sleep 1; done
kill $!; wait
check_equal "$(echo $(cat /tmp/rows))" "first site0 site1" "the rows that tail has printed"
"""


def run_test(server):
    server.connect(0).write_file("build.log", b"first\n")

    def append_rows():
        for site_index in range(2):
            size = len(server.wait_for_convergence()["build.log"])
            client = server.connect(site_index)
            handle = client.open("build.log", READ_WRITE)
            client.write(handle, f"site{site_index}\n".encode(), size)
            client.close(handle)

    # With a cached size, tail reads past it if an append arrives in mid-poll, takes that for a truncation, and starts again.
    run_guest(server, SCRIPT.replace("IS_CONTROL", str(int(IS_CONTROL))), mount_options=",actimeo=0", host_functions=[append_rows])


run_scenario(run_test, "--sites", "2", "--no-delay")

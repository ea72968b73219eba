#!/usr/bin/python3
"""A user copies a large file into a directory by mistake, deletes the directory and makes it again.

Until the deleted file has been uploaded, the connected office does not see another office's stored save
there, and its own saves there are not stored. --control deletes only the file.
"""
from conflict_harness import *


def run_case(cluster):
    alice, bob, dave = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "dave")
    bob.make_directory("project")
    bob.make_directory("project/incoming")
    cluster.wait_for_convergence("project")
    bob.write_file("project/incoming/scan.e57", make_content("scan", 80 << 20))  # 67 s at the upload limit.
    bob.delete("project/incoming/scan.e57")
    if not IS_CONTROL:
        bob.delete("project/incoming")
        bob.make_directory("project/incoming")
    dave.write_file("project/incoming/dave.dwg", make_content("dave"))
    alice.write_file("project/incoming/alice.dwg", make_content("alice"))
    require(cluster.drain_site(0), "site index 0 stores alice's save")
    start_time, delays = time.monotonic(), {}

    def have_arrived():
        for client, name in ((dave, "alice.dwg"), (alice, "dave.dwg")):
            if any(path.endswith(name) for path in client.list_tree("project")):
                delays.setdefault(name, round(time.monotonic() - start_time, 1))
        return len(delays) == 2

    wait_until(have_arrived, 150, 0.3)
    for name in ("alice.dwg", "dave.dwg"):
        check(delays.get(name, 150) <= 30, f"{name} reaches the other site within 30 s", delays.get(name))
    print(f"load average: {os.getloadavg()[0]:.0f}")


run_scenario(run_case, "--sites", "2", "--gateway-config", 'store.upload_limit = "10 Mbit/s"')

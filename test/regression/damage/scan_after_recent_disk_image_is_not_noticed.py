#!/usr/bin/python3
"""limits-3: a gateway is restored from a recent image of its disk, which lacks two load records, and a scanner reads the next versions.

The stale save of the text must make a copy, and that of the incompressible file must at least be reported. --control leaves out the scan.
"""
from conflict_harness import IS_CONTROL, check, json, make_content, random, run_scenario, wait_until

TEXT_PATH, BINARY_PATH = "project/rooms.txt", "project/plan.psd"


def make_rows(label, edited_index=None):
    rows = (f"{index} {random.Random(label if index == edited_index else index).randbytes(24).hex()}\n" for index in range(200))
    return "".join(rows).encode()


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")

    def save_files(client, label, edited_index):
        client.write_file(TEXT_PATH, make_rows(label, edited_index))
        client.write_file(BINARY_PATH, make_content(label))

    def read_files(client):
        return [client.read_file(path) for path in (TEXT_PATH, BINARY_PATH)]

    def list_conflicts():
        return sorted((item["kind"], item["path"]) for item in json.loads(cluster.run_command(1, "conflicts", "--json").stdout))

    bob.make_directory("project")
    save_files(bob, "base", None)
    cluster.wait_for_convergence("project")
    cluster.apply_fault("partition", 0)
    cluster.apply_fault("snapshot-disk", 0)
    read_files(alice)
    for action in ("kill", "heal", "old-disk"):
        cluster.apply_fault(action, 0)
    save_files(bob, "bob", 20)
    cluster.wait_for_convergence("project")
    alice.reconnect()
    if not IS_CONTROL:
        read_files(alice)
    save_files(alice, "alice", 150)
    check(wait_until(lambda: bob.read_file("project/rooms (conflict site02).txt") == make_rows("bob", 20)), "Bob's text has a copy")
    check(wait_until(lambda: any(path == BINARY_PATH for _, path in list_conflicts())), "Bob's incompressible version is listed", list_conflicts())


run_scenario(run_test, "--sites", "2", "--no-delay")

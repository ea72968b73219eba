#!/usr/bin/python3
"""limits-1: two offices edit a document of 1000 bytes whose name matches a lock file's pattern.

Both edits must have a name, or else a notice and a version in history. --control uses another extension.
"""
from conflict_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until

PATH = "project/doors.dat" if IS_CONTROL else "project/doors.dwl"
FILE_SIZE = 1000


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("base", FILE_SIZE))
    require(wait_until(lambda: bob.read_label(PATH) == "base", 60), "the file reaches the second site")
    cluster.apply_fault("partition", 1)
    for client in alice, bob:
        client.write_file(PATH, make_content(client.user, FILE_SIZE))
    cluster.apply_fault("heal", 1)
    labels = cluster.wait_for_convergence("project")
    notices, versions = cluster.run_command(0, "conflicts", "--auxiliary").stdout, cluster.run_command(0, "versions", PATH).stdout
    history = PATH.replace("/", "/.sitefs-versions/")
    history_labels = {alice.read_label(f"{history}/{name}") for name in alice.list_directory(history)}
    is_reported = PATH in notices and versions.count("alice") == 2 and "bob" in versions and {"alice", "bob"} <= history_labels | set(labels.values())
    check(set(labels.values()) == {"alice", "bob"} or is_reported, "both edits have a name, or a notice and a version", (labels, notices, versions, history_labels))
    conflicts = cluster.run_command(0, "conflicts").stdout
    check(IS_CONTROL or PATH not in conflicts, "the notice is not among the conflicts", conflicts)


run_scenario(run_test, "--sites", "2", "--no-delay")

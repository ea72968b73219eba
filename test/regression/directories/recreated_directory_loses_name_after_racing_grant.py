#!/usr/bin/python3
"""clients10-5: a partitioned office deletes a directory and makes it again, while another office only grants a user access to it.

The new files must be at their path, or the conflict name must be reported. --control omits the grant.
"""
import time

from accesslib import IS_CONTROL, allow_users, check, make_content, run_scenario, try_call


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project", allow_users("alice", "bob", flags=3))
    alice.make_directory("project/plots")
    alice.write_file("project/plots/plan.pdf", make_content("first"))
    cluster.drain_sites()
    cluster.apply_fault("partition", "site01")
    if not IS_CONTROL:
        bob.set_acl("project/plots", allow_users("alice", "bob", "carol", flags=3))
    alice.delete("project/plots/plan.pdf")
    alice.delete("project/plots")
    alice.make_directory("project/plots")
    alice.write_file("project/plots/plan.pdf", make_content("second"))
    time.sleep(5)
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites(5)
    cluster.drain_sites(3)
    report = cluster.run_command(0, "conflicts").stdout
    is_at_path = try_call(alice.read_file, "project/plots/plan.pdf") == make_content("second")
    check(is_at_path or "plots" in report, "project/plots/plan.pdf has the save, or a report names the directory", (alice.list_directory("project"), report))


run_scenario(run_test, "--no-delay")

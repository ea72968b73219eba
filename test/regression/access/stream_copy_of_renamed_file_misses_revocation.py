#!/usr/bin/python3
"""late4-4 (tree4-4): a removed user reads the conflict copy that a racing stream write makes of a renamed and then deleted file.

--control deletes the file without the rename.
"""
from accesslib import IS_CONTROL, allow_users, check, get_label, make_content, run_scenario, try_call


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project", allow_users("alice", "bob", "carol", flags=3))
    path = "project/fees.xlsx"
    alice.write_file(path, make_content("fees"))
    cluster.drain_sites()
    bob.read_file(path)
    cluster.apply_fault("partition", "site02")
    if not IS_CONTROL:
        alice.rename(path, "project/old.xlsx")
        cluster.run_command(0, "drain")
    alice.delete(path if IS_CONTROL else "project/old.xlsx")
    alice.set_acl("project", allow_users("alice", "bob", flags=3))
    cluster.run_command(0, "drain")
    bob.write_file(f"{path}:note", make_content("bob's note"))
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites(5)
    cluster.drain_sites(3)
    carol = cluster.connect(0, "carol")
    results = {name: try_call(carol.read_file, f"project/{name}:note") for name in alice.list_directory("project")}
    labels = {name: get_label(result) for name, result in results.items() if isinstance(result, bytes)}
    check(not labels, "carol reads no stream that was written after her removal", labels)


run_scenario(run_test, "--no-delay")

#!/usr/bin/python3
"""tools3-1 (C20, B13): a cut-off office writes a named stream of a file that another office turns into a conflict copy.
If that office has also granted one more user access to the file, the stream is under no name.

--control leaves out the grant.
"""
from accesslib import IS_CONTROL, allow_users, check, require, run_scenario, try_call, wait_until

PATH = "plan.dwg"


def run_test(cluster):
    alice, admin, bob = cluster.connect(0, "alice"), cluster.connect(1, "admin"), cluster.connect(1, "bob")
    admin.write_file(PATH, b"first", allow_users("admin", "alice", "bob"))
    bob.read_file(PATH)
    wait_until(lambda: alice.read_file(PATH))
    alice.write_file(PATH, b"from alice")
    cluster.drain_sites()
    wait_until(lambda: admin.read_file(PATH) == b"from alice")
    cluster.apply_fault("partition", "site01")
    if not IS_CONTROL:
        admin.set_acl(PATH, allow_users("admin", "alice", "bob", "carol"))
    alice.write_file(f"{PATH}:notes", b"note")
    bob.delete(PATH)
    bob.write_file(PATH, b"stale save of bob")
    require(cluster.run_command(1, "drain").returncode == 0, "site02 drains")
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites(delay=3)
    files = {name: (alice.read_file(name), try_call(alice.read_file, f"{name}:notes")) for name in alice.list_directory("")}
    check((b"from alice", b"note") in files.values(), f"the file of alice has its stream: {files}")


run_scenario(run_test, "--no-delay")

#!/usr/bin/python3
"""feed6-2 (A9, C20): a named stream of a restricted file races that file's delete, and lands on the unrestricted copy
of an earlier conflict, where a denied user reads it. A racing delete of another stream is applied to that copy too.

--control: the last edit changes the size of the file.
"""
from accesslib import IS_CONTROL, READ_WRITE, allow_users, check, is_denied, make_content, require, run_scenario, try_call, wait_until

PATH, COPY_PATH = "plan.dwg", "plan (conflict site01).dwg"


def edit_file(client, label, size=4096):
    client.read_file(PATH)
    client.with_handle(PATH, lambda handle: client.write(handle, make_content(label, size)), READ_WRITE)


def run_test(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "carol")
    alice.write_file(PATH, make_content("original", 4096))
    alice.write_file(f"{PATH}:review", b"review")
    cluster.drain_sites()
    cluster.apply_fault("partition", "site01")
    edit_file(alice, "first edit of alice")
    edit_file(bob, "edit of bob")
    cluster.apply_fault("heal", "site01")
    wait_until(lambda: carol.read_file(f"{COPY_PATH}:review"))
    cluster.drain_sites(delay=3)
    alice.set_acl(PATH, allow_users("alice", "bob"))
    edit_file(alice, "second edit of alice", 5000 if IS_CONTROL else 4096)
    cluster.drain_sites()
    require(is_denied(try_call(carol.read_file, PATH)), "carol cannot read the file")

    cluster.apply_fault("partition", "site01")
    alice.write_file(f"{PATH}:notes", b"confidential")
    alice.delete(f"{PATH}:review")
    bob.read_file(PATH)
    bob.delete(PATH)
    require(cluster.run_command(1, "drain").returncode == 0, "the delete is stored")
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites(delay=3)
    notes, review = (try_call(carol.read_file, f"{COPY_PATH}:{name}") for name in ("notes", "review"))
    check(notes != b"confidential", f"carol cannot read the stream of the restricted file: {notes!r}")
    check(review == b"review", f"the earlier copy keeps its own stream: {review!r}")


run_scenario(run_test, "--no-delay")

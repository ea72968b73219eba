#!/usr/bin/python3
"""`conflicts recover` and `restore` of a deleted file publish content to a user whose access was revoked.

The revocation is applied to the project's directory and to every file in it, as Explorer does.
--control: the access is revoked before the cut-off save and the delete.
--recover-only, --restore-only: check only that command.
"""
from operator_harness import *


def run_test(cluster):
    alice, writer, mallory = cluster.connect(0, "alice"), cluster.connect(0, "alice"), cluster.connect(1, "mallory")

    def revoke_access():
        for path in ["", *alice.read_tree("tower")]:
            alice.set_acl(f"tower/{path}".rstrip("/"), ["admin", "alice"])
        cluster.drain(delay=2)

    def check_denied(path, as_of=None):
        check_equal(mallory.read_label(path, as_of), "STATUS_ACCESS_DENIED", f"mallory cannot read {'the previous version of ' * bool(as_of)}{path}")

    alice.make_directory("tower")
    alice.make_directory("tower/bids")
    for path in ("tower/plan.dwg", "tower/fees.xlsx", "tower/bids/offer.pdf"):
        alice.write_file(path, make_content(f"content of {path}"))
    if IS_CONTROL:
        revoke_access()
    cluster.drain(delay=2)
    restore_time, snapshot_second = mark_time(), int(time.time())
    writer.write(writer.open("tower/plan.dwg", READ_WRITE), b"unflushed", 1000)
    writer.socket.close()
    alice.delete("tower/fees.xlsx")
    alice.delete_tree("tower/bids")
    if not wait_until(lambda: cluster.query_json(0, "conflicts")):
        raise RuntimeError("no cut-off save was reported")
    cluster.drain()
    if not IS_CONTROL:
        revoke_access()
    check_denied("tower/plan.dwg")
    check_denied("tower/fees.xlsx", snapshot_second)
    check_denied("tower/bids/offer.pdf", snapshot_second)

    if "--restore-only" not in sys.argv:
        cluster.run_command(0, "conflicts", "recover", cluster.query_json(0, "conflicts")[0]["id"])
        cluster.drain(delay=2)
        check_denied("tower/plan (recovered).dwg")
    if "--recover-only" not in sys.argv:
        cluster.run_command(0, "restore", "tower", "--at", restore_time)
        cluster.drain(delay=2)
        check_denied("tower/fees.xlsx")
        check_denied("tower/bids/offer.pdf")


run_scenario(run_test, "--sites", "2", "--no-delay")

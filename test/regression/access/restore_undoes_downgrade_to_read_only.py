#!/usr/bin/python3
"""rights2-4: a file that is restored on the page must not be writable by a user whom its directory has since made read-only.

The restore acts like the user's own save of those bytes. --control makes that save instead.
"""
from accesslib import FULL, IS_CONTROL, allow_users, encode_ace, encode_descriptor, is_denied, try_call
from portal_harness import run


def run_test(offices):
    alice, bob, page = offices.connect(0, "alice"), offices.connect(0, "bob"), offices.browse(0, "alice")
    alice.make_directory("P", allow_users("alice", "bob", flags=3))
    alice.write_file("P/plan.dwg", b"issued")
    offices.settle()
    alice.delete("P/plan.dwg")
    offices.settle()
    alice.set_acl("P", encode_descriptor([encode_ace("alice", FULL, 3), encode_ace("bob", 0x1200A9, 3)]))
    offices.settle()
    if IS_CONTROL:
        alice.write_file("P/plan.dwg", b"issued")
    else:
        print(page.post("/restore", version=page.get("/files", path="P/plan.dwg").values("version")[-1]).banners)
    offices.settle()
    if not is_denied(try_call(bob.write_file, "P/plan.dwg", b"by bob")):
        return f"bob overwrites the file; {offices.format_acl('P/plan.dwg')}"


run(run_test, site_count=1)

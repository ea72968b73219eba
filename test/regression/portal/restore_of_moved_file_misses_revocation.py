#!/usr/bin/python3
"""operator9-13: a file is moved out of a directory, bob loses that directory, and a restore puts a copy back that he can read and overwrite.

The restore on the page must act like the user's own save of those bytes. --control deletes the file instead of moving it.
"""
from accesslib import IS_CONTROL, allow_users, is_denied, try_call
from portal_harness import run


def run_test(offices):
    alice, bob, page = offices.connect(0, "alice"), offices.connect(0, "bob"), offices.browse(0, "alice")
    for directory in "project", "archive":
        alice.make_directory(directory, allow_users("alice", "bob", flags=3))
    alice.write_file("project/fees.docx", b"issued")
    offices.settle()
    if IS_CONTROL:
        alice.delete("project/fees.docx")
    else:
        alice.rename("project/fees.docx", "archive/fees.docx")
    offices.settle()
    alice.set_acl("project", allow_users("alice", flags=3))
    offices.settle()
    print(page.post("/restore", version=page.get("/files", path="project/fees.docx").values("version")[-1]).banners)
    alice.write_file("project/fees.docx", alice.read_file("project/fees.docx") + b", and a later edit")
    result = try_call(bob.read_file, "project/fees.docx")
    return None if is_denied(result) else f"bob reads {result}; {offices.format_acl('project/fees.docx')}"


run(run_test, site_count=1)

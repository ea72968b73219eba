#!/usr/bin/python3
"""A save by temporary file carries a named stream over unchanged, and another office then writes that stream. The save
gets a conflict copy that holds nothing new (C20, C36).

--control: the save is in place.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.write_file("plan.docx", make_content("first"))
    alice.write_file("plan.docx:notes", b"old")
    if not wait_until(lambda: bob.read_file("plan.docx:notes") == b"old"):
        raise RuntimeError("the stream did not reach site02")
    cluster.apply_fault("partition", "site01")
    if IS_CONTROL:
        alice.with_handle("plan.docx", lambda handle: alice.write(handle, make_content("second")), access=READ_WRITE)
    else:
        alice.write_file("save.tmp", make_content("second"))
        alice.write_file("save.tmp:notes", alice.read_file("plan.docx:notes"))
        alice.rename("save.tmp", "plan.docx", replace=True)
    bob.write_file("plan.docx:notes", b"new")
    cluster.drain(1)
    cluster.apply_fault("heal", "site01")
    cluster.drain(delay=2)
    files = {name: (alice.read_label(name), alice.read_label(f"{name}:notes")) for name in alice.list_directory()}
    check_equal(files, {"plan.docx": ("second", "new")}, "the save and the stream merge")


run_scenario(run_test, "--no-delay", "--sites", "2")

#!/usr/bin/python3
"""clients6-9 (S27): a Linux user moves a file onto a document that he may delete, in a directory to which he may add no file.
The rename gets ACCESS_DENIED, so the kernel unlinks the target. Its retry fails too, and the document is gone.

--control grants the right to add a file.
"""
import types

from accesslib import IS_CONTROL, MODIFY, PASSWORD, READ, allow_users, check, encode_ace, encode_descriptor, run_scenario, try_call
from guest import run_guest


def run_test(cluster):
    alice = cluster.connect(0, "alice")
    alice.make_directory("issued", encode_descriptor([encode_ace("alice"), encode_ace("bob", MODIFY if IS_CONTROL else READ)]))
    alice.write_file("issued/plan.txt", b"version 1", allow_users("alice", "bob"))
    alice.write_file("draft.txt", b"version 2", allow_users("alice", "bob"))
    server = types.SimpleNamespace(directory=cluster.directory, ports=[cluster.get_port(0)] * 2, user="bob", password=PASSWORD)
    run_guest(server, "/usr/bin/mv -f /first/draft.txt /first/issued/plan.txt", extra_programs=["mv"])
    content = try_call(alice.read_file, "issued/plan.txt")
    check(content in (b"version 1", b"version 2"), f"the document has one of its versions: {content!r}")


run_scenario(run_test, "--no-delay", site_count=1)

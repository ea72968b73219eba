#!/usr/bin/python3
"""A user who may write a file but not delete it replaces it with FILE_SUPERSEDE, which on Windows needs the right DELETE.

--control also withholds the right to write.
"""
from accesslib import *

SUPERSEDE = 0


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    descriptor = encode_descriptor([encode_ace("alice"), encode_ace("bob", READ if IS_CONTROL else READ_WRITE)])
    alice.make_directory("project", descriptor)
    alice.write_file("project/plan.dwg", b"content", descriptor)
    require(is_denied(try_call(bob.delete, "project/plan.dwg")), "bob cannot delete the file")
    result = try_call(bob.open, "project/plan.dwg", READ_WRITE, SUPERSEDE)
    check(is_denied(result), f"bob cannot supersede the file: {result!r}")


run_scenario(run_test, "--no-delay", site_count=1)

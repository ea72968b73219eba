#!/usr/bin/python3
"""A Windows computer saves a file while one of its programs keeps it open. Then another office saves, which breaks the lease.

That computer's new opens must get the new version within 30 s (B5). The open handle of viewed.dwg only reads, and that of flushed.dwg has
flushed its writes. --control closes both.
"""
import os

from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, require, run_scenario, wait_until


def run(server):
    (alice, bob), observer = server.connect_all(), server.connect(0)
    lease_keys = {"viewed.dwg": os.urandom(16), "flushed.dwg": os.urandom(16)}

    def read_labels():
        return {path: get_label(alice.with_handle(path, alice.read, lease_key=key)) for path, key in lease_keys.items()}

    for path, lease_key in lease_keys.items():
        alice.write_file(path, make_content("version 1"))
        viewer = alice.open(path, lease_key=lease_key)
        writer = alice.open(path, READ_WRITE, lease_key=lease_key)
        alice.write(writer, make_content("version 2"))
        alice.flush(writer)
        alice.close(writer if path == "viewed.dwg" else viewer)
        require(wait_until(lambda path=path: get_label(bob.read_file(path)) == "version 2"), "version 2 reaches the second site")
        bob.write_file(path, make_content("version 3"))
        require(wait_until(lambda path=path: get_label(observer.read_file(path)) == "version 3"), "version 3 reaches the first site")
        if IS_CONTROL:
            alice.close(viewer if path == "viewed.dwg" else writer)
    check(wait_until(lambda: set(read_labels().values()) == {"version 3"}, 31, 1), "new opens get version 3", read_labels())


run_scenario(run, "--sites", "2", "--no-delay")

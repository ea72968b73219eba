#!/usr/bin/python3
"""sessions-4 (B7): Carol saves a document. Bob, a stale editor, locks it, writes his header in place and flushes. Alice overwrites it, and Bob finishes.

No file may be a mix of two saves. --control leaves the flush out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, run_scenario


def run(server):
    alice, bob, carol = (server.connect(0) for _ in range(3))
    contents, header_bytes = {name: make_content(name, 40960) for name in ("original", "alice", "bob", "carol")}, 4096
    server.connect(0).write_file("plan.dwg", contents["original"])
    for client in (alice, bob, carol):
        client.read_file("plan.dwg")
    carol.write_file("plan.dwg", contents["carol"])
    handle = bob.open("plan.dwg", READ_WRITE)
    bob.lock_range(handle, 1 << 29, 1)
    bob.write(handle, contents["bob"][:header_bytes])
    if not IS_CONTROL:
        bob.flush(handle)
    alice.write_file("plan.dwg", contents["alice"])
    bob.write(handle, contents["bob"][header_bytes:], header_bytes)
    bob.close(handle)
    check_equal([name for name, content in server.wait_for_convergence().items() if content not in contents.values()], [], "no file is a mix")


run_scenario(run, "--sites", "1", "--no-delay")

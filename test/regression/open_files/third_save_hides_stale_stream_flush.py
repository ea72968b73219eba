#!/usr/bin/python3
"""sessions-4: Carol saves a named stream and closes. Bob, a stale editor, locks it, writes his header in place and flushes. Alice overwrites it
and closes. Bob then finishes. All three saves must be streams of files.

--control leaves the flush out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, run_scenario

PATH, HEADER_BYTES, SIZE_BYTES, LOCK_OFFSET = "plan.dwg:notes", 4096, 40960, 1 << 29


def run_test(server):
    creator, alice, bob, carol = (server.connect(0) for _ in range(4))
    creator.write_file("plan.dwg", make_content("data"))
    creator.write_file(PATH, make_content("original", SIZE_BYTES))
    for client in (alice, bob, carol):
        client.read_file(PATH)
    contents = {name: make_content(name, SIZE_BYTES) for name in ("alice", "bob", "carol")}
    carol.write_file(PATH, contents["carol"])
    handle = bob.open(PATH, READ_WRITE)
    bob.lock_range(handle, LOCK_OFFSET, 1)
    bob.write(handle, contents["bob"][:HEADER_BYTES])
    if not IS_CONTROL:
        bob.flush(handle)
    alice.write_file(PATH, contents["alice"])
    bob.write(handle, contents["bob"][HEADER_BYTES:], HEADER_BYTES)
    bob.close(handle)
    streams = [creator.read_file(f"{name}:notes") for name in server.wait_for_convergence()]
    for name, content in contents.items():
        check(content in streams, f"the save of {name} is a stream", [get_label(stream) for stream in streams])


run_scenario(run_test, "--sites", "1", "--no-delay")

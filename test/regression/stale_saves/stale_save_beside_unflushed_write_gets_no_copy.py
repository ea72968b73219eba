#!/usr/bin/python3
"""Alice has loaded a file, and Bob has saved it since. A third computer's viewer has it open, and has written 16 bytes of its header.

Alice's stale save rewrites the file in place. Bob's edit must get a conflict copy (B13, C28). --control leaves the viewer's write out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_labels, make_content, run_scenario

PATH = "plan.dwg"


def run(server):
    alice, bob, viewer = (server.connect(0) for _ in range(3))
    alice.write_file(PATH, make_content("base"))
    alice.read_file(PATH)
    bob.read_file(PATH)
    bob.write_file(PATH, make_content("bob"))
    viewer_handle = viewer.open(PATH, READ_WRITE)
    header = viewer.read(viewer_handle, 100, 16)
    if not IS_CONTROL:
        viewer.write(viewer_handle, header, 100)
    alice.with_handle(PATH, lambda handle: alice.write(handle, make_content("alice")), access=READ_WRITE)
    viewer.close(viewer_handle)
    labels = get_labels(server.wait_for_convergence())
    check({"alice", "bob"} <= set(labels.values()), "both edits have a name", labels)
    print(server.get_conflict_report())


run_scenario(run, "--sites", "1", "--no-delay")

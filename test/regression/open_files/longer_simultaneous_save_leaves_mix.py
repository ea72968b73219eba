#!/usr/bin/python3
"""saves6-6: Bob saves a shorter version in place during Alice's save in place. Both set the size at the end and succeed.
The name must then have one of the saves (B7, docs/smb.md).

--control: both versions have the same size.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.dwg", 6000


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, make_content("original", SIZE_BYTES))
    alice.read_file(PATH)
    bob.read_file(PATH)
    first_content, second_content = make_content("alice", SIZE_BYTES), make_content("bob", SIZE_BYTES if IS_CONTROL else 5000)
    first_handle = alice.open(PATH, READ_WRITE)
    alice.write(first_handle, first_content)
    second_handle = bob.open(PATH, READ_WRITE)
    bob.write(second_handle, second_content)
    bob.set_size(second_handle, len(second_content))
    bob.close(second_handle)
    alice.set_size(first_handle, len(first_content))
    alice.close(first_handle)
    tree = server.wait_for_convergence()
    check(tree[PATH] in (first_content, second_content), f"{PATH} equals one of the saves", {name: len(content) for name, content in tree.items()})


run_scenario(run, "--sites", "1", "--no-delay")

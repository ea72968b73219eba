#!/usr/bin/python3
"""clients11-4 (B3, B7): a colleague shortens a file. A stale editor saves a block that the colleague has not changed, and sets the size that it loaded.

No file may have bytes that nobody wrote, and the colleague's document must be a file. With --control the editor reloads first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, BLOCK_BYTES, BLOCK_COUNT = "plan.dwg", 4096, 8


def run_test(server):
    ana, ben = server.connect(0), server.connect(0)
    anas = make_content("original", BLOCK_COUNT * BLOCK_BYTES)
    ana.write_file(PATH, anas)
    server.drain(0)
    bens = ben.read_file(PATH)[:3 * BLOCK_BYTES] + make_content("ben", 3 * BLOCK_BYTES)
    ben.write_file(PATH, bens)
    server.drain(0)
    if IS_CONTROL:
        anas = ana.read_file(PATH)
    block, handle = make_content("ana", BLOCK_BYTES), ana.open(PATH, READ_WRITE)
    anas = anas[:BLOCK_BYTES] + block + anas[2 * BLOCK_BYTES:]
    ana.write(handle, block, BLOCK_BYTES)
    ana.set_size(handle, len(anas))
    ana.close(handle)
    tree = server.wait_for_convergence()
    check(not tree[PATH].endswith(bytes(BLOCK_BYTES)), f"{PATH} does not end with zeros", {name: len(content) for name, content in tree.items()})
    check(IS_CONTROL or bens in tree.values(), "ben's document is a file")
    check(anas in tree.values(), "ana's document is a file")
    print(server.get_conflict_report(), server.run_command(0, "conflicts", "--auxiliary").stdout)


run_scenario(run_test, "--sites", "1", "--no-delay")

#!/usr/bin/python3
"""clients11-5 (B3, B7): an editor loads a file and saves a block through one handle. After a colleague's save, it saves another without a reload.

Both documents must be files, and one must have the name. With --control the editor loads through a read-only handle.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, run_scenario

PATH, BLOCK_BYTES, BLOCK_COUNT = "plan.dwg", 4096, 8


def list_labels(content):
    return [get_label(content[offset:]) for offset in range(0, len(content), BLOCK_BYTES)]


def save_blocks(client, handle, document, indexes, label):
    """Closes handle, and returns document with the blocks at indexes replaced."""
    for index in indexes:
        block, offset = make_content(label, BLOCK_BYTES), index * BLOCK_BYTES
        document = document[:offset] + block + document[offset + BLOCK_BYTES:]
        client.write(handle, block, offset)
    client.close(handle)
    return document


def run_test(server):
    ana, ben = server.connect(0), server.connect(0)
    ana.write_file(PATH, b"".join(make_content(f"original{index}", BLOCK_BYTES) for index in range(BLOCK_COUNT)))
    server.drain(0)
    loaded = ben.read_file(PATH)
    save_blocks(ben, ben.open(PATH, READ_WRITE), loaded, [1], "ben1")
    server.drain(0)
    handle = ana.open(PATH, READ_WRITE)
    anas = save_blocks(ana, handle, ana.read_file(PATH) if IS_CONTROL else ana.read(handle), [1], "ana1")
    server.drain(0)
    loaded = ben.read_file(PATH)
    bens = save_blocks(ben, ben.open(PATH, READ_WRITE), loaded, [3, 4], "ben2")
    server.drain(0)
    anas = save_blocks(ana, ana.open(PATH, READ_WRITE), anas, [3], "ana2")
    tree = server.wait_for_convergence()
    check(bens in tree.values(), "ben's document is a file")
    check(anas in tree.values(), f"ana's document {list_labels(anas)} is a file", {name: list_labels(content) for name, content in tree.items()})
    check(tree[PATH] in (anas, bens), "the name has a document that an editor saved")


run_scenario(run_test, "--sites", "1", "--no-delay")

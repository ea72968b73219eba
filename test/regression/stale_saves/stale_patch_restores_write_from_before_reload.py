#!/usr/bin/python3
"""clients11-1 (B3, B7): two editors take turns at a file, and write only the blocks that they change. Then one saves without a reload.

Its document, the version that it loaded last with that block, must be a file. With --control its earlier save is a whole one.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, run_scenario

PATH, BLOCK_BYTES, BLOCK_COUNT = "plan.dwg", 4096, 6


def list_labels(content):
    return [get_label(content[offset:]) for offset in range(0, len(content), BLOCK_BYTES)]


def save_block(client, document, index, label, is_whole=False):
    block, offset = make_content(label, BLOCK_BYTES), index * BLOCK_BYTES
    document = document[:offset] + block + document[offset + BLOCK_BYTES:]
    if is_whole:
        client.write_file(PATH, document)
    else:
        client.with_handle(PATH, lambda handle: client.write(handle, block, offset), access=READ_WRITE)
    return document


def run_test(server):
    ana, ben = server.connect(0), server.connect(0)
    ana.write_file(PATH, b"".join(make_content(f"original{index}", BLOCK_BYTES) for index in range(BLOCK_COUNT)))
    server.drain(0)
    save_block(ben, ben.read_file(PATH), 1, "ben1")
    server.drain(0)
    save_block(ana, ana.read_file(PATH), 2, "ana1", is_whole=IS_CONTROL)
    server.drain(0)
    save_block(ben, ben.read_file(PATH), 2, "ben2")
    server.drain(0)
    loaded = ana.read_file(PATH)
    bens = save_block(ben, ben.read_file(PATH), 3, "ben3")
    server.drain(0)
    anas = save_block(ana, loaded, 3, "ana2")
    tree = server.wait_for_convergence()
    labels = {name: list_labels(content) for name, content in tree.items()}
    check(bens in tree.values(), "ben's document is a file")
    check(anas in tree.values(), f"ana's document {list_labels(anas)} is a file", labels)
    check(tree[PATH] in (anas, bens), "the name has a document that an editor saved")
    print(server.get_conflict_report())


run_scenario(run_test, "--sites", "1", "--no-delay")

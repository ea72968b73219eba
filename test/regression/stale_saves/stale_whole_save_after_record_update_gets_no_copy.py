#!/usr/bin/python3
"""clients11-7 (B3, B13, C19): an editor reads and rewrites the header at each quick save. A colleague changes the header and block 5.
The editor makes another quick save, and then writes its whole document, which lacks that block.

A file must have the colleague's block, which the editor has never read. With --control the second quick save is left out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, run_scenario, wait_until

PATH, BLOCK_BYTES, BLOCK_COUNT = "plan.dwg", 4096, 8


def list_labels(content):
    return [get_label(content[offset:]) for offset in range(0, len(content), BLOCK_BYTES)]


def make_document(labels):
    return b"".join(make_content(labels.get(index, f"original{index}"), BLOCK_BYTES) for index in range(BLOCK_COUNT))


def update_header(client, label):
    handle = client.open(PATH, READ_WRITE)
    client.read(handle, 0, BLOCK_BYTES)
    client.write(handle, make_content(label, BLOCK_BYTES))
    client.close(handle)


def run_test(server):
    ana, ben, observer = server.connect(0), server.connect(0), server.connect(0)
    ana.write_file(PATH, make_document({}))
    update_header(ana, "ana1")
    server.drain(0)
    ben.read_file(PATH)
    ben.write_file(PATH, make_document({0: "ben1", 5: "ben2"}))
    server.drain(0)
    if not IS_CONTROL:
        update_header(ana, "ana2")
        server.drain(0)
    ana.write_file(PATH, make_document({0: "ana2", 1: "ana3"}))
    server.drain(0)
    is_kept = wait_until(lambda: any("ben2" in list_labels(content) for content in observer.read_tree().values()), 5)
    check(is_kept, "a file has the colleague's edit ben2", {name: list_labels(content) for name, content in observer.read_tree().items()})
    print(server.get_conflict_report(), server.run_command(0, "conflicts", "--auxiliary").stdout)


run_scenario(run_test, "--sites", "1", "--no-delay")

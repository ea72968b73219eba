#!/usr/bin/python3
"""clients11-3 (B3, B13, C20): an editor reloads a file, and a colleague then changes block 3. The editor saves block 1, and then block 3.

The colleague's block 3 must be in a file. Block 1 had changed before the reload; with --control the editor saves block 2 instead.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, run_scenario, wait_until

PATH, BLOCK_BYTES, BLOCK_COUNT = "plan.dwg", 4096, 8


def list_labels(content):
    return [get_label(content[offset:]) for offset in range(0, len(content), BLOCK_BYTES)]


def save_block(client, index, label):
    client.with_handle(PATH, lambda handle: client.write(handle, make_content(label, BLOCK_BYTES), index * BLOCK_BYTES), access=READ_WRITE)


def run_test(server):
    ana, ben, observer = server.connect(0), server.connect(0), server.connect(0)
    ana.write_file(PATH, b"".join(make_content(f"original{index}", BLOCK_BYTES) for index in range(BLOCK_COUNT)))
    server.drain(0)
    ben.read_file(PATH)
    save_block(ben, 1, "ben1")
    server.drain(0)
    ana.read_file(PATH)
    save_block(ben, 3, "ben2")
    server.drain(0)
    save_block(ana, 2 if IS_CONTROL else 1, "ana1")
    server.drain(0)
    save_block(ana, 3, "ana2")
    server.drain(0)
    is_kept = wait_until(lambda: any("ben2" in list_labels(content) for content in observer.read_tree().values()), 5)
    check(is_kept, "a file has the colleague's edit ben2", {name: list_labels(content) for name, content in observer.read_tree().items()})
    print(server.get_conflict_report())


run_scenario(run_test, "--sites", "1", "--no-delay")

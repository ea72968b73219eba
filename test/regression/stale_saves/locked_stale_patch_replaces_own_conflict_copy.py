#!/usr/bin/python3
"""clients11-6 (B3, B13, C8, C9): two editors keep saving without a reload. Ben's first save becomes a conflict copy, and his second is a patch under a lock.

After Ana's next save, a file must still have the edit of his first save. With --control his patch takes no lock.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, require, run_scenario

PATH, BLOCK_BYTES, BLOCK_COUNT, LOCK_OFFSET = "plan.indd", 4096, 8, 1 << 30


def list_labels(server):
    tree = server.wait_for_convergence()
    return {name: [get_label(content[offset:]) for offset in range(0, len(content), BLOCK_BYTES)] for name, content in tree.items()}


def make_document(labels):
    return b"".join(make_content(labels.get(index, f"original{index}"), BLOCK_BYTES) for index in range(BLOCK_COUNT))


def run_test(server):
    ana, ben = server.connect(0), server.connect(0)
    ana.write_file(PATH, make_document({}))
    server.drain(0)
    ben.read_file(PATH)
    ben.write_file(PATH, make_document({6: "ben1"}))
    server.drain(0)
    ana.write_file(PATH, make_document({0: "ana1"}))
    require(any("ben1" in labels for labels in list_labels(server).values()), "a conflict copy has the edit ben1")
    handle = ben.open(PATH, READ_WRITE)
    if not IS_CONTROL:
        ben.lock_range(handle, LOCK_OFFSET, 1)
    ben.write(handle, make_content("ben2", BLOCK_BYTES))
    ben.close(handle)
    server.drain(0)
    ana.write_file(PATH, make_document({0: "ana2"}))
    labels_by_name = list_labels(server)
    check(any("ben1" in labels for labels in labels_by_name.values()), "a file has the edit ben1", labels_by_name)
    print(server.get_conflict_report())


run_scenario(run_test, "--sites", "1", "--no-delay")

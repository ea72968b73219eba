#!/usr/bin/python3
"""core5-7: a device appends to a file in which a colleague of its office has a write that is no version yet. The device then
counts as having that edit, so its stale save makes no conflict copy and no report (B13, C28).

--control: the colleague closes the file before the append.
"""
from testlib import *


def run_test(cluster):
    ana, ben, observer = (cluster.connect("site01", user) for user in ("ana", "ben", "observer"))
    for root in ("unflushed", "flushed_under_lock"):
        path = f"{root}/table.csv"
        observer.make_directory(root)
        observer.write_file(path, make_content("original", 8000))
        ana.read_file(path)
        handle = ben.open(path, READ_WRITE)
        ben.read(handle)
        if root == "flushed_under_lock":
            ben.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 1000, 100, 0x12, 0))
        ben.write(handle, b"edit of ben", 1000)
        if root == "flushed_under_lock":
            ben.flush(handle)
        if IS_CONTROL:
            ben.close(handle)
        ana.with_handle(path, lambda own_handle: ana.write(own_handle, b"appended row\n", 8000), access=READ_WRITE)
        if not IS_CONTROL:
            ben.close(handle)
        cluster.drain()
        ana.write_file(path, make_content("stale edit", 8000))
        cluster.drain()
        contents = {name: observer.read_file(f"{root}/{name}") for name in observer.list_tree(root)}
        check(any(b"edit of ben" in content for content in contents.values()), f"ben's edit has a name in {root}", list(contents))
    print(cluster.run_command("site01", "conflicts").stdout)


run_scenario(run_test, "--sites", "2", "--no-delay")

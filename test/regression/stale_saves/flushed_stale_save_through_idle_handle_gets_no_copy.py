#!/usr/bin/python3
"""core5-3: an editor keeps a write handle through which it has not read. After a colleague's save in the same office, it
rewrites the whole file in flushed parts. The colleague's edit gets no conflict copy and no report (B13, C28).

--control: the editor loads the document through its write handle.
"""
from testlib import *

SIZE, PART_SIZE = 8000, 2000


def run_test(cluster):
    ana, ben, observer = (cluster.connect("site01", user) for user in ("ana", "ben", "observer"))
    for root in ("locked", "slow"):
        path = f"{root}/plan.dwg"
        observer.make_directory(root)
        observer.write_file(path, make_content("original", SIZE))
        ana.read_file(path)
        handle = ana.open(path, READ_WRITE)
        if IS_CONTROL:
            ana.read(handle)
        ben.read_file(path)
        ben.write_file(path, make_content("edit of ben", SIZE))
        if root == "locked":
            ana.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 0, SIZE, 0x12, 0))
        content = make_content("stale edit", SIZE)
        for offset in range(0, SIZE, PART_SIZE):
            ana.write(handle, content[offset:offset + PART_SIZE], offset)
            ana.flush(handle)
            if root == "slow":
                time.sleep(5)  # A flush becomes a version within 4 s.
        ana.close(handle)
        cluster.drain()
        contents = {name: observer.read_file(f"{root}/{name}") for name in observer.list_tree(root)}
        check(make_content("edit of ben", SIZE) in contents.values(), f"ben's edit has a name in {root}", list(contents))
    print(cluster.run_command("site01", "conflicts").stdout)


run_scenario(run_test, "--sites", "2")

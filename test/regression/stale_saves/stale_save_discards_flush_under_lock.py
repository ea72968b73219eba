#!/usr/bin/python3
"""core5-8: a colleague has flushed an edit under a byte-range lock. A stale save in the same office, by renames or in place,
discards it with no conflict copy and no report (B13, C4, C28, C38).

--control: the colleague holds no lock.
"""
from testlib import *

LOCK_OFFSET = 1 << 30  # Office, Access and SQLite lock ranges beyond the data.


def run_test(cluster):
    ana, ben, observer = (cluster.connect("site01", user) for user in ("ana", "ben", "observer"))
    for root in ("renames", "in_place"):
        path = f"{root}/plan.dwg"
        observer.make_directory(root)
        observer.write_file(path, make_content("original", 8000))
        cluster.drain()
        ana.read_file(path)
        handle = ben.open(path, READ_WRITE)
        ben.read(handle)
        if not IS_CONTROL:
            ben.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", LOCK_OFFSET, 1, 0x12, 0))
        ben.write(handle, b"edit of ben", 1000)
        ben.flush(handle)
        content = make_content("stale edit", 8000)
        if root == "renames":
            ana.write_file(f"{root}/new.tmp", content)
            ana.rename(path, f"{root}/old.tmp")
            ana.rename(f"{root}/new.tmp", path)
            ana.delete(f"{root}/old.tmp")
        else:
            ana.write_file(path, content, OPEN)
        ben.close(handle)
        cluster.drain()

        def list_holders(directory):
            names = [name for name, (size, _) in observer.list_tree(directory).items() if size is not None]
            return [name for name in names if b"edit of ben" in observer.read_file(f"{directory}/{name}")]
        check(list_holders(root), f"ben's edit has a name in {root}", list(observer.list_tree(root)))
        print("versions with ben's edit:", list_holders(f"{root}/.sitefs-versions"))
    print(cluster.run_command("site01", "conflicts").stdout)


run_scenario(run_test, "--sites", "2", "--no-delay")

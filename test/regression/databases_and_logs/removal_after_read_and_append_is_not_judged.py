#!/usr/bin/python3
"""core5-5: a device with a stale editor reads the colleague's version and appends to it. The editor then saves by a delete or a
rename aside. The content shows the older version, but there is no conflict copy and no report (B13, C28, C30).

--control: the editor overwrites the file.
"""
from testlib import *


def apply_edit(content, label, offset):
    return content[:offset] + make_content(label, 400) + content[offset + 400:]


def run_test(cluster):
    ana, ben, observer = (cluster.connect("site01", user) for user in ("ana", "ben", "observer"))
    original = make_content("original", 8000)
    for root in ("delete_create", "delete_rename", "rename_create"):
        path = f"{root}/table.csv"
        observer.make_directory(root)
        observer.write_file(path, original)
        ana.read_file(path)
        ben.write_file(path, apply_edit(ben.read_file(path), "edit of ben", 1000))
        cluster.drain()
        ana.with_handle(path, lambda handle: ana.write(handle, b"appended row\n", len(ana.read(handle))), access=READ_WRITE)
        cluster.drain()
        content = apply_edit(original, "stale edit", 5000)
        if IS_CONTROL:
            ana.write_file(path, content)
        elif root == "delete_create":
            ana.delete(path)
            ana.write_file(path, content)
        elif root == "delete_rename":
            ana.write_file(f"{root}/new.tmp", content)
            ana.delete(path)
            ana.rename(f"{root}/new.tmp", path)
        else:
            ana.rename(path, f"{root}/old.tmp")
            ana.write_file(path, content)
            ana.delete(f"{root}/old.tmp")
        cluster.drain()
        contents = {name: observer.read_file(f"{root}/{name}") for name in observer.list_tree(root)}
        check(any(b"edit of ben" in stored for stored in contents.values()), f"ben's edit has a name in {root}", list(contents))
    print(cluster.run_command("site01", "conflicts").stdout)


run_scenario(run_test, "--sites", "2", "--no-delay")

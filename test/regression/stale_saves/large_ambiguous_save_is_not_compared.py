#!/usr/bin/python3
"""core5-4: the content of an ambiguous save of over 8 MiB is never compared with the colleague's version if the save replaces
the directory. It gets no conflict copy and no report (C28, C30, C34).

--control: the file has 1 MB.
"""
from testlib import *

SIZE = 1_000_000 if IS_CONTROL else 9_000_000


def apply_edit(content, label, offset):
    return content[:offset] + make_content(label) + content[offset + 2000:]


def swap_package(client, root, content):
    client.make_directory(f"{root}/new")
    client.write_file(f"{root}/new/model.bin", content)
    client.rename(f"{root}/package", f"{root}/old")
    client.rename(f"{root}/new", f"{root}/package")
    client.delete(f"{root}/old/model.bin")
    client.delete(f"{root}/old")


def recreate_directory(client, root, content):
    client.delete(f"{root}/package/model.bin")
    client.delete(f"{root}/package")
    client.make_directory(f"{root}/package")
    client.write_file(f"{root}/package/model.bin", content)


def run_test(cluster):
    ana, ben, observer = (cluster.connect("site01", user) for user in ("ana", "ben", "observer"))
    original = make_content("original", SIZE)
    colleague_content = apply_edit(original, "edit of ben", 10_000)
    for save in (swap_package, recreate_directory):
        root = save.__name__
        path = f"{root}/package/model.bin"
        observer.make_directory(root)
        observer.make_directory(f"{root}/package")
        observer.write_file(path, original)
        cluster.drain()
        ana.read_file(path)
        ben.read_file(path)
        ben.write_file(path, colleague_content)
        cluster.drain()
        ana.read_file(path)  # A scanner reads the new version while the editor still has the original.
        save(ana, root, apply_edit(original, "stale edit", 500_000))
        list_files = lambda: [name for name, (size, _) in observer.list_tree(root).items() if size is not None]
        has_name = wait_until(lambda: any(observer.read_file(f"{root}/{name}") == colleague_content for name in list_files()), 10, 1)
        check(has_name, f"ben's edit has a name after {root}", list_files())
    print(cluster.run_command("site01", "conflicts").stdout)


run_scenario(run_test, "--sites", "2", "--no-delay")

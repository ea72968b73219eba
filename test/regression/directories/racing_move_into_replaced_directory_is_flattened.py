#!/usr/bin/python3
"""tree2-5: a project is moved into a directory that another office replaces and deletes at the same time.

Its files must keep their names and subdirectories (C10, C17). --control makes the new directory under another name.
"""
import time

from storage_harness import IS_CONTROL, check_condition, run_scenario


def read_tree(client, directory=""):
    """Maps the path of each file to its content or SMB status. No file of this script is empty."""
    tree = {}
    for name, size in client.list_directory(directory).items():
        path = f"{directory}/{name}".lstrip("/")
        tree.update({path: client.try_read_file(path)} if size else read_tree(client, path))
    return tree


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", link_arguments=[])
    ana, ben = london.connect("ana"), paris.connect("ben")

    def synchronize_sites():
        for _ in range(2):
            london.drain()
            paris.drain()
            time.sleep(1.5)

    for directory in "current", "tower", "tower/level1", "tower/level2":
        ben.make_directory(directory)
    expected = {f"tower/{level}/plan.dwg": level.encode() for level in ("level1", "level2")}
    for path, content in expected.items():
        ben.write_file(path, content)
    synchronize_sites()
    cluster.set_partition(paris, True)
    ben.rename("tower", "current/tower")
    ana.rename("current", "old")
    ana.make_directory("next" if IS_CONTROL else "current")
    ana.delete("old")
    london.drain()
    cluster.set_partition(paris, False)
    synchronize_sites()
    tree = read_tree(ben)
    for suffix, content in expected.items():
        check_condition(any(path.endswith(suffix) and tree[path] == content for path in tree), f"{suffix} exists", tree)


run_scenario(run_test)

#!/usr/bin/python3
"""tree2-6: a user archives a directory, makes a new one of its name, and then reads and deletes a conflict copy in the archive.

The copy must not appear in the new directory. --control makes the new directory under another name.
"""
import time

from storage_harness import IS_CONTROL, check_condition, require_condition, run_scenario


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

    ana.make_directory("current")
    ana.write_file("current/plan.dwg", b"version 1")
    synchronize_sites()
    ben.read_file("current/plan.dwg")
    ben.write_file("current/plan.dwg", b"ben")
    synchronize_sites()
    ana.write_file("current/plan.dwg", b"ana")
    ana.rename("current", "phase1")
    ana.make_directory("next" if IS_CONTROL else "current")
    synchronize_sites()
    require_condition(ana.read_file("phase1/plan (conflict paris).dwg") == b"ben", "the conflict copy exists")
    ana.delete("phase1/plan (conflict paris).dwg")
    synchronize_sites()
    tree = read_tree(ben)
    check_condition(tree == {"phase1/plan.dwg": b"ana"}, "the conflict is resolved", tree)


run_scenario(run_test)

#!/usr/bin/python3
"""tree2-4: a file was deleted and both offices have seen that. The delete of its directory then races a rename.

Only the files that were deleted with the directory may come back (B6). --control lets another user delete the file.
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

    ana.make_directory("issue")
    ana.write_file("issue/plan.dwg", b"plan")
    ana.write_file("issue/fees.xlsx", b"internal")
    synchronize_sites()
    (london.connect("cara") if IS_CONTROL else ana).delete("issue/fees.xlsx")
    synchronize_sites()
    require_condition(list(ben.list_directory("issue")) == ["plan.dwg"], "paris shows the delete")
    cluster.set_partition(paris, True)
    ben.rename("issue", "for client")
    ana.delete("issue/plan.dwg")
    ana.delete("issue")
    london.drain()
    cluster.set_partition(paris, False)
    synchronize_sites()
    tree = read_tree(ben)
    check_condition(b"internal" not in tree.values(), "the file that was deleted before the race stays deleted", tree)


run_scenario(run_test)

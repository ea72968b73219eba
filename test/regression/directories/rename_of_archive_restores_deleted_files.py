#!/usr/bin/python3
"""tree2-3: with no race, a user archives a directory and deletes a file in the archive. A colleague sees that and renames the archive.

The file must stay deleted (B5, B6). --control renames the archive in the same office.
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
    ana.make_directory("next")
    ana.write_file("current/plan.dwg", b"plan")
    ana.write_file("current/fees.xlsx", b"internal")
    synchronize_sites()
    ana.rename("current", "issue1")
    ana.rename("next", "current")
    synchronize_sites()
    ana.delete("issue1/fees.xlsx")
    synchronize_sites()
    require_condition(list(ben.list_directory("issue1")) == ["plan.dwg"], "paris shows the delete")
    (ana if IS_CONTROL else ben).rename("issue1", "for client")
    synchronize_sites()
    tree = read_tree(ben)
    check_condition(tree == {"for client/plan.dwg": b"plan"}, "the deleted file stays deleted", tree)


run_scenario(run_test)

#!/usr/bin/python3
"""tree2-8: two offices make the directory ".tmp" at once. One device then gets its own directory under both names, with no time limit.

It must be able to read the other office's file (B5). --control uses an ordinary name.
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

    name = "work" if IS_CONTROL else ".tmp"
    cluster.set_partition(paris, True)
    for client in ana, ben:
        client.make_directory(name)
        client.write_file(f"{name}/{client.user}.txt", client.user.encode())
    london.drain()
    cluster.set_partition(paris, False)
    synchronize_sites()
    time.sleep(30)
    for client in ana, ben:
        tree = read_tree(client)
        check_condition(sorted(tree.values()) == [b"ana", b"ben"], f"{client.user} sees each file once", tree)


run_scenario(run_test)

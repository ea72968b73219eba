#!/usr/bin/python3
"""tree2-9: a directory is moved into one that another office replaces and deletes at the same time. That office's user has read its files.

Each file must survive (B13, C17), also one that was saved again unchanged or has a stream. --control omits the reads.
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
    ben.make_directory("survey")
    names = ["plain.pdf", "downloaded.pdf", "resaved.dwg"]
    for name in names:
        ben.write_file(f"survey/{name}", name.encode())
    ben.write_file("survey/downloaded.pdf:Zone.Identifier", b"[ZoneTransfer]")
    synchronize_sites()
    ben.write_file("survey/resaved.dwg", b"resaved.dwg")
    synchronize_sites()
    if not IS_CONTROL:
        require_condition(len(read_tree(ana, "survey")) == len(names), "ana reads the files")
    cluster.set_partition(paris, True)
    ben.rename("survey", "current/survey")
    ana.rename("current", "old")
    ana.make_directory("current")
    ana.delete("old")
    london.drain()
    cluster.set_partition(paris, False)
    synchronize_sites()
    print(london.run_command("conflicts").stdout, london.run_command("conflicts", "--auxiliary").stdout)
    for client in ana, ben:
        tree = read_tree(client)
        for name in names:
            check_condition(name.encode() in tree.values(), f"{client.user} finds the content of {name}", tree)


run_scenario(run_test)

#!/usr/bin/python3
"""tree2-7: a user saves a new file in "tower 2025", which a colleague has just replaced with a new "tower", and then restricts it.

No copy may remain that the excluded user can read. --control gives the archive an unrelated name.
"""
import struct
import time

from accesslib import allow_users
from storage_harness import IS_CONTROL, check_condition, run_scenario


def set_acl(client, path, *users):
    descriptor = allow_users(*users, flags=3)
    header = struct.pack("<HBBIHHI", 33, 3, 0, len(descriptor), 96, 0, 4)
    client.call_with_handle(path, lambda handle: client.send_request(17, header + handle + descriptor), access=0x60080)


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

    archive = "archive" if IS_CONTROL else "tower 2025"
    ana.make_directory("tower")
    ana.make_directory("template")
    synchronize_sites()
    ana.rename("tower", archive)
    ana.rename("template", "tower")
    synchronize_sites()
    ben.make_directory(f"{archive}/fees")
    ben.write_file(f"{archive}/fees/rates.txt", b"secret")
    synchronize_sites()
    set_acl(ben, f"{archive}/fees", "ana", "ben")
    set_acl(ben, f"{archive}/fees/rates.txt", "ana", "ben")
    synchronize_sites()
    cara = london.connect("cara")
    readable_paths = [path for path in read_tree(ben) if cara.try_read_file(path) == b"secret"]
    check_condition(not readable_paths, "cara can read no copy of the file", readable_paths)


run_scenario(run_test)

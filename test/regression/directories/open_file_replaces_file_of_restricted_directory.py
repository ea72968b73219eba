#!/usr/bin/python3
"""tree2-2: another office replaces the directory of an open file with one that excludes its editor.

The editor's save must not replace the file there (W21). --control closes the file before the replacement.
"""
import struct
import time

from accesslib import allow_users
from storage_harness import IS_CONTROL, READ_WRITE, check_condition, require_condition, run_scenario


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

    ana.make_directory("contract")
    ana.write_file("contract/terms.txt", b"draft 1")
    synchronize_sites()
    handle = ben.open("contract/terms.txt", READ_WRITE)
    ben.read(handle)
    if IS_CONTROL:
        ben.close(handle)
    ana.make_directory("final")
    set_acl(ana, "final", "ana")
    ana.write_file("final/terms.txt", b"signed")
    ana.delete("contract/terms.txt")
    ana.delete("contract")
    ana.rename("final", "contract")
    synchronize_sites()
    require_condition(paris.connect("ben").try_read_file("contract/terms.txt") == b"STATUS_ACCESS_DENIED", "ben is excluded")
    if not IS_CONTROL:
        ben.write(handle, b"draft 2")
        ben.close(handle)
    synchronize_sites()
    tree = read_tree(ana)
    check_condition(tree["contract/terms.txt"] == b"signed", "a user without access has not replaced the file", tree)
    check_condition(IS_CONTROL or b"draft 2" in tree.values(), "ben's save survives", tree)


run_scenario(run_test)

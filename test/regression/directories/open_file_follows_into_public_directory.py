#!/usr/bin/python3
"""tree2-1: a file of a restricted directory is open while another office deletes that directory and makes a public one of its name.

The save must not become readable by a user whom its directory excluded. --control restricts the new directory too.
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

    ana.make_directory("bids")
    set_acl(ana, "bids", "ana", "ben")
    ana.write_file("bids/fees.txt", b"secret 1")
    synchronize_sites()
    cara = london.connect("cara")
    require_condition(cara.try_read_file("bids/fees.txt") == b"STATUS_ACCESS_DENIED", "cara is excluded")
    handle = ben.open("bids/fees.txt", READ_WRITE)
    ben.read(handle)
    ana.delete("bids/fees.txt")
    ana.delete("bids")
    ana.make_directory("bids")
    if IS_CONTROL:
        set_acl(ana, "bids", "ana", "ben")
    ana.write_file("bids/fees.txt", b"template")
    synchronize_sites()
    ben.write(handle, b"2", 7)
    ben.close(handle)
    synchronize_sites()
    paths = [path for path, content in read_tree(ana).items() if content == b"secret 2"]
    check_condition(bool(paths), "ben's save survives", paths)
    for path in paths:
        check_condition(cara.try_read_file(path) == b"STATUS_ACCESS_DENIED", f"cara cannot read {path}", cara.try_read_file(path))


run_scenario(run_test)

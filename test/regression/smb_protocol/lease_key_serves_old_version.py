#!/usr/bin/python3
"""One program keeps an idle read-write handle. Another office saves the file, or deletes it and the machine itself saves a new one.

New read-only opens from that machine, with the same lease key, must get the current version (B5, B8).
--control opens the idle handle read-only.
"""
import os

from client_harness import (
    CREATE,
    IS_CONTROL,
    READ,
    READ_WRITE,
    check_equal,
    get_label,
    get_labels,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run(server):
    client, author, observer = server.connect(0), server.connect(1), server.connect(0)
    lease_keys = {name: os.urandom(16) for name in ("saved.dwg", "deleted.dwg")}
    for name, lease_key in lease_keys.items():
        author.write_file(name, make_content("version 1"))
        require(wait_until(lambda name=name: client.exists(name)), f"{name} reaches site01")
        client.read(client.open(name, READ if IS_CONTROL else READ_WRITE, lease_key=lease_key))
    author.write_file("saved.dwg", make_content("version 2", 8192))
    author.delete("deleted.dwg")
    require(wait_until(lambda: get_labels(observer.read_tree()) == {"saved.dwg": "version 2"}), "the changes reach site01")
    require(wait_until(lambda: not any(client.leases.values())), "the leases are broken to none")

    def read_label(name):
        return get_label(client.with_handle(name, client.read, lease_key=lease_keys[name]))

    handle = client.open("deleted.dwg", READ_WRITE, CREATE, lease_key=lease_keys["deleted.dwg"])
    client.write(handle, make_content("own save"))
    client.close(handle)
    check_equal(read_label("deleted.dwg"), "own save", "the machine reads its own save")
    wait_until(lambda: read_label("saved.dwg") == "version 2", 35, 1)
    check_equal(read_label("saved.dwg"), "version 2", "a new open 35 s later reads the current version")


run_scenario(run, "--sites", "2")

#!/usr/bin/python3
"""pairs-2: after --force, a client that names no previous session continues its save at the primary, which has no store. The file becomes a mix.

--control moves the save from the primary to the successor.
"""
import time

from pairlib import IS_CONTROL, READ_WRITE, SMBError, check, require, run_scenario


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect("bob").write_file("model.3dm", b"ABCD")
    primary.cut_uplink(), standby.cut_uplink()
    primary.cut_peer_link()
    time.sleep(6)
    primary.connect("bob").write_file("notes.txt", b"notes")  # It returns once the primary serves alone.
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    standby.wait_for_share()
    source, destination = (primary, standby) if IS_CONTROL else (standby, primary)
    client = source.connect("ana")
    client.read_file("model.3dm")
    client.write(client.open("model.3dm", READ_WRITE), b"ab")
    client.reconnect(destination.smb_port)
    try:
        client.with_handle("model.3dm", lambda handle: client.write(handle, b"cd", 2), access=READ_WRITE)
    except SMBError as error:
        print("the application gets", error.name)
    content = destination.connect("bob").read_file("model.3dm")
    check(content in (b"ABCD", b"abcd"), "the file is one whole version", content)


run_scenario(run_test)

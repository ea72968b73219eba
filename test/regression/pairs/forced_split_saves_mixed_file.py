#!/usr/bin/python3
"""pairs-2: a save that moves between two serving members after --force becomes a mix.

--control replaces the split by a handover.
"""
import time

from pairlib import IS_CONTROL, SMBError, READ_WRITE, check, hand_over, require, run_scenario


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect("bob").write_file("model.3dm", b"ABCD")
    primary.cut_uplink(), standby.cut_uplink()
    if not IS_CONTROL:
        primary.cut_peer_link()
        time.sleep(6)
        require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    client = primary.connect("ana")
    client.read_file("model.3dm")
    client.write(client.open("model.3dm", READ_WRITE), b"ab")
    if IS_CONTROL:
        hand_over(primary)
    client.reconnect(standby.smb_port)
    try:
        client.with_handle("model.3dm", lambda handle: client.write(handle, b"cd", 2), access=READ_WRITE)
    except SMBError as error:
        print("the application gets", error.name)
    content = standby.connect("bob").read_file("model.3dm")
    check(content in (b"ABCD", b"abcd"), "the file is one whole version", content)


run_scenario(run_test)

#!/usr/bin/python3
"""pairs4-4: a save that moves from a forced member to a primary that has restarted without it becomes a mix.

--control leaves out the restart.
"""
import time
from unittest import mock

from impacket import smb3
from pairlib import IS_CONTROL, SMBError, READ_WRITE, check, require, run_scenario


def reconnect_with_previous_session(client, port):
    """Sends PreviousSessionId, as the clients of Linux, macOS and Windows do."""
    request = smb3.SMB2SessionSetup()
    request["PreviousSessionId"] = client.smb._Session["SessionID"]
    with mock.patch.object(smb3, "SMB2SessionSetup", return_value=request):
        client.reconnect(port)


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect("bob").write_file("model.3dm", b"ABCD")
    standby.cut_uplink(), primary.cut_peer_link()
    time.sleep(8)
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    if not IS_CONTROL:
        primary.kill()
        primary.start()
    primary.wait_for_share()
    client = standby.connect("ana")
    require(client.read_file("model.3dm") == b"ABCD", "ana loads the file at the forced member")
    client.write(client.open("model.3dm", READ_WRITE), b"ab")
    reconnect_with_previous_session(client, primary.smb_port)
    try:
        client.with_handle("model.3dm", lambda handle: client.write(handle, b"cd", 2), access=READ_WRITE)
    except SMBError as error:
        print("the application gets", error.name)
    content = primary.connect("bob").read_file("model.3dm")
    check(content in (b"ABCD", b"abcd"), "the file is one whole version", content)


run_scenario(run_test)

#!/usr/bin/python3
"""The primary is stopped in order during a store outage. A client that had no open file gets an error for each file that it then edits (R7, R14, B10).

The client names its previous session when it reconnects, as Linux, macOS and Windows do. With --control the store stays reachable.
"""
from impacket import smb3, smb3structs
from pairlib import *


def reconnect_with_previous_session(client, port):
    previous_session_id, send_packet = client.smb._Session["SessionID"], smb3.SMB3.sendSMB

    def send_with_previous_session(connection, packet):
        if packet["Command"] == smb3structs.SMB2_SESSION_SETUP:
            packet["Data"]["PreviousSessionId"] = previous_session_id
        return send_packet(connection, packet)
    smb3.SMB3.sendSMB = send_with_previous_session
    client.reconnect(port)
    smb3.SMB3.sendSMB = send_packet


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    client, paths = primary.connect("ana"), [f"model{index}.db" for index in range(3)]
    for path in paths:
        client.write_file(path, b"ABCD")
    drain_gateway(primary)
    if not IS_CONTROL:
        primary.cut_uplink(), standby.cut_uplink()
        time.sleep(8)
    require(primary.stop() == 0, "the primary stops in order")
    standby.wait_for_share()
    time.sleep(3)  # The peer's last heartbeat expires.
    reconnect_with_previous_session(client, standby.smb_port)
    for path in paths:
        client.read_file(path)
        try:
            client.with_handle(path, lambda handle: client.write(handle, b"ab"), access=READ_WRITE)
            result = client.read_file(path)
        except SMBError as error:
            result = error.name
        check(result == b"abCD", f"a new edit of {path} is accepted", result)


run_scenario(run_test)

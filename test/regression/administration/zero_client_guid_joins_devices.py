#!/usr/bin/python3
"""Two SMB 2.0.2 devices of one user, at different addresses, edit one version. That dialect always sends a client GUID of zero.

Both edits must have a name (B3, B13, C28, S1). --control negotiates 2.1 with random GUIDs.
"""
from client_harness import IS_CONTROL, check, get_labels, make_content, run_scenario
from impacket import smb3

negotiate_session = smb3.SMB3.negotiateSession


def negotiate_dialect_202(connection, _dialect=None, response=None):
    connection.ClientGuid = "\0" * 16
    negotiate_session(connection, 0x202, response)


def run(server):
    server.connect(0).write_file("plan.dwg", make_content("base"))
    if not IS_CONTROL:
        smb3.SMB3.negotiateSession = negotiate_dialect_202
    first, second = server.connect(0), server.connect(0)
    first.read_file("plan.dwg")
    second.read_file("plan.dwg")
    first.write_file("plan.dwg", make_content("first"))
    server.drain(0)
    second.write_file("plan.dwg", make_content("second"))
    labels = get_labels(server.wait_for_convergence())
    check({"first", "second"} <= set(labels.values()), "both edits have a name", labels)
    print(server.run_command(0, "versions", "/plan.dwg").stdout)


run_scenario(run, "--sites", "2")

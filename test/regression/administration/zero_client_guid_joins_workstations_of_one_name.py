#!/usr/bin/python3
"""clients1-10: two SMB 2.0.2 devices of one user, behind one address, edit one version. They have the same NTLM workstation name, and the
second logs on while the first has a file open.

Both edits must have a name (B13, C28). --control gives each device its own address.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_labels, make_content, run_scenario
from impacket import ntlm, smb3

PATH = "plan.dwg"
negotiate_session = smb3.SMB3.negotiateSession
create_negotiate_message = ntlm.getNTLMSSPType1


def negotiate_dialect_202(connection, _dialect=None, response=None):
    connection.ClientGuid = "\0" * 16
    negotiate_session(connection, 0x202, response)


def set_workstation(name):
    ntlm.getNTLMSSPType1 = lambda _workstation="", *arguments, **options: create_negotiate_message(name, *arguments, **options)


def run_test(server):
    server.connect(0).write_file(PATH, make_content("base"))
    smb3.SMB3.negotiateSession = negotiate_dialect_202
    set_workstation("FIRST")
    first = server.connect(0)
    first.write_file("notes.txt", b"notes")
    first.open("notes.txt", READ_WRITE)
    set_workstation("FIRST")
    second = server.connect(0)
    if not IS_CONTROL:
        second.disconnect()
        second.source_address = first.source_address
        second.reconnect()
    first.read_file(PATH)
    second.read_file(PATH)
    first.write_file(PATH, make_content("first"))
    server.drain(0)
    second.write_file(PATH, make_content("second"))
    labels = get_labels(server.wait_for_convergence())
    check({"first", "second"} <= set(labels.values()), "both edits have a name", (labels, server.get_conflict_report()))


run_scenario(run_test, "--sites", "1", "--no-delay")

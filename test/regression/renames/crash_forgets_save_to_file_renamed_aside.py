#!/usr/bin/python3
"""clients5-3: Alice saves as Word does, which renames the file that Bob has open to a temporary name. Bob saves through his handle and
flushes. The gateway is killed and restarted, and Alice deletes the temporary file.

Bob's edit must have a name or a report (B13). --control does not kill the gateway.
"""
from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, read_labels, run_scenario

PATH, BACKUP_PATH = "plan.docx", "~WRL0002.tmp"


def run_test(cluster):
    gateway = cluster.start_single("london")
    alice, bob = gateway.connect("ana"), gateway.connect("bob")
    bob.write_file(PATH, make_content("base"))
    drain_gateway(gateway)
    alice.read_file(PATH)
    handle = bob.open(PATH, READ_WRITE)
    bob.read(handle)
    alice.write_file("~WRD0001.tmp", make_content("alice"))
    alice.rename(PATH, BACKUP_PATH)
    alice.rename("~WRD0001.tmp", PATH)
    bob.write(handle, make_content("bob"))
    bob.flush(handle)
    if IS_CONTROL:
        bob.close(handle)
    else:
        gateway.kill()
        gateway.start()
        gateway.wait_for_share(60)
        alice.reconnect()
    alice.delete(BACKUP_PATH)
    drain_gateway(gateway)
    labels, report = read_labels(gateway.connect()), gateway.run_command("conflicts").stdout
    check("bob" in labels.values() or "plan" in report or BACKUP_PATH in report, "Bob's edit has a name or a report", (labels, report))


run_scenario(run_test)

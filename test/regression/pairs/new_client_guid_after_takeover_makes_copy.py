#!/usr/bin/python3
"""After a takeover from a silent primary, a device that has a new client GUID gets a conflict copy of the current version, which it has loaded (C32, C36).

--control stops the primary in order instead of pausing it.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    paris = cluster.start_single("paris")
    paris.connect("ana").write_file("plan.dwg", make_content("version 1"))
    drain_gateway(paris)
    editor = primary.connect("bob")
    require(wait_until(lambda: editor.read_file("plan.dwg") == make_content("version 1")), "bob loads version 1")
    primary.stop() if IS_CONTROL else primary.process.send_signal(signal.SIGSTOP)
    standby.wait_for_share()
    editor.guid = os.urandom(8).hex()
    editor.reconnect(standby.smb_port)
    editor.write_file("plan.dwg", make_content("version 2"))
    drain_gateway(standby)
    labels = read_labels(editor)
    check(labels == {"plan.dwg": "version 2"}, "the edit of the current version makes no conflict copy", labels)


run_scenario(run_test)

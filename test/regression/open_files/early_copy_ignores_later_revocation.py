#!/usr/bin/python3
"""handles3-4: a revocation must reach a hidden version that has got its early conflict copy while it still has its name at its own site.

london flushes under a lock for 30 s. paris saves the file, and restricts it 24 s later. --control restricts it at once.
"""
import struct
import time

import smbtest
from pairlib import IS_CONTROL, READ_WRITE, check_equal, drain_gateway, get_label, make_content, require, run_scenario, try_read, wait_until

PATH = "fees.xlsx"


def flush_repeatedly(client, handle, flush_count):
    for index in range(flush_count):
        client.write(handle, bytes([index]), 100)
        client.flush(handle)
        time.sleep(3)


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")
    ana.write_file(PATH, make_content("original"))
    require(wait_until(lambda: bob.read_file(PATH)), "paris reads the file")
    handle = ana.open(PATH, READ_WRITE)
    ana.read(handle)
    ana.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 0, 4096, 0x12, 0))
    flush_repeatedly(ana, handle, 1)
    bob.write_file(PATH, make_content("confidential"))
    flush_repeatedly(ana, handle, 0 if IS_CONTROL else 8)
    require(get_label(bob.read_file(PATH)) == "confidential", "the save of bob has the name at paris")
    smbtest.Client.set_acl(bob, PATH, ["ana", "bob"])
    flush_repeatedly(ana, handle, 8 if IS_CONTROL else 2)
    ana.close(handle)
    drain_gateway(london)
    time.sleep(8)
    outsider = paris.connect("mallory")
    check_equal([name for name in outsider.list_directory() if isinstance(try_read(outsider, name), bytes)], [], "the files that the revoked user reads")


run_scenario(run_test)

#!/usr/bin/python3
"""history6-4: a new file that is flushed under an exclusive share mode, and deleted at an isolated primary, must stay deleted (B6).

--control begins the split before the file is created.
"""
from pairlib import *


def run_test(cluster):
    primary, _ = cluster.start_pair("london")
    ana = primary.connect("ana")
    if IS_CONTROL:
        isolate_primary(primary)
    handle = ana.open("parts.db", READ_WRITE | 0x10000, CREATE, sharing=0)  # With DELETE access.
    ana.write(handle, make_content("uncommitted"))
    ana.flush(handle)
    if not IS_CONTROL:
        isolate_primary(primary)
    ana.set_info(handle, 13, b"\1")  # FileDispositionInformation.
    ana.close(handle)
    serving = rejoin_member(primary)
    drain_gateway(serving)
    check_equal(read_labels(serving.connect("bob")), {}, "the deleted file stays deleted")


run_scenario(run_test)

#!/usr/bin/python3
"""operator8-8: a later run does not apply a directory's changed extended attribute, and exits with 0.

--control changes the attribute before the first run.
"""
import os
import struct

from migration_harness import IS_CONTROL, Source, check, require, run_migration_scenario


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"tower/plan.dwg": b"plan"})
        os.setxattr(f"{source.root}/tower", "user.STAGE", b"issued" if IS_CONTROL else b"draft")
        require(source.migrate().exit_status == 0, "the first run succeeds")
        os.setxattr(f"{source.root}/tower", "user.STAGE", b"issued")
        result = source.migrate("--read-content")
        client = cluster.connect(0)
        attributes = client.with_handle("tower", lambda handle: client.send_request(16, struct.pack("<HBBIHHIII", 41, 1, 15, 4096, 0, 0, 0, 0, 0) + handle + b"\0")[8:])
        check(result.exit_status != 0 or b"issued" in attributes, "a run that exits with 0 has applied the attribute", attributes)


run_migration_scenario(run_test)

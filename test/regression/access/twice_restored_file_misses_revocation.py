#!/usr/bin/python3
"""rights3-3 (operator9-7): a file is deleted and restored twice while another office, which is cut off, revokes access to it.

--control deletes and restores it once.
"""
import datetime

from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["project"])
    cluster.apply_fault("partition", "site02")
    carol.set_acl("project/fees.docx", WITHOUT_BOB)
    for _ in range(1 if IS_CONTROL else 2):
        restore_time = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(2.5)
        alice.delete("project/fees.docx")
        drain_site(cluster, 0)
        require(cluster.run_command(0, "restore", "project", "--at", restore_time).returncode == 0, "the restore succeeds")
        drain_site(cluster, 0)
    cluster.apply_fault("heal", "site02")
    check_revocation(cluster, ["project"])


run_scenario(run, "--no-delay")

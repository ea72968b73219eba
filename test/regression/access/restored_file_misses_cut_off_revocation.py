#!/usr/bin/python3
"""operator9-7: a cut-off office revokes bob's access to a file, which another office deletes and restores meanwhile. The revocation is lost.

docs/access-control.md: "A revocation reaches every file of the lineage that its author did not see as a separate file, under any name and
whichever site stores its change first." --control restores the file over a later save instead of after a delete.
"""
import datetime
import time

from accesslib import IS_CONTROL, check, get_label, is_denied, make_content, require, run_scenario, try_call
from revocation_harness import WITHOUT_BOB, drain_site, prepare_directories


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["project"])
    path, restore_time = "project/fees.docx", datetime.datetime.now(datetime.UTC).isoformat()
    cluster.apply_fault("partition", "site02")
    carol.set_acl(path, WITHOUT_BOB)
    if IS_CONTROL:
        alice.write_file(path, make_content("mistake"))
    else:
        alice.delete(path)
    drain_site(cluster, 0)
    time.sleep(1)
    require(cluster.run_command(0, "restore", path, "--at", restore_time).returncode == 0, "the restore succeeds")
    drain_site(cluster, 0)
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    carol.read_file(path)
    carol.write_file(path, make_content("saved after the revocation"))
    cluster.drain_sites()
    result = try_call(cluster.connect(1, "bob").read_file, path)
    check(is_denied(result), "bob cannot read the file", (get_label(result), cluster.run_command(0, "conflicts").stdout.strip()))


run_scenario(run_test)

#!/usr/bin/python3
"""rights2-3: df049876 replaces an imported version, and then makes 33 changes of an ancestor's ACL that concern only carol.

After the upgrade, alice, who has always had access, must read that version. Needs SITEFS_FORMAT_4_BIN. --control makes 5 changes.
"""
import os

import operator_harness
from accesslib import put_plain_object, take_snapshot_time
from operator_harness import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

operator_harness.OLD_BIN_DIRECTORY = os.path.abspath(os.environ["SITEFS_FORMAT_4_BIN"])
PATH = "projects/tower/plan.dwg"


def run_test(cluster):
    cluster.sites = cluster.description["sites"]  # put_plain_object reads it.
    alice, admin = cluster.connect(0, "alice"), cluster.connect(0, "admin")
    put_plain_object(cluster, PATH, make_content("imported"))
    require(cluster.run_command(0, "import").returncode == 0, "import succeeds")
    require(wait_until(lambda: admin.exists(PATH)), "the gateway lists the imported file")
    admin.set_acl("projects", ["admin", "alice"])
    cluster.drain()
    snapshot_time = take_snapshot_time()
    alice.read_file(PATH)
    alice.write_file(PATH, make_content("edited"))
    cluster.drain()
    for index in range(5 if IS_CONTROL else 33):
        admin.set_acl("projects", ["admin", "alice", *([] if index % 2 else ["carol"])])
        cluster.drain(delay=0)
    cluster.restart_with_release("site01", is_old=False)
    alice.reconnect()
    require(alice.read_label(PATH) == "edited", "alice reads the current version")
    check_equal(alice.read_label(PATH, snapshot_time), "imported", "alice reads the previous version")


run_scenario(run_test, "--sites", "1", "--no-delay", old_nodes=["init", "site01", "sequencer2"])

#!/usr/bin/python3
"""rights2-3: a user who has always had access must keep an imported version after 33 changes of an ancestor's ACL.

The changes concern only carol. A restore of that version must leave alice her access. --control makes 5 changes.
"""
from accesslib import *


def run(cluster):
    alice, admin, path = cluster.connect(0, "alice"), cluster.connect(0, "admin"), "projects/tower/plan.dwg"
    put_plain_object(cluster, path, make_content("imported"))
    require(cluster.run_command(0, "import").returncode == 0, "import succeeds")
    wait_until(lambda: admin.list_directory("projects/tower"))
    admin.set_acl("projects", allow_users("admin", "alice", flags=3))
    cluster.drain_sites()
    snapshot_time = take_snapshot_time()
    alice.read_file(path)
    alice.write_file(path, make_content("edited"))
    cluster.drain_sites()
    for index in range(5 if IS_CONTROL else 33):
        admin.set_acl("projects", allow_users("admin", "alice", *([] if index % 2 else ["carol"]), flags=3))
        cluster.drain_sites(0)
    check_equal(get_label(try_call(alice.read_file, path, snapshot_time)), "imported", "alice reads the previous version")
    result = cluster.run_command(0, "restore", path, "--at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(snapshot_time)))
    print(result.returncode, result.stdout)
    check_equal(get_label(try_call(alice.read_file, path)), "imported", "alice reads the restored file")


run_scenario(run, site_count=1)

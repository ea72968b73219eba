#!/usr/bin/python3
"""rights3-7 (rights-6): imported content that a later import has replaced keeps its readers when its directory moves into an open one.

--control replaces the content by a save.
"""
from accesslib import *


def run(cluster):
    for path in "closed/project/fees.xlsx", "open/notice.txt":
        put_plain_object(cluster, path, make_content("confidential"))
    require(cluster.run_command(0, "import").returncode == 0, "import succeeds")
    admin, bob = cluster.connect(0, "admin"), cluster.connect(0, "bob")
    wait_until(lambda: admin.read_file("closed/project/fees.xlsx"))
    admin.set_acl("closed", allow_users("admin", flags=3))
    cluster.drain_sites(2)
    if IS_CONTROL:
        admin.write_file("closed/project/fees.xlsx", make_content("redacted"))
    else:
        put_plain_object(cluster, "closed/project/fees.xlsx", make_content("redacted"))
        require(cluster.run_command(0, "import").returncode == 0, "the second import succeeds")
    wait_until(lambda: get_label(admin.read_file("closed/project/fees.xlsx")) == "redacted")
    admin.rename("closed/project", "open/project")
    cluster.drain_sites()
    labels = [get_label(try_call(bob.read_file, path)) for path in admin.list_versions("open/project/fees.xlsx")]
    require(labels, "the file has a previous version")
    check("confidential" not in labels, "bob cannot read the replaced content", labels)


run_scenario(run, "--no-delay", site_count=1)

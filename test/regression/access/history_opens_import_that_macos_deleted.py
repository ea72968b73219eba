#!/usr/bin/python3
"""rights3-8 (rights-6, staff-6): an imported file that macOS has deleted while it was open keeps its readers after a grant on its directory.

--control deletes it without the rename.
"""
from accesslib import *


def run(cluster):
    for name in "fees.xlsx", "notice.txt":
        put_plain_object(cluster, f"project/{name}", make_content("confidential"))
    require(cluster.run_command(0, "import").returncode == 0, "import succeeds")
    admin, bob = cluster.connect(0, "admin"), cluster.connect(0, "bob")
    wait_until(lambda: admin.read_file("project/fees.xlsx"))
    admin.set_acl("project", allow_users("admin", flags=3))
    cluster.drain_sites(2)
    deleted_path = "project/fees.xlsx" if IS_CONTROL else "project/.smbdeleteAAA1b2c4.4"
    if not IS_CONTROL:
        admin.rename("project/fees.xlsx", deleted_path)
    admin.delete(deleted_path)
    cluster.drain_sites(2)
    admin.set_acl("project", allow_users("admin", "bob", flags=3))
    cluster.drain_sites()
    labels = [get_label(try_call(bob.read_file, path)) for path in admin.list_versions("project/fees.xlsx")]
    require(labels, "the file has a previous version")
    check("confidential" not in labels, "bob cannot read the deleted content", labels)


run_scenario(run, "--no-delay", site_count=1)

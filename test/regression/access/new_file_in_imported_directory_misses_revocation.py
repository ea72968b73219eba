#!/usr/bin/python3
"""rights3-4 (rights-7): a revocation on a project closes its imported subdirectories, which store no ACL, but not a file that another office
creates in one of them meanwhile.

Each order of storing has its own project. --control creates the files in the projects' own directories.
"""
from revocation_harness import *


def run(cluster):
    projects = {"site01": "file-first", "site02": "revocation-first"}
    for project in projects.values():
        put_plain_object(cluster, f"{project}/drawings/old.dwg", make_content("imported"))
    require(cluster.run_command(0, "import").returncode == 0, "import succeeds")
    admin, carol = cluster.connect(0, "admin"), cluster.connect(1, "carol")
    for project in projects.values():
        wait_until(lambda: admin.read_file(f"{project}/drawings/old.dwg"))
        admin.set_acl(project, allow_users("admin", "bob", "carol", flags=3))
    cluster.drain_sites(3)
    for cut_off_site, project in projects.items():
        path = f"{project}/new.dwg" if IS_CONTROL else f"{project}/drawings/new.dwg"
        cluster.apply_fault("partition", cut_off_site)
        admin.set_acl(project, allow_users("admin", "carol", flags=3))
        carol.write_file(path, make_content("new"))
        drain_site(cluster, int(cut_off_site == "site01"))
        cluster.apply_fault("heal", cut_off_site)
        cluster.drain_sites()
        cluster.drain_sites(3)
        bob = cluster.connect(0, "bob")
        require(is_denied(try_call(bob.read_file, f"{project}/drawings/old.dwg")), "the revocation has closed the imported file")
        result = try_call(bob.read_file, path)
        check(is_denied(result), f"bob cannot read {path}", get_label(result))


run_scenario(run, "--no-delay")

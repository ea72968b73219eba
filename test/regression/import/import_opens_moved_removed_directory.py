#!/usr/bin/python3
"""An imported directory is moved, and then deleted. Its old and new parents are both restricted afterwards.

`import` must not publish a new key beneath it under the old ACL (O54, A10). --control does not move the directory.
"""
from cluster import (
    IS_CONTROL,
    check_equal,
    get_label,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run(cluster):
    london = cluster.add_site("london")
    ana, eve = london.connect("ana"), london.connect("eve")
    for parent in "hr", "archive":
        ana.make_directory(parent)
        ana.set_acl(parent, ["ana", "eve"])
    london.drain_saves()
    cluster.put_object("hr/payroll/2026.csv", make_content("version 1"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(ana.read_labels), "the file appears")
    directory = "hr/payroll" if IS_CONTROL else "archive/payroll"
    if not IS_CONTROL:
        ana.rename("hr/payroll", directory)
        london.drain_saves()
    ana.delete_tree(directory)
    london.drain_saves()
    for parent in "hr", "archive":
        ana.set_acl(parent, ["ana"])
    london.drain_saves()
    cluster.put_object("hr/payroll/2027.csv", make_content("SECRET"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(ana.read_labels), "the new file appears")
    for path in ana.read_labels():
        check_equal(get_label(eve.try_read_file(path)), "STATUS_ACCESS_DENIED", f"eve's read of {path}")


run_scenario(run)

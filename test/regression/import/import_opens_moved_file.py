#!/usr/bin/python3
"""O54. `import` publishes the new content of a moved, restricted file to the users of its old directory.

--control: the files are restricted where they are.
"""
from cluster import *

NAMES = ["inherited.xlsx", "reused.xlsx"]


def run_test(cluster):
    london = cluster.add_site("london")
    ana, eve = london.connect("ana"), london.connect("eve")
    for name in NAMES:
        cluster.put_object(name, make_content("version 1"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == dict.fromkeys(NAMES, "version 1")), "the files appear")
    ana.make_directory("hr")
    ana.set_acl("hr", ["ana"])
    for name in NAMES:
        if IS_CONTROL or name == "reused.xlsx":
            ana.set_acl(name, ["ana"])
        if not IS_CONTROL:
            ana.rename(name, f"hr/{name}")
        require(get_label(eve.try_read_file(name if IS_CONTROL else f"hr/{name}")) == "STATUS_ACCESS_DENIED", f"eve is denied {name}")
    london.drain_saves()
    if not IS_CONTROL:
        ana.write_file("reused.xlsx", make_content("a public file"))
        london.drain_saves()
    for name in NAMES:
        cluster.put_object(name, make_content("SECRET"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: list(ana.read_labels().values()).count("SECRET") == len(NAMES)), "the new contents appear")
    secret_paths = [path for path, label in ana.read_labels().items() if label == "SECRET"]
    check_equal([path for path in secret_paths if get_label(eve.try_read_file(path)) == "SECRET"], [], "the new contents that eve reads")


run_scenario(run_test)

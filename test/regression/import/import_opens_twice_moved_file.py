#!/usr/bin/python3
"""O54. `import` opens the new content of a restricted file that was moved twice, if its intermediate name is reused.

--control: the intermediate name is not reused.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    ana, eve = london.connect("ana"), london.connect("eve")
    cluster.put_object("scan.pdf", make_content("version 1"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"scan.pdf": "version 1"}), "the file appears")
    ana.make_directory("hr")
    ana.set_acl("hr", ["ana"])
    for source, destination in ("scan.pdf", "review.pdf"), ("review.pdf", "hr/pay.pdf"):
        ana.rename(source, destination)
        london.drain_saves()
    ana.set_acl("hr/pay.pdf", ["ana"])
    eve.write_file("other.pdf" if IS_CONTROL else "review.pdf", make_content("a public file"))
    london.drain_saves()
    cluster.put_object("scan.pdf", make_content("SECRET"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: "SECRET" in ana.read_labels().values()), "the new content appears")
    check_equal([path for path in ana.read_labels() if get_label(eve.try_read_file(path)) == "SECRET"], [], "the new contents that eve reads")


run_scenario(run_test)

#!/usr/bin/python3
"""operator6-3 (O54): under a restricted root, a rewritten key does not keep the name of a file that was saved by delete and create.

--control saves in place.
"""
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london", administrators=["ana"])
    ana = site.connect("ana")
    ana.set_acl("", ["ana", "ben"])
    site.drain_saves()
    cluster.put_object("report.csv", make_content("first"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"report.csv": "first"}), "the file appears")
    if not IS_CONTROL:
        ana.delete("report.csv")
    ana.write_file("report.csv", make_content("edited"))
    site.drain_saves()
    time.sleep(2)  # The time of an object has whole seconds.
    cluster.put_object("report.csv", make_content("later"))
    require(site.run_command("import").returncode in (0, 3), "import ends")
    require(wait_until(lambda: "later" in ana.read_labels().values()), "the new content appears")
    check_equal(ana.read_labels(), {"report.csv": "later", "report (conflict london).csv": "edited"}, "the files")


run_scenario(run_test)

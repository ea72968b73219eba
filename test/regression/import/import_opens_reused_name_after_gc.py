#!/usr/bin/python3
"""leads-13: a restricted file is renamed, another file uses its name, and gc collects that name's history. A write of its key then lacks its ACL.

--control leaves out the gc run.
"""
import time

from cluster import (
    IS_CONTROL,
    check_equal,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run_test(cluster):
    london = cluster.add_site("london")
    ana = london.connect("ana")

    def import_object(label):
        cluster.put_object("salaries.csv", make_content(label))
        require(london.run_command("import").returncode == 0, "import succeeds")
        require(wait_until(lambda: ana.read_labels().get("salaries.csv") == label), "the file appears")

    import_object("January")
    ana.set_acl("salaries.csv", ["ana"])
    ana.rename("salaries.csv", "2026.csv")
    london.drain_saves()
    ana.write_file("salaries.csv", make_content("template"))
    london.drain_saves()
    ana.delete("salaries.csv")
    london.drain_saves()
    time.sleep(3)
    require(IS_CONTROL or london.run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force").returncode == 0, "gc succeeds")
    import_object("February")
    check_equal(london.connect("eve").read_labels()["salaries.csv"], "STATUS_ACCESS_DENIED", "what eve reads")


run_scenario(run_test)

#!/usr/bin/python3
"""After the repair of a lost entry object, gc deletes the colleague's version that it had replaced, after --retention
and not after --handoff-retention.

--control leaves out the damage.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    ana, ben = london.connect("ana"), london.connect("ben")
    ana.write_file("plan.dwg", make_content("ana's work"))
    london.drain_saves()
    time.sleep(1.1)
    ben.read_file("plan.dwg")
    ben.write_file("plan.dwg", make_content("ben's work"))
    london.drain_saves()
    if not IS_CONTROL:
        key, version_id, _ = cluster.list_entry_versions("plan.dwg")[0]
        cluster.delete_version(key, version_id)
        london.run_command("verify", "--repair")
    require(wait_until(lambda: london.run_command("verify", "--read-content", is_quiet=True).returncode == 0, 60, 2), "the file is repaired")
    time.sleep(3)
    london.run_command("versions", "plan.dwg")
    london.run_command("gc", "--retention", "1s", "--force")
    london.run_command("versions", "plan.dwg")
    labels = ana.read_labels(".sitefs-versions/plan.dwg")
    check("ana's work" in labels.values(), "ana's version, which ben replaced, is retained", labels)


run_scenario(run_test)

#!/usr/bin/python3
"""operator1-2: a write to the key of a deleted file gives the users' directory of that name a conflict name, and nothing reports it.

--control: the key was not imported before, so the object gets the conflict name.
"""
from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    if not IS_CONTROL:
        cluster.put_object("survey", make_content("object 1"))
        site.run_command("import")
        require(wait_until(lambda: ana.read_labels()), "survey is imported")
        ana.delete("survey")
    ana.make_directory("survey")
    ana.write_file("survey/plan.dwg", make_content("ana's plan"))
    site.drain_saves()
    cluster.put_object("survey", make_content("object 2"))
    site.run_command("import")
    require(wait_until(lambda: "object 2" in ana.read_labels().values()), "the object gets a name")
    labels = ana.read_labels()
    check(labels.get("survey/plan.dwg") == "ana's plan", "ana's file keeps its path", labels)
    check("survey" in site.run_command("conflicts").stdout, "`conflicts` lists the collision")


run_scenario(run_test)

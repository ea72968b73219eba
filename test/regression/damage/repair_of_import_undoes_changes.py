#!/usr/bin/python3
"""operator7-7 (D6): the repair of a lost imported object counts as a new edit, so it undoes a delete and a rename and takes the name from a save.

Paris makes the changes during an outage, and london repairs the files meanwhile. --control ends the outage before the repair.
"""
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

NAMES = ("deleted.dwg", "renamed.dwg", "edited.dwg")


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    version_ids = {name: cluster.put_object(name, make_content("imported " + name)) for name in NAMES}
    require(london.run_command("import").returncode == 0, "import succeeds")
    imported = {name: "imported " + name for name in NAMES}
    require(wait_until(lambda: ana.read_labels() == ben.read_labels() == imported), "both sites cache the files")
    paris.proxy.set_online(False)
    ben.delete("deleted.dwg")
    ben.rename("renamed.dwg", "issued.dwg")
    ben.write_file("edited.dwg", make_content("ben's edit"))
    if IS_CONTROL:
        paris.proxy.set_online(True)
        paris.drain_saves()
        require(wait_until(lambda: ana.read_labels() == ben.read_labels()), "london has the changes")
    for name, version_id in version_ids.items():
        cluster.delete_version(name, version_id)
    require(london.run_command("verify", "--repair").returncode == 3, "verify finds the damage")
    wait_until(lambda: london.run_command("verify", is_quiet=True).returncode == 0, 30, 2)
    paris.proxy.set_online(True)
    paris.drain_saves()
    time.sleep(5)
    check_equal(ana.read_labels(), {"issued.dwg": "imported renamed.dwg", "edited.dwg": "ben's edit"}, "the share has ben's changes, which no other user has contested")


run_scenario(run_test)

#!/usr/bin/python3
"""operator7-12 (G63, journal-40): a save that writes every byte of a file is stored on a corrupt pack, and other offices cannot read it once its gateway is off.

--control leaves out the damage.
"""
from cluster import IS_CONTROL, check, get_label, make_content, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    content = make_content("model 1", 6 << 20)
    ana.write_file("model.rvt", content)
    london.drain_saves()
    for key, version_id, _ in [] if IS_CONTROL else cluster.list_versions(".sitefs/packs/"):
        cluster.put_object(key, bytes(len(cluster.send_request("GET", f"/firm-files/{key}")[2])))
        cluster.delete_version(key, version_id)
    content += b"one more sheet"
    ana.write_file("model.rvt", content)
    london.drain_saves("--disconnect")
    london.stop_gateway()
    check(wait_until(lambda: ben.read_file("model.rvt") == content, 35, 3), "paris reads the drained save", get_label(ben.try_read_file("model.rvt")))


run_scenario(run_test)

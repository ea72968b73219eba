#!/usr/bin/python3
"""journal-40: an edit of a part of a file is stored on its corrupt pack although the cache is intact, and other offices cannot read it once its gateway is off.

--control leaves out the damage.
"""
from cluster import IS_CONTROL, check, make_content, run_scenario, wait_until

READ_WRITE_ACCESS = 0x0012019F


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    content = make_content("model 1", 6 << 20)
    ana.write_file("model.rvt", content)
    london.drain_saves()
    for key, version_id, _ in [] if IS_CONTROL else cluster.list_versions(".sitefs/packs/"):
        cluster.put_object(key, bytes(len(cluster.send_request("GET", f"/firm-files/{key}")[2])))
        cluster.delete_version(key, version_id)
    handle = ana.open("model.rvt", READ_WRITE_ACCESS)
    ana.write(handle, b"one more sheet", len(content))
    ana.close(handle)
    london.drain_saves("--disconnect")
    london.stop_gateway()
    check(wait_until(lambda: ben.try_read_file("model.rvt") == content + b"one more sheet", 35 if IS_CONTROL else 15, 3), "paris reads the drained save")


run_scenario(run_test)

#!/usr/bin/python3
"""operator6-9 (A13, A14): conflicts resolve --keep copy drops a revocation that a cut-off office has made on the original.

--control stores the revocation first.
"""
import json
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster, restricted_path="fees.docx"):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ana, ben = london.connect("ana"), oslo.connect("ben")

    def synchronize_sites():
        oslo.proxy.set_online(True)
        oslo.drain_saves()
        time.sleep(4)  # A gateway reads the feed every 2 s.

    ana.write_file("fees.docx", make_content("original"))
    require(wait_until(lambda: ben.read_file("fees.docx")), "the file reaches oslo")
    oslo.proxy.set_online(False)
    ben.write_file("fees.docx", make_content("ben"))
    ana.write_file("fees.docx", make_content("ana"))
    london.drain_saves()
    synchronize_sites()
    require(wait_until(lambda: len(ana.read_labels()) == 2), "the conflict copy reaches london")
    oslo.proxy.set_online(False)
    ben.set_acl(restricted_path, ["ana", "ben"])
    if IS_CONTROL:
        synchronize_sites()
    conflict_id = json.loads(london.run_command("conflicts", "--json").stdout)[0]["id"]
    require(london.run_command("conflicts", "resolve", conflict_id, "--keep", "copy").returncode == 0, "resolve succeeds")
    london.drain_saves()
    synchronize_sites()
    require(wait_until(lambda: ben.read_labels() == {"fees.docx": "ben"}), "the resolution reaches oslo")
    check_equal(oslo.connect("eve").read_labels(), {"fees.docx": "STATUS_ACCESS_DENIED"}, "the reads of eve")


if __name__ == "__main__":
    run_scenario(run_test)

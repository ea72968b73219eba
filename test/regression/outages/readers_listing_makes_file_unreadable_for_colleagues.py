#!/usr/bin/python3
"""In an outage, a user who has read nothing of an arriving version gets the cached one (P5, DESIGN.md section 3).

Ben reads 4 KiB and lists the directory. The link fails 5 s after the save has arrived. --control leaves out the listing.
"""
from storage_harness import *


def run(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", link_arguments=["--mbit", "30", "--round-trip", "40ms"])
    ana, ben = london.connect(), paris.connect("ben")
    ana.write_file("model.rvt", make_content("version 1", 2 * MIB))
    require_condition(wait_until(lambda: get_label(ben.read_file("model.rvt")) == "version 1"), "paris reads version 1")

    def save_version(label, size):
        ana.write_file("model.tmp", make_content(label, size))
        ana.rename("model.tmp", "model.rvt", True)
        require_condition(wait_until(lambda: ben.get_head_size("model.rvt") == size), f"paris learns of {label}")

    save_version("version 2", 45 * MIB)
    threading.Timer(5, cluster.set_partition, (paris, True)).start()
    log_message("ben reads", get_label(ben.read_file("model.rvt", 0, 4096)))
    if not IS_CONTROL:
        log_message("ben lists", ben.list_directory())
    time.sleep(15)
    actual = get_label(paris.connect("cara").try_read_file("model.rvt"))
    check_condition(actual.startswith("version"), "cara reads the file in the outage", actual)


run_scenario(run)

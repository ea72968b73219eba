#!/usr/bin/python3
"""K28: without a relay, an open waits 24 s for a download that cannot end by then, so the version is readable only after over 30 s (B5).

paris has the previous version cached, and needs 105 s for the new one. --control: it has no download limit.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", "" if IS_CONTROL else 'store.download_limit = "16 Mbit/s"')
    writer, reader = london.connect("ana"), paris.connect("ben")
    previous, current = make_content("previous", MIB), make_content("current", 200 * MIB)
    writer.write_file("tower.rvt", previous)
    require_condition(wait_until(lambda: reader.try_read_file("tower.rvt") == previous), "paris reads the previous version")
    writer.write_file("tower.rvt", current)
    london.drain()
    store_time = time.monotonic()
    time.sleep(18)  # An earlier open may get the previous version.
    is_current = wait_until(lambda: reader.try_read_file("tower.rvt", 0, 4096) == current[:4096])
    elapsed_seconds = time.monotonic() - store_time
    check_condition(is_current and elapsed_seconds < 30, "paris reads the start of the new version within 30 s", f"{elapsed_seconds:.1f} s")


run_scenario(run_test)

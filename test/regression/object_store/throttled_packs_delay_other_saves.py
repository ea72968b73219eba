#!/usr/bin/python3
"""feed2-2: S3 throttles one prefix, packs/. Saves of 200 KiB, which need no pack, wait behind the spaced retries of the packs.

--control leaves out the throttling.
"""
import time

from storage_harness import IS_CONTROL, KIB, MIB, check_condition, make_content, run_scenario, wait_until

LARGE_FILE_COUNT, ROUND_COUNT, TIMEOUT = 20, 4, 10


def run_test(cluster):
    cluster.start_store()
    london, oslo = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("oslo")
    if not IS_CONTROL:
        london.proxy.select_fault = lambda request: ("error", 503, "SlowDown") if request.method == "PUT" and request.key.startswith("packs/") else None
    ana, ben, observer = london.connect("ana"), london.connect("ben"), oslo.connect("cara")
    for index in range(LARGE_FILE_COUNT):
        ana.write_file(f"{index}.rvt", make_content(str(index), 2 * MIB))
    for index in range(ROUND_COUNT):
        time.sleep(12)
        path, start_time = f"{index}.dwg", time.monotonic()
        ben.write_file(path, make_content(path, 200 * KIB))
        is_visible = wait_until(lambda path=path: observer.get_size(path) > 0, 60)
        delay = time.monotonic() - start_time
        if not check_condition(is_visible and delay < TIMEOUT, f"{path} reaches oslo within {TIMEOUT} s", f"{delay:.1f} s, visible: {is_visible}"):
            break


run_scenario(run_test)

#!/usr/bin/python3
"""In an outage, a restart after the close of a file resets the age of its flushed, unstored data (O10, O12).

--control omits the restart.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", link_arguments=[])
    client = london.connect()
    cluster.set_partition(london, True)
    handle = client.open("rooms.db", READ_WRITE, CREATE, sharing=0)
    first_flush_time = None
    for index in range(8):
        client.write(handle, make_content(f"row {index}"), index * 4096)
        client.flush(handle)
        first_flush_time = first_flush_time or time.monotonic()
        time.sleep(3)
    client.close(handle)
    if not IS_CONTROL:
        london.stop()
        london.start()
    expected_seconds = time.monotonic() - first_flush_time - 2
    age_seconds = json.loads(london.run_command("status", "--json").stdout.splitlines()[0])["sites"][0]["oldest_pending_age_seconds"]
    check_condition(age_seconds >= expected_seconds, f"the oldest unstored data is at least {expected_seconds:.0f} s old", age_seconds)


run_scenario(run_test)

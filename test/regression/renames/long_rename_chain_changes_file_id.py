#!/usr/bin/python3
"""S7. A file is renamed 14 times in an outage. Its file ID changes at its only writer while the renames are being stored.

--control renames it 7 times.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", has_proxy=True)
    client, names = london.connect(), [f"plan {index}.dwg" for index in range(8 if IS_CONTROL else 15)]
    client.write_file(names[0], make_content("plan"))
    london.drain()
    expected_id = client.get_file_id(names[0])
    london.proxy.select_fault = lambda request: ("reset",)
    for source, destination in itertools.pairwise(names):
        client.rename(source, destination)
    blocked_suffix = hashlib.sha256(names[3].encode()).hexdigest()[:32]
    london.proxy.select_fault = lambda request: ("reset",) if request.key.endswith(blocked_suffix) else None
    observer = cluster.add_gateway("paris").connect("ben")
    require_condition(wait_until(lambda: set(observer.list_directory()) - {names[0]}, 60), "the first rename is stored")
    check_condition(not wait_until(lambda: client.get_file_id(names[-1]) != expected_id, 15), "the file keeps its ID")


run_scenario(run_test)

#!/usr/bin/python3
"""S7. In an outage, a file is moved through two other directories and back. If the second move is stored last, the file gets another file ID.

--control moves it through one.
"""
from storage_harness import *


def is_put_of(request, name):
    return request.method == "PUT" and request.key.endswith(hashlib.sha256(name.encode()).hexdigest()[:32])


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", has_proxy=True, link_arguments=[])
    client, paths = london.connect(), ["plan.dwg", "checked/first.dwg", *([] if IS_CONTROL else ["issued/second.dwg"]), "plan.dwg"]
    client.make_directory("checked")
    client.make_directory("issued")
    client.write_file("plan.dwg", make_content("plan"))
    london.drain()
    expected_id = client.get_file_id("plan.dwg")
    cluster.set_partition(london, True)
    for source, destination in itertools.pairwise(paths):
        client.rename(source, destination)
    has_returned, deadline = threading.Event(), time.monotonic() + 23  # The return may wait for the second move.

    def delay_second_move(request):
        if is_put_of(request, "plan.dwg"):
            has_returned.set()
        if is_put_of(request, "second.dwg") and has_returned.wait(max(0, deadline - time.monotonic())):
            return "delay", 5

    london.proxy.select_fault = delay_second_move
    time.sleep(3)
    cluster.set_partition(london, False)
    london.drain()
    check_condition(not wait_until(lambda: client.get_file_id("plan.dwg") != expected_id, 10), "the file keeps its ID")


run_scenario(run_test)

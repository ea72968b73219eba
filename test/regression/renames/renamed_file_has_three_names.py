#!/usr/bin/python3
"""In an outage, a file is renamed by way of a temporary name and back. Another office then shows it under three names at once.

--control uses an ordinary name in place of the temporary one.
"""
from storage_harness import *


def count_shown_names(cluster, london, observer, directory):
    client = london.connect()
    client.make_directory(directory)
    paths = [f"{directory}/{name}" for name in ("b.dwg", "a.dwg", "swap.dwg" if IS_CONTROL else "swap.tmp", "b.dwg", "c.dwg", "b.dwg", "a.dwg")]
    client.write_file(paths[0], make_content("plan"))
    london.drain()
    cluster.set_partition(london, True)
    for source, destination in itertools.pairwise(paths):
        client.rename(source, destination)
    london.proxy.select_fault = lambda request: ("delay", 1.5) if request.method == "PUT" and request.key.startswith("entries/") else None
    time.sleep(3)
    cluster.set_partition(london, False)
    drain, longest_listing = threading.Thread(target=london.drain, args=("120s",), daemon=True), []
    drain.start()
    while drain.is_alive() and len(longest_listing) <= 2:
        longest_listing = max(longest_listing, list(observer.list_directory(directory)), key=len)
        time.sleep(0.02)
    log_message("the longest listing:", longest_listing)
    return len(longest_listing)


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", has_proxy=True, link_arguments=[])
    observer = cluster.add_gateway("paris").connect("ben")
    name_counts = (count_shown_names(cluster, london, observer, f"round {index}") for index in range(1 if IS_CONTROL else 3))  # Polling can miss a state.
    check_condition(all(name_count <= 2 for name_count in name_counts), "paris shows at most the source and the destination of one rename")


run_scenario(run_test)

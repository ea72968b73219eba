#!/usr/bin/python3
"""A slow fetch serves a user the previous version. The user loads the new one over 5 s later and saves an edit of it, which makes a conflict copy.

--control leaves out the read during the fetch.
"""
from storage_harness import *

FILE_SIZE = 2 * MIB


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("paris")
    ana, ben = london.connect(), paris.connect("ben")
    ben.write_file("plan.dwg", make_content("first", FILE_SIZE))
    require_condition(wait_until(lambda: get_label(ana.read_file("plan.dwg")) == "first"), "london reads the first version")
    time.sleep(22)  # For 20 s after its start, a gateway serves no previous version.
    is_fetching = threading.Event()

    def stall_pack_read(request):
        if request.method == "GET" and request.key.startswith("packs/"):
            is_fetching.set()
            return ("silence",)

    london.proxy.select_fault = stall_pack_read
    ben.write_file("plan.dwg", make_content("second", FILE_SIZE))
    require_condition(is_fetching.wait(30), "london fetches the second version")
    if not IS_CONTROL:
        require_condition(get_label(ana.read_file("plan.dwg")) == "first", "london serves the previous version")
    london.proxy.select_fault = lambda request: None
    time.sleep(10)
    require_condition(wait_until(lambda: get_label(ana.read_file("plan.dwg")) == "second"), "ana loads the second version")
    ana.write_file("plan.dwg", make_content("third", FILE_SIZE))
    london.drain()
    names = sorted(ana.list_directory())
    check_condition(names == ["plan.dwg"], "an edit of the current version makes no copy", names)


run_scenario(run_test)

#!/usr/bin/python3
"""listed-reload-1: a user lists and reads a file during the 1.5 s fetch of its next version, loads that 6 s later and saves, which makes a conflict copy.

--control leaves out the listing, so the read waits for the fetch.
"""
from storage_harness import *

PATH, FILE_SIZE, FETCH_SECONDS = "plan.dwg", 2 * MIB, 1.5


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("paris")
    ana, ben = london.connect(), paris.connect("ben")
    ben.write_file(PATH, make_content("first", FILE_SIZE))
    require_condition(wait_until(lambda: get_label(ana.read_file(PATH)) == "first"), "london reads the first version")
    time.sleep(22)  # For 20 s after its start, a gateway may serve no previous version.
    is_fetching = threading.Event()

    def delay_pack_read(request):
        if request.method == "GET" and request.key.startswith("packs/"):
            is_fetching.set()
            return ("delay", FETCH_SECONDS)

    london.proxy.select_fault = delay_pack_read
    ben.write_file(PATH, make_content("second", FILE_SIZE + 1))
    require_condition(is_fetching.wait(30), "london fetches the second version")
    if not IS_CONTROL:
        ana.list_directory()
    log_message("the read during the fetch returns", get_label(ana.read_file(PATH)))
    time.sleep(6)
    require_condition(wait_until(lambda: get_label(ana.read_file(PATH)) == "second"), "ana loads the second version")
    ana.write_file(PATH, make_content("third", FILE_SIZE))
    london.drain()
    names = sorted(ana.list_directory())
    check_condition(names == [PATH], "an edit of the current version makes no copy", names)


run_scenario(run_test)

#!/usr/bin/python3
"""late-check-2: a save writes every byte over archived packs, and a partitioned office renames it before it is stored again. A new office must read it.

--control archives no pack.
"""
from storage_harness import *

PATH, MOVED_PATH = "tower.rvt", "moved.rvt"


def run_test(cluster):
    cluster.start_store()
    sequencer = cluster.add_sequencer(has_proxy=True)
    london, paris = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("paris", has_proxy=True, link_arguments=[])
    ana, ben = london.connect(), paris.connect("ben")
    expected = make_content(PATH, 6 * MIB)
    ana.write_file(PATH, expected)
    require_condition(wait_until(lambda: ben.read_file(PATH) == expected), "paris reads version 1")
    london.drain()
    listing = cluster.send_store_request("GET", "", {"versions": "", "prefix": ".sitefs/packs/"})[1]
    pack_keys = [] if IS_CONTROL else re.findall(r"<Key>(.*?)</Key>", listing.decode())
    is_partitioned = threading.Event()

    def refuse_archived(request):
        if request.method == "GET" and any(key in request.target for key in pack_keys):
            return "error", 403, "InvalidObjectState"

    def delay_refusal(request):
        if refusal := refuse_archived(request):
            is_partitioned.wait(30)
        return refusal

    london.proxy.select_fault, sequencer.proxy.select_fault, paris.proxy.select_fault = delay_refusal, delay_refusal, refuse_archived
    expected += b"one more sheet"
    ana.write_file(PATH, expected)
    require_condition(wait_until(lambda: ben.read_file(PATH) == expected), "paris reads version 2")
    cluster.set_partition(paris, True)
    is_partitioned.set()
    london.drain()
    ben.rename(PATH, MOVED_PATH)
    cluster.set_partition(paris, False)
    paris.drain()
    london.stop(signal.SIGTERM), paris.stop(signal.SIGTERM)
    oslo = cluster.add_gateway("oslo", has_proxy=True)
    oslo.proxy.select_fault = refuse_archived
    cara = oslo.connect("cara")
    require_condition(wait_until(lambda: MOVED_PATH in cara.list_directory()), "oslo lists the new name")
    actual = cara.try_read_file(MOVED_PATH)
    check_condition(actual == expected, "oslo reads the renamed file", get_label(actual))


run_scenario(run_test)

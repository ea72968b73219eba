#!/usr/bin/python3
"""One client saves 20 files in a directory, and the put of the first fails for a while. Another office gets the later files without the first.

--control saves 4 files, which is below the 16 pending names from which puts are parallel.
"""
from storage_harness import *

NAMES = [f"sheet{index:02}.dwg" for index in range(4 if IS_CONTROL else 20)]


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True, link_arguments=[]), cluster.add_gateway("paris")
    writer, reader = london.connect(), paris.connect("ben")
    writer.make_directory("set")
    require_condition(wait_until(lambda: "set" in reader.list_directory()), "paris lists the directory")
    cluster.set_partition(london, True)
    for name in NAMES:
        writer.write_file(f"set/{name}", make_content(name))
    london.stop()
    london.proxy.select_fault = lambda request: ("silence",) if request.method == "PUT" and make_content(NAMES[0])[-64:] in request.body else None
    cluster.set_partition(london, False)
    london.start()
    time.sleep(8)
    london.stop()
    wait_until(lambda: reader.list_directory("set"), 35)
    time.sleep(2)
    names = sorted(reader.list_directory("set"))
    check_condition(names == NAMES[:len(names)], "paris lists a prefix of the saves", names)


run_scenario(run_test)

#!/usr/bin/python3
"""One client saves 20 files in a directory, and the put of the first fails for a while. Another office gets the later files without the first.

--control saves 4 files, which is below the 16 pending names from which puts are parallel.
"""
from storage_harness import *

NAMES = [f"sheet{index:02}.dwg" for index in range(4 if IS_CONTROL else 20)]


def save_in_bulk(cluster, london, paris, directory):
    writer, reader = london.connect(), paris.connect("ben")
    writer.make_directory(directory)
    require_condition(wait_until(lambda: directory in reader.list_directory()), "paris lists the directory")
    cluster.set_partition(london, True)
    for name in NAMES:
        writer.write_file(f"{directory}/{name}", make_content(name))
    london.stop()
    london.proxy.select_fault = lambda request: ("silence",) if request.method == "PUT" and make_content(NAMES[0])[-64:] in request.body else None
    cluster.set_partition(london, False)
    london.start()
    time.sleep(8)
    london.stop()
    wait_until(lambda: reader.list_directory(directory), 35)
    time.sleep(2)
    names = sorted(reader.list_directory(directory))
    london.proxy.select_fault = lambda request: None
    london.start()
    return check_condition(names == NAMES[:len(names)], "paris lists a prefix of the saves", names)


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True, link_arguments=[]), cluster.add_gateway("paris")
    # A stall can keep every put from being made, and an empty listing is a prefix. So three rounds have to pass.
    all(save_in_bulk(cluster, london, paris, f"set{index}") for index in range(1 if IS_CONTROL else 3))


run_scenario(run_test)

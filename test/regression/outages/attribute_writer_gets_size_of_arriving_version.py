#!/usr/bin/python3
"""clients1-12: an outage begins while the next version of a cached file arrives. An open that may set attributes gives its size, and the next read the previous version.

The size must be that of the version that is read (B7, C12). --control lets the version arrive.
"""
from storage_harness import IS_CONTROL, MIB, READ_ATTRIBUTES, WRITE_ATTRIBUTES, check_condition, get_label, make_content, require_condition, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True, link_arguments=[])
    author, reader = london.connect("ana"), paris.connect("ben")
    author.write_file("plan.dwg", make_content("version 1", 3 * MIB))
    require_condition(wait_until(lambda: reader.read_file("plan.dwg")), "ben reads version 1")
    if not IS_CONTROL:
        paris.proxy.select_fault = lambda request: ("silence",) if request.key.startswith("packs") else None
    author.write_file("plan.dwg", make_content("version 2", 2 * MIB))
    author.write_file("marker", b"follows version 2")
    require_condition(wait_until(lambda: reader.get_size("marker") > 0), "paris learns of version 2")
    if IS_CONTROL:
        reader.read_file("plan.dwg")
    cluster.set_partition(paris, True)
    reader.close(reader.open("plan.dwg", READ_ATTRIBUTES | WRITE_ATTRIBUTES))
    size = reader.last_opened_size
    content = reader.try_read_file("plan.dwg")
    check_condition(size == len(content) or content.startswith(b"STATUS_"), f"the size is that of {get_label(content)}", size)


run_scenario(run_test)

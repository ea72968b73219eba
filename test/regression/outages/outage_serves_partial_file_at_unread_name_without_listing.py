"""A save writes NAME.part in two steps and renames it to a name that another site has never read. A scanner there reads the first step.

In an outage that site must fail the read (B7, B12), not serve content that never had the name. --control omits the scanner.

The reader learns of the version without a listing, which would make that version the one served.
"""
from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, reader = london.connect("ana"), paris.connect("ben")
    saved = make_content("version 1", 3 * MIB)
    author.write_file("plan.dwg.part", saved[:MIB])
    require_condition(wait_until(lambda: reader.list_directory().get("plan.dwg.part") == MIB), "paris lists the first step")
    if not IS_CONTROL:
        reader.read_file("plan.dwg.part")
    paris.proxy.select_fault = lambda request: ("silence",) if request.key.startswith("packs") else None
    author.write_file("plan.dwg.part", saved)
    london.drain()
    author.rename("plan.dwg.part", "plan.dwg")
    london.drain()
    require_condition(wait_until(lambda: reader.get_head_size("plan.dwg") == len(saved)), "paris learns of plan.dwg")
    paris.proxy.select_fault = lambda request: ("reset",)
    check_condition(reader.try_read_file("plan.dwg") != saved[:MIB], "the outage does not serve the first step as plan.dwg")


run_scenario(run_test)

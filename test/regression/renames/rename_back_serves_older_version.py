#!/usr/bin/python3
"""In an outage, a file that has returned to an earlier name goes back to the version that it had there (B6, C12).

ben reads version 1 as plan.dwg and version 2 as draft.dwg. --control: the file is not renamed back.
"""
from storage_harness import IS_CONTROL, MIB, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

LAST_NAME = "draft.dwg" if IS_CONTROL else globals().get("LAST_NAME", "plan.dwg")


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, reader = london.connect("ana"), paris.connect("ben")

    def wait_for_version(name, version):
        london.drain()
        require_condition(wait_until(lambda: reader.get_head_size(name) == 2 * MIB + version), f"paris learns of version {version} as {name}")

    def save_version(name, version):
        author.write_file(name, make_content(f"version {version}", 2 * MIB + version))
        wait_for_version(name, version)

    save_version("plan.dwg", 1)
    reader.read_file("plan.dwg")
    author.rename("plan.dwg", "draft.dwg")
    wait_for_version("draft.dwg", 1)
    save_version("draft.dwg", 2)
    require_condition(get_label(reader.read_file("draft.dwg")) == "version 2", "ben reads version 2")
    paris.proxy.select_fault = lambda request: ("silence",) if request.key.startswith("packs") else None
    save_version("draft.dwg", 3)
    if not IS_CONTROL:
        author.rename("draft.dwg", LAST_NAME)
    wait_for_version(LAST_NAME, 3)
    paris.proxy.select_fault = lambda request: ("reset",)
    label = get_label(reader.try_read_file(LAST_NAME))
    check_condition(label == "version 2", "the outage serves version 2, the last that paris has whole", label)


run_scenario(run_test)

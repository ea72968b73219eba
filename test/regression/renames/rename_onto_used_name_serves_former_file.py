"""A file is renamed onto a name that another site has cached, and an outage begins before that site has fetched it.

The site has read the renamed file's previous version, and must serve that or fail. --control renames it to an unused name.
"""
from storage_harness import IS_CONTROL, MIB, check_condition, get_label, make_content, require_condition, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, reader = london.connect("ana"), paris.connect("ben")
    for name, label in (("plan.dwg", "former file"), ("draft.dwg", "version 1")):
        author.write_file(name, make_content(label, 2 * MIB))
        require_condition(wait_until(lambda name=name: reader.read_file(name)), f"ben reads {name}")
    paris.proxy.select_fault = lambda request: ("silence",) if request.key.startswith("packs") else None
    name = "issued.dwg" if IS_CONTROL else "plan.dwg"
    author.write_file("draft.dwg", make_content("version 2", 3 * MIB))
    london.drain()
    if not IS_CONTROL:
        author.delete(name)
    author.rename("draft.dwg", name)
    london.drain()
    require_condition(wait_until(lambda: reader.get_head_size(name) == 3 * MIB), "paris learns of version 2")
    paris.proxy.select_fault = lambda request: ("reset",)
    label = get_label(reader.try_read_file(name))
    check_condition(label != "former file", "the outage does not serve the replaced file", label)


run_scenario(run_test)

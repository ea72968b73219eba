"""A save writes NAME.part in two steps and renames it onto the document. A scanner at another site reads the first step, and an outage begins.

That site must serve the document's last whole version (B7, B9, C12), not content that never had its name. --control omits the scanner.
"""
from storage_harness import IS_CONTROL, MIB, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

FIRST_STEP_BYTES = {"empty.dwg": 0, "partial.dwg": MIB}


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, reader = london.connect("ana"), paris.connect("ben")
    previous, saved = make_content("version 1", 2 * MIB), make_content("version 2", 3 * MIB)
    for name, first_bytes in FIRST_STEP_BYTES.items():
        author.write_file(name, previous)
        require_condition(wait_until(lambda name=name: reader.read_file(name)), f"ben reads {name}")
        author.write_file(f"{name}.part", saved[:first_bytes])
        require_condition(wait_until(lambda name=name: f"{name}.part" in reader.list_directory()), f"paris lists {name}.part")
        if not IS_CONTROL:
            reader.read_file(f"{name}.part")
    paris.proxy.select_fault = lambda request: ("silence",) if request.key.startswith("packs") else None
    for name in FIRST_STEP_BYTES:
        author.write_file(f"{name}.part", saved)
        london.drain()
        author.rename(f"{name}.part", name, replace=True)
        london.drain()
        require_condition(wait_until(lambda name=name: reader.get_head_size(name) == len(saved)), f"paris learns of version 2 of {name}")
    paris.proxy.select_fault = lambda request: ("reset",)
    for name in FIRST_STEP_BYTES:
        content = reader.try_read_file(name)
        check_condition(content in (previous, saved), f"the outage serves a whole version of {name}", (get_label(content), isinstance(content, bytes) and len(content)))


run_scenario(run_test)

#!/usr/bin/python3
"""core4-2: an outage serves a half-written temporary file under the document's name, if both names have one extension (B7, B9, C12).

mkstemp with a suffix makes such names. A scanner at another site reads the first step of the save. --control omits the scanner.
"""
from storage_harness import IS_CONTROL, MIB, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

# The document, its temporary file, and the size of that after the first step.
SAVES = [("plan.dwg", "tmpk3x9_a1q.dwg", 0), ("report.pdf", "~tmp4711.pdf", MIB), ("scan.tif", "incoming/upload.tif", MIB)]


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, reader = london.connect("ana"), paris.connect("ben")
    previous, saved = make_content("version 1", 2 * MIB), make_content("version 2", 3 * MIB)
    author.make_directory("incoming")
    for name, temporary, first_bytes in SAVES:
        author.write_file(name, previous)
        require_condition(wait_until(lambda name=name: reader.read_file(name)), f"ben reads {name}")
        author.write_file(temporary, saved[:first_bytes])
        if not IS_CONTROL:
            require_condition(wait_until(lambda path=temporary: reader.read_file(path) is not None), f"the scanner reads {temporary}")
    paris.proxy.select_fault = lambda request: ("silence",) if request.key.startswith("packs") else None
    for name, temporary, _ in SAVES:
        author.write_file(temporary, saved)
        author.rename(temporary, name, replace=True)
        london.drain()
        require_condition(wait_until(lambda name=name: reader.get_head_size(name) == len(saved)), f"paris learns of version 2 of {name}")
    paris.proxy.select_fault = lambda request: ("reset",)
    for name, _, _ in SAVES:
        content = reader.try_read_file(name)
        check_condition(content in (previous, saved), f"the outage serves a whole version of {name}", (get_label(content), isinstance(content, bytes) and len(content)))


run_scenario(run_test)

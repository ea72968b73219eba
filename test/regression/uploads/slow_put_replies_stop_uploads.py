#!/usr/bin/python3
"""core1-4: while the store answers each PUT after 3.6 s, and each GET at once, the uploader stalls (B2).

The stall timeout of 3 s does not grow between attempts. --control: the store answers each PUT after 2.5 s.
"""
from storage_harness import (
    IS_CONTROL,
    check_condition,
    make_content,
    run_scenario,
    wait_until,
)

PUT_LATENCY = 2.5 if IS_CONTROL else 3.6


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, colleague = paris.connect("ana"), london.connect("ben")
    paris.proxy.select_fault = lambda request: ("delay-reply", PUT_LATENCY) if request.method == "PUT" else None
    for name in ("plan.dwg", "section.dwg"):
        author.write_file(name, make_content(name))
    is_stored = wait_until(lambda: len(colleague.list_directory()) == 2, 80, 0.5)
    check_condition(is_stored, "london shows both saves within 80 s", list(colleague.list_directory()))
    print(paris.run_command("status").stdout)


run_scenario(run_test)

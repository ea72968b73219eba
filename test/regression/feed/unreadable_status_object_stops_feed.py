#!/usr/bin/python3
"""saves11-2 (B5): without a sequencer, no save appears anywhere while the store refuses the status object of one office.

The gateways have restarted. Every other key is readable. --error answers 500 instead of 403. --control refuses nothing.
"""
import sys

from storage_harness import IS_CONTROL, check_condition, make_content, require_condition, run_scenario, wait_until

FAULT = ("error", 500, "InternalError") if "--error" in sys.argv else ("error", 403, "AccessDenied")


def run_test(cluster):
    cluster.start_store()
    london, paris, rome = (cluster.add_gateway(name, has_proxy=True) for name in ("london", "paris", "rome"))
    rome.connect("ana").write_file("first.dwg", make_content("first"))
    for gateway in london, paris:
        reader = gateway.connect("ben")
        require_condition(wait_until(lambda: "first.dwg" in reader.list_directory(), 60), "the first save appears")
    require_condition(wait_until(lambda: cluster.send_store_request("GET", ".sitefs/sites/rome")[0] == 200, 90), "rome has a status object")
    for gateway in london, paris, rome:
        gateway.stop()
    for gateway in london, paris:
        gateway.proxy.select_fault = lambda request: FAULT if not IS_CONTROL and request.key == "sites/rome" else None
        gateway.start()
    london.connect("ana").write_file("second.dwg", make_content("second"))
    reader = paris.connect("ben")
    has_appeared = wait_until(lambda: "second.dwg" in reader.list_directory(), 60)
    check_condition(has_appeared, "the save appears in paris within 60 s", (london.run_command("status").stdout, london.run_command("drain", "--timeout", "5s").stdout))


run_scenario(run_test)

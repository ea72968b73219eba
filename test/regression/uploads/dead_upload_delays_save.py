#!/usr/bin/python3
"""A proxy accepts an upload whose connection to the store is dead. Without a relay, the save is not stored for over 30 s, although the store answers.

--control resets that connection.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london, has_failed = cluster.add_gateway("london", has_proxy=True), threading.Event()

    def fail_first_upload(request):
        if request.method == "PUT" and len(request.body) > 256 * KIB and not has_failed.is_set():
            has_failed.set()
            log_message(f"failing a put of {len(request.body)} bytes")
            return ("reset",) if IS_CONTROL else ("silence",)

    london.proxy.select_fault = fail_first_upload
    london.connect().write_file("model.rvt", make_content("model", 16 * MIB))
    require_condition(has_failed.wait(30), "the upload starts")
    result = london.run_command("drain", "--timeout", "30s")
    check_condition(result.returncode == 0, "the save is stored within 30 s", result.stdout[-200:])


run_scenario(run_test)

#!/usr/bin/python3
"""K33: a proxy accepts a gateway's first large upload, whose connection to the store is dead. No rate has been measured
yet, so the save is not stored for over 30 s, although the store answers.

--control resets that connection.
"""
import threading

from storage_harness import IS_CONTROL, KIB, MIB, check_condition, make_content, require_condition, run_scenario


def run_test(cluster):
    cluster.start_store()
    london, has_failed = cluster.add_gateway("london", has_proxy=True), threading.Event()

    def fail_first_upload(request):
        if request.method == "PUT" and len(request.body) > 256 * KIB and not has_failed.is_set():
            has_failed.set()
            return ("reset",) if IS_CONTROL else ("silence",)

    london.proxy.select_fault = fail_first_upload
    london.connect().write_file("model.rvt", make_content("model", 4 * MIB))  # One pack, so no other upload gives a rate.
    require_condition(has_failed.wait(30), "the upload starts")
    result = london.run_command("drain", "--timeout", "30s")
    check_condition(result.returncode == 0, "the save is stored within 30 s", result.stdout[-200:])


run_scenario(run_test)

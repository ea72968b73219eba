#!/usr/bin/python3
"""After the store has left five puts of a pack unanswered, the upload resumes about as late as the fault was long (B2, C44).

Each stall doubles the timeout, and nothing ends the last request once the store works again. --control: one put hangs.
"""
import time

from storage_harness import IS_CONTROL, MIB, check_condition, require_condition, run_scenario, wait_until

HANG_COUNT, TIMEOUT = 1 if IS_CONTROL else 5, 15


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, colleague, hung_keys = paris.connect("ana"), london.connect("ben"), []

    def select_fault(request):
        if request.method != "PUT" or len(hung_keys) >= HANG_COUNT:
            return None
        if request.key.startswith("packs"):
            hung_keys.append(request.key)
        return ("silence",)

    paris.drain()
    paris.proxy.select_fault = select_fault
    author.write_file("schedule.csv", b"".join((b"%07d\n" % index) * 4096 for index in range(2 * MIB // 32768)))
    require_condition(wait_until(lambda: len(hung_keys) >= HANG_COUNT, 150), f"paris makes {HANG_COUNT} attempts")
    start_time = time.monotonic()
    is_stored = wait_until(colleague.list_directory, TIMEOUT)
    check_condition(is_stored, f"london shows the save within {TIMEOUT} s of the fault's end", f"{time.monotonic() - start_time:.0f} s")


run_scenario(run_test)

#!/usr/bin/python3
"""A download over one connection that delivers 4 KiB/s is never repeated, although every other connection is fast (C44, B5).

--control: no connection is slow.
"""
import threading
import time

from storage_harness import IS_CONTROL, KIB, MIB, StoreProxyHandler, check_condition, make_content, require_condition, run_scenario, wait_until

TIMEOUT = 70
slow_response_permit = threading.Semaphore(0 if IS_CONTROL else 1)


class SlowResponseHandler(StoreProxyHandler):
    """Sends the first large response at 4 KiB/s."""

    def setup(self):
        super().setup()
        self.wfile.write = self.send_response

    def send_response(self, response):
        if len(response) < 256 * KIB or not slow_response_permit.acquire(blocking=False):
            self.connection.sendall(response)
            return
        for offset in range(0, len(response), KIB):
            self.connection.sendall(response[offset:offset + KIB])
            time.sleep(0.25)


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.configure_node("paris", "gateway", "", True, None)
    paris.proxy.RequestHandlerClass = SlowResponseHandler
    author, reader, expected = london.connect("ana"), paris.start().connect("ben", timeout=TIMEOUT), make_content("plan", 3 * MIB)
    author.write_file("plan.dwg", expected)
    require_condition(wait_until(reader.list_directory), "paris lists the file")
    start_time = time.monotonic()
    try:
        is_read = wait_until(lambda: reader.read_file("plan.dwg") == expected, TIMEOUT)
    except TimeoutError:
        is_read = False
    check_condition(is_read, f"paris reads the file within {TIMEOUT} s", f"{time.monotonic() - start_time:.0f} s")


run_scenario(run_test)

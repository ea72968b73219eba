#!/usr/bin/python3
"""feed2-6: behind a buffering proxy whose connections share a slow link evenly, small saves make the link look fast, so packs are cancelled and sent again.

--control leaves out the small saves.
"""
import select
import threading
import time

from storage_harness import IS_CONTROL, KIB, MIB, StoreProxyHandler, check_condition, make_content, run_scenario

BYTES_PER_SECOND, FILE_BYTES, SAVE_INTERVAL, TIMEOUT = 500_000, 12 * MIB, 3, 90  # The file needs 28 s of the link.


class ConnectionRecordingHandler(StoreProxyHandler):
    def handle(self):
        threading.current_thread().connection = self.connection
        super().handle()


class SharedLink:
    """Delays each request body as if the requests in flight shared BYTES_PER_SECOND. A closed connection ends its transfer."""

    def __init__(self):
        self.transfers, self.cancelled_count = set(), 0

    def carry_request(self, request):
        connection, remaining_bytes, previous_time = threading.current_thread().connection, len(request.body), time.monotonic()
        self.transfers.add(connection)
        try:
            while remaining_bytes > 0:
                if select.select([connection], [], [], 0.02)[0]:
                    self.cancelled_count += len(request.body) >= MIB
                    return ("reset",)
                elapsed = time.monotonic() - previous_time
                remaining_bytes, previous_time = remaining_bytes - elapsed * BYTES_PER_SECOND / len(self.transfers), previous_time + elapsed
        finally:
            self.transfers.discard(connection)
        return None


def run_test(cluster):
    cluster.start_store()
    branch, link = cluster.add_gateway("branch", has_proxy=True), SharedLink()
    branch.proxy.RequestHandlerClass = ConnectionRecordingHandler
    branch.stop()  # Ends the connections of the previous handler class.
    branch.proxy.select_fault = link.carry_request
    branch.start()
    ana, ben, start_time = branch.connect("ana"), branch.connect("ben"), time.monotonic()
    ana.write_file("model.rvt", make_content("model", FILE_BYTES))
    is_stored, index = False, 0
    while not is_stored and time.monotonic() - start_time < TIMEOUT:
        if not IS_CONTROL:
            ben.write_file(f"{index}.dwg", make_content(str(index), 140 * KIB))
        time.sleep(SAVE_INTERVAL)
        is_stored, index = "Stored:       yes" in branch.run_command("status", "model.rvt").stdout, index + 1
    check_condition(is_stored, f"model.rvt is stored within {TIMEOUT} s", f"{time.monotonic() - start_time:.0f} s, cancelled uploads: {link.cancelled_count}")


run_scenario(run_test)

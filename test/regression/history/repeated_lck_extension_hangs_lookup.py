#!/usr/bin/python3
"""clients11-8 (S3): a client opens a name with 40 extensions .lck in .sitefs-versions. The open must be answered within 10 s.

With --control the extensions are .txt.
"""
import threading

from client_harness import IS_CONTROL, check, get_status, run_scenario

PATH, TIMEOUT_SECONDS = ".sitefs-versions/a" + (".txt" if IS_CONTROL else ".lck") * 40, 10


def run_test(server):
    client, statuses = server.connect(0), []
    opener = threading.Thread(target=lambda: statuses.append(get_status(client.open, PATH)), daemon=True)
    opener.start()
    opener.join(TIMEOUT_SECONDS)
    check(statuses == ["STATUS_OBJECT_NAME_NOT_FOUND"], f"the open is answered within {TIMEOUT_SECONDS} s", statuses)
    server.apply_fault("kill", "site01")  # A stop would wait for the request.


run_scenario(run_test, "--sites", "1", "--no-delay")

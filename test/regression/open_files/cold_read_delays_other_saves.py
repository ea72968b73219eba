#!/usr/bin/python3
"""A client flushes an edit of a large uncached file and reads on in it. The store leaves the GET of that pack unanswered.

Its save of another file must be acknowledged while that read waits (C34, C44, S2).
--control closes the edited handle, and waits in the same read through a new one.
"""
import threading
import time

import client_harness
from client_harness import IS_CONTROL, READ_WRITE, get_status
from storage_harness import (
    PASSWORD,
    check_condition,
    get_label,
    make_content,
    require_condition,
    run_scenario,
    wait_until,
)

SIZE = 8 << 20


def run(cluster):
    cluster.start_store()
    other_gateway = cluster.add_gateway("other")
    other_gateway.connect().write_file("model.rvt", make_content("base", SIZE))
    other_gateway.drain()
    gateway = cluster.add_gateway("office", has_proxy=True)
    client = client_harness.Client(gateway.port, "ana", PASSWORD, "files")
    require_condition(wait_until(lambda: client.exists("model.rvt")), "model.rvt reaches the office")
    is_released = threading.Event()

    def hold_pack_reads(request):
        if request.method == "GET" and request.key.startswith("packs/"):
            is_released.wait(60)

    gateway.proxy.select_fault = hold_pack_reads
    handle = client.open("model.rvt", READ_WRITE)
    client.write(handle, b"edit\n")
    client.flush(handle)
    if IS_CONTROL:
        client.close(handle)
        handle = client.open("model.rvt", READ_WRITE)
    reader = threading.Thread(target=get_status, args=(client.read, handle, SIZE - 4096, 4096))
    reader.start()
    time.sleep(0.2)
    start_time = time.monotonic()
    client.write_file("notes.txt", b"notes")
    duration = time.monotonic() - start_time
    reader.join(1)
    check_condition(reader.is_alive(), "the save of notes.txt is acknowledged while the read waits", f"acknowledged after {duration:.1f} s")
    is_released.set()
    reader.join()
    observer = other_gateway.connect()
    require_condition(wait_until(lambda: get_label(observer.read_file("model.rvt", 0, 64)) == "edit", 60), "the edit arrives once the store answers")


run_scenario(run)

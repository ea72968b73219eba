#!/usr/bin/python3
"""full-disk-1: a gateway is killed, and another program takes every free byte of its disk, also those of its reserve. It does not start.

--control leaves the space free.
"""
from storage_harness import *


def fill_disk(disk):
    with open(f"{disk}/filler", "wb", buffering=0) as filler:
        for block_bytes in MIB, 1:
            try:
                while True:
                    filler.write(bytes(block_bytes))
            except OSError:
                pass


def run_test(cluster):
    cluster.start_store()
    disk = cluster.mount_disk("disk", 512)
    london, paris = cluster.add_gateway("london", state_directory=f"{disk}/state"), cluster.add_gateway("paris")
    writer = london.connect()
    writer.write_file("stored.dwg", make_content("stored"))
    london.drain()
    cluster.store.process.send_signal(signal.SIGSTOP)
    writer.write_file("unstored.dwg", make_content("unstored"))
    london.stop(signal.SIGKILL)
    cluster.store.process.send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        os.link(f"{disk}/state/store-reserve", f"{disk}/store-reserve")  # Its release then frees no space.
        fill_disk(disk)
    london.start(timeout=0)
    reader = paris.connect()
    wait_until(lambda: "unstored.dwg" in reader.list_directory() or london.process.poll() is not None, 60 if IS_CONTROL else 15)
    check_condition("unstored.dwg" in reader.list_directory(), "paris gets the unstored save", london.read_log()[-1500:])
    check_condition(wait_until(lambda: is_port_open(london.port), 10) and london.connect().read_file("stored.dwg") == make_content("stored"), "london serves the stored save")


enter_namespace("mount")
run_scenario(run_test)

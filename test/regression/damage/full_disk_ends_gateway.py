#!/usr/bin/python3
"""Another program fills the disk of the state directory. The gateway exits when it next writes its index.

--control leaves the free space.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    disk = cluster.mount_disk("disk", 512)
    london, paris = cluster.add_gateway("london", state_directory=f"{disk}/state"), cluster.add_gateway("paris")
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], stderr=subprocess.DEVNULL)
        require_condition(shutil.disk_usage(disk).free == 0, "the disk is full")
    writer = paris.connect()
    for index in range(500):
        writer.write_file(f"sheet{index}.dwg", make_content(f"sheet{index}"))
    paris.drain()
    check_condition(not wait_until(lambda: not london.is_running(), 15), "the gateway keeps running", london.read_log()[-300:])


enter_namespace("mount")
run_scenario(run_test)

#!/usr/bin/python3
"""Another program keeps the disk of the state directory full. The gateway neither exits nor serves an old version, and resumes with space.

--control leaves the free space.
"""
from storage_harness import *


def fill_disk(path, is_stopped):
    with open(path, "wb", buffering=0) as filler:
        while not IS_CONTROL and not is_stopped.is_set():
            try:
                filler.write(bytes(MIB))
            except OSError:
                time.sleep(0.001)


def try_read_label(gateway):
    try:
        client = gateway.connect()
        return get_label(client.read_file("plan.dwg")) if "plan.dwg" in client.list_directory("") else "missing"
    except Exception:  # The gateway ends the connection at any step.
        return None


def run_test(cluster):
    cluster.start_store()
    disk = cluster.mount_disk("disk", 512)
    london, paris = cluster.add_gateway("london", state_directory=f"{disk}/state"), cluster.add_gateway("paris")
    writer, is_stopped = paris.connect(), threading.Event()
    filler = threading.Thread(target=fill_disk, args=(f"{disk}/filler", is_stopped), daemon=True)
    filler.start()
    require_condition(IS_CONTROL or wait_until(lambda: shutil.disk_usage(disk).free == 0, 60), "the disk is full")
    writer.write_file("plan.dwg", make_content("first"))
    for index in range(500):
        writer.write_file(f"sheet{index}.dwg", make_content(f"sheet{index}"))
    paris.drain()
    wait_until(lambda: IS_CONTROL or try_read_label(london) is None, 15)
    writer.write_file("plan.dwg", make_content("second"))
    paris.drain()
    check_condition(wait_until(lambda: try_read_label(london) in ("second", None), 30), "london serves the new version or gives an error")
    check_condition(london.is_running(), "the gateway keeps running", london.read_log()[-600:])
    is_stopped.set()
    filler.join()
    os.unlink(f"{disk}/filler")
    check_condition(wait_until(lambda: try_read_label(london) == "second", 60), "with space, london serves the new version")
    london.connect().write_file("reply.dwg", make_content("reply"))
    check_condition(wait_until(lambda: get_label(writer.try_read_file("reply.dwg")) == "reply", 60), "london stores a save")


enter_namespace("mount")
run_scenario(run_test)

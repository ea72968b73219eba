#!/usr/bin/python3
"""Another program keeps the disk of the state directory full. A gateway that is then stopped ends with a fatal error of its index.

--control frees the space before the stop.
"""
from storage_harness import *


def fill_disk(disk, is_stopped):
    with open(f"{disk}/filler", "wb", buffering=0) as filler:
        while not is_stopped.is_set():
            try:
                filler.write(bytes(MIB))
            except OSError:
                time.sleep(0.001)
    os.unlink(filler.name)


def run_test(cluster):
    cluster.start_store()
    disk = cluster.mount_disk("disk", 512)
    london, paris = cluster.add_gateway("london", state_directory=f"{disk}/state"), cluster.add_gateway("paris")
    writer, is_stopped, indexes = paris.connect(), threading.Event(), itertools.count()
    os.link(f"{disk}/state/store-reserve", f"{disk}/store-reserve")  # Its release then frees no space.
    filler = threading.Thread(target=fill_disk, args=(disk, is_stopped), daemon=True)
    filler.start()

    def write_until_stalled():
        writer.make_directory(f"sheets {next(indexes)}")
        return "clients are refused until it has space" in london.read_log()

    require_condition(wait_until(write_until_stalled, 200, 0.005), "the index of london waits for space")
    if IS_CONTROL:
        is_stopped.set()
        filler.join()
    london.stop(signal.SIGTERM)
    is_stopped.set()
    filler.join()
    check_condition(london.process.returncode == 0, "the gateway exits with status 0", london.read_log()[-400:])


enter_namespace("mount")
run_scenario(run_test)

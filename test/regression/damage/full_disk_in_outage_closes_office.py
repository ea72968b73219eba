#!/usr/bin/python3
"""Another program keeps the primary's disk full during a store outage. The primary refuses clients and cannot finish a handover (R7, B9, B10).

With --control the store stays reachable. The disk is a tmpfs in a private mount namespace, so the script needs root.
"""
from pairlib import *
from storage_harness import enter_namespace

FILE_COUNT = 400
STANDBY_FREE_BYTES = 200 << 20


def fill_disk(disk, is_stopped):
    """Takes all free space every 5 ms, including the reserves that the gateway releases."""
    with open(f"{disk}/filler", "wb", buffering=0) as filler:
        while not is_stopped.wait(0.005):
            try:
                if free_bytes := shutil.disk_usage(disk).free:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, free_bytes)
            except OSError:
                pass


def run_test(cluster):
    first, second = cluster.add_gateway("london", "a"), cluster.add_gateway("london", "b")
    first.peer, second.peer = second, first
    for member in first, second:
        os.mkdir(member.state_directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", member.state_directory], check=True)
        member.state_directory += "/state"
        member.write_config()
        member.start()
    primary, standby = wait_for_protection(first, second)
    if not IS_CONTROL:
        primary.cut_uplink(), standby.cut_uplink()
        time.sleep(8)
    author, paths = primary.connect("ana"), [f"sheet{index}.dwg" for index in range(FILE_COUNT)]
    for path in paths:  # Unstored files cannot be evicted.
        author.write_file(path, make_content(path))
    disk, is_stopped = os.path.dirname(primary.state_directory), threading.Event()
    for name in os.listdir(primary.state_directory):
        if name == "store-reserve":  # With a second link, its release frees no space, so the result does not depend on a race with fill_disk.
            os.link(f"{primary.state_directory}/{name}", f"{disk}/{name}")
    standby_filler = f"{os.path.dirname(standby.state_directory)}/filler"
    if not IS_CONTROL:  # A standby with little space gets no handover, which could otherwise precede the primary's stall.
        with open(standby_filler, "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(standby.state_directory).free - STANDBY_FREE_BYTES)
    threading.Thread(target=fill_disk, args=(disk, is_stopped), daemon=True).start()
    require(wait_until(lambda: shutil.disk_usage(disk).free == 0), "the disk is full")
    deadline = time.monotonic() + 180
    while time.monotonic() < deadline and primary.is_running() and not standby.is_serving():
        try:
            reader = primary.connect("bob", timeout=3)
            for path in paths:  # Each first read writes a load record.
                reader.read_file(path)
        except Exception as error:
            log("the reader fails:", repr(error))
            if os.path.exists(standby_filler):
                os.remove(standby_filler)
                deadline = time.monotonic() + 30
            time.sleep(1)
    log("the primary runs:", primary.is_running())
    serving = wait_until(standby.is_serving, 20)
    standby.log_command("pair", "status")
    if check(serving, "the standby serves in place of the primary whose disk is full"):
        check(try_read(standby.connect(), paths[0]) == make_content(paths[0]), "it serves the saved files")


enter_namespace("mount")
run_scenario(run_test)

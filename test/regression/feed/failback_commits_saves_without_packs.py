#!/usr/bin/python3
"""rollback-1: the store fails over to an older copy, an office saves while its `bucket` check fails, and the original returns. What `drain` then calls stored must be readable.

The author's gateway is stopped after the drain. --control has an outage instead of the older copy.
"""
from storage_harness import *


def run_test(cluster):
    store, disk, image = cluster.start_store(), f"{cluster.directory}/store", f"{cluster.directory}/image"
    cluster.add_sequencer()
    london = cluster.add_gateway("london")
    ana = london.connect()
    time.sleep(3)
    store.stop(signal.SIGTERM), shutil.copytree(disk, image), store.start()
    ana.write_file("before.dwg", make_content("before"))
    london.drain()
    time.sleep(3)
    store.stop(signal.SIGTERM)
    os.rename(disk, disk + "-original"), os.rename(image, disk)
    time.sleep(4)
    if not IS_CONTROL:
        store.start()
        require_condition(wait_until(lambda: "bucket" in london.get_health()[1], 60), "the bucket check fails")
    time.sleep(5)
    contents = {f"plan{index}.dwg": make_content(f"plan{index}", 1500000) for index in range(6)}
    for path, content in contents.items():
        ana.write_file(path, content)
        time.sleep(2)
    store.stop(signal.SIGTERM)
    shutil.rmtree(disk), os.rename(disk + "-original", disk)
    time.sleep(4)
    store.start()
    london.drain()
    log_message("health", london.get_health(), "journal", london.run_command("status").stdout)
    london.stop(signal.SIGTERM)
    ben = cluster.add_gateway("paris").connect()
    for _ in range(3):
        unreadable = {path: actual[:40] for path, content in contents.items() if (actual := ben.try_read_file(path)) != content}
        log_message("unreadable", unreadable)
        time.sleep(10 if unreadable else 0)
    check_condition(not unreadable, "another office reads every drained save", unreadable)


run_scenario(run_test)

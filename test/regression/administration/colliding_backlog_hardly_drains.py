#!/usr/bin/python3
"""A backlog of AutoCAD-style saves that have all lost a race hardly drains (B2, B3, C44).

--control makes no racing saves.
"""
from storage_harness import *

FILE_COUNT = int(os.environ.get("FILE_COUNT", "400"))


def save_with_backup(client, index):
    client.read_file(f"f{index}.dwg")
    client.write_file(f"{client.user}{index}.tmp", f"{client.user} {index}".encode())
    client.rename(f"f{index}.dwg", f"f{index}.bak")
    client.rename(f"{client.user}{index}.tmp", f"f{index}.dwg")


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london", link_arguments=[]), cluster.add_gateway("paris")
    ana, ben, cara = london.connect("ana"), paris.connect("ben"), london.connect("cara")
    ana.make_directory("other")
    for index in range(FILE_COUNT):
        ana.write_file(f"f{index}.dwg", f"original {index}".encode())
    require_condition(wait_until(lambda: len(ben.list_directory()) > FILE_COUNT), "paris lists every file")
    london.drain()
    cluster.set_partition(london, True)
    for index in range(FILE_COUNT):
        for client in [ana] if IS_CONTROL else [ana, ben]:
            save_with_backup(client, index)
    paris.drain()
    cluster.set_partition(london, False)
    log_message("london is connected again")
    time.sleep(5)
    cara.write_file("other/new.dwg", b"new")
    log_message("a save in another directory is acknowledged")
    check_condition(wait_until(lambda: ben.read_file("other/new.dwg") == b"new", 15), "that save reaches paris within 15 s")
    result = london.run_command("drain", "--timeout", "30s")
    check_condition(result.returncode == 0, "london drains within 30 s", result.stdout[-200:])
    count_copies = lambda: sum("(conflict" in name for name in ben.list_directory())
    check_condition(wait_until(lambda: count_copies() == (0 if IS_CONTROL else FILE_COUNT), 3), "paris lists one conflict copy for each race", count_copies())


run_scenario(run_test)

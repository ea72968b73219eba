#!/usr/bin/python3
"""upkeep-1, suspect-3 (E1): a backup restores whole while two offices save and rename, and gc runs repeatedly with a retention of 1 s.

Each restored file must have a version that was stored between the start of the backup and its first request. --control omits gc.
"""
from cluster import *

FILE_COUNT = 6


def run_test(cluster):
    sites = [cluster.add_site("oslo"), cluster.add_site("lima")]
    is_stopped, saved_numbers = threading.Event(), [0] * len(sites)

    def save_files(site_index, number):
        client = sites[site_index].connect("ana")
        for index in range(FILE_COUNT):
            client.write_file(f"{site_index}.tmp", make_content(str(number), 2 << 20 if index == 0 else 2000))
            client.rename(f"{site_index}.tmp", f"{site_index}-{index}.dwg", replace=True)
        client.socket.close()

    def keep_saving(site_index):
        while not is_stopped.wait(0.5):
            saved_numbers[site_index] += 1
            save_files(site_index, saved_numbers[site_index])

    def collect_garbage():
        time.sleep(3)  # The versions of the instant pass the retention.
        for _ in range(0 if IS_CONTROL else 2):
            require(sites[0].run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force", "--timeout", "90s").returncode == 0, "gc succeeds")

    for site_index, site in enumerate(sites):
        save_files(site_index, 0)
        site.drain_saves()
    writers = [threading.Thread(target=keep_saving, args=(site_index,)) for site_index in range(len(sites))]
    for writer in writers:
        writer.start()
    latest_numbers = []
    on_request = call_once(lambda line: True, lambda: (latest_numbers.extend(saved_numbers), collect_garbage()))
    try:
        result = cluster.back_up_bucket(on_request)
    finally:
        is_stopped.set()
        for writer in writers:
            writer.join()
    require(on_request.was_called, "gc has run during the backup")
    check_equal(result.returncode, 0, "exit status of the backup")
    check_equal(cluster.restore_backup().returncode, 0, "exit status of verify --read-content on the restored backup")
    reader = sites[1].connect("ben")
    for site_index, latest_number in enumerate(latest_numbers):
        for index in range(FILE_COUNT):
            label = get_label(reader.try_read_file(f"{site_index}-{index}.dwg"))
            check(label.isdigit() and int(label) <= latest_number, f"{site_index}-{index}.dwg has a version of the instant", label)


run_scenario(run_test)

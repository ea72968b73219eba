#!/usr/bin/python3
"""manual-3: without a sequencer, at 2 s for each store request, saves that keep no backup take over 30 s to appear.

One client saves one of three small files every 3 s: it writes x.new, deletes x and renames x.new to x.
--control runs with sequencers.
"""
import threading
from testlib import *

SAVE_COUNT, FILE_COUNT, SAVE_INTERVAL, BASE_SIZE = 9, 3, 3, 2000


def get_path(index):
    return f"project/sheet{index % FILE_COUNT}.dwg"


def scenario(cluster):
    writer, observer = cluster.connect("site02", "ana"), cluster.connect("site01")
    writer.make_directory("project")
    for index in range(FILE_COUNT):
        writer.write_file(get_path(index), make_content("original", 1000))
    cluster.wait_for_convergence()
    cluster.apply_fault("slow-store", "store")
    time.sleep(8)
    save_times, delays = {}, {}

    def save_files():
        for index in range(SAVE_COUNT):
            temporary_path = get_path(index) + ".new"
            writer.write_file(temporary_path, make_content(f"save {index}", BASE_SIZE + index))
            writer.delete(get_path(index))
            writer.rename(temporary_path, get_path(index))
            save_times[index] = time.monotonic()
            time.sleep(SAVE_INTERVAL)

    def have_all_saves_appeared():
        sizes = {f"project/{name}": size for name, (size, _) in observer.list_directory("project").items()}
        for index, save_time in list(save_times.items()):
            if sizes.get(get_path(index), 0) >= BASE_SIZE + index:
                delays.setdefault(index, round(time.monotonic() - save_time))
        return len(delays) == SAVE_COUNT

    threading.Thread(target=save_files, daemon=True).start()
    have_appeared = wait_until(have_all_saves_appeared, 220, 0.3)
    require(len(save_times) == SAVE_COUNT, "every save is acknowledged")
    print(f"load average {os.getloadavg()[0]:.0f}")
    check(have_appeared and max(delays.values()) <= 30, "every save appears at site01 within 30 s", list(delays.values()))


run_scenario(scenario, *([] if IS_CONTROL else ["--no-sequencer"]))

#!/usr/bin/python3
"""In an outage, the processor time of a save with a backup grows with its client's unstored changes, if those are of few names.

With --control the saves are spread over 50 files instead of 4.
"""
import itertools, pathlib
from testlib import *

MEASURED_SAVE_COUNT, MAX_COST_RATIO = 40, 5


def find_gateway_process(config_file):
    def is_gateway(process):
        try:
            return config_file.encode() in (process / "cmdline").read_bytes().split(b"\0")
        except OSError:
            return False
    processes = [process for process in pathlib.Path("/proc").glob("[0-9]*") if is_gateway(process)]
    require(len(processes) == 1, f"one process has the argument {config_file}")
    return processes[0]


def read_cpu_seconds(process):
    return sum(map(int, (process / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def scenario(cluster):
    client, paths = cluster.connect("site01", "ana"), [f"plan{index}.dwg" for index in range(50 if IS_CONTROL else 4)]
    for path in paths:
        client.write_file(path, make_content(path))
        client.write_file(f"{path}.bak", make_content(path))
    cluster.drain("site01")
    gateway, save_numbers, costs = find_gateway_process(cluster.sites["site01"]["config_file"]), itertools.count(), []
    cluster.apply_fault("partition", "site01")

    def save_with_backup(count):
        for number in itertools.islice(save_numbers, count):
            path = paths[number % len(paths)]
            client.read_file(path)
            client.write_file(f"{path}.tmp", make_content(str(number)))
            client.delete(f"{path}.bak")
            client.rename(path, f"{path}.bak")
            client.rename(f"{path}.tmp", path)
    for added_count in 10, 300, 410:
        save_with_backup(added_count)
        time.sleep(11)  # The uploader treats a change as late after 10 s.
        cpu_seconds = read_cpu_seconds(gateway)
        save_with_backup(MEASURED_SAVE_COUNT)
        costs.append((read_cpu_seconds(gateway) - cpu_seconds) / MEASURED_SAVE_COUNT)
    check(costs[-1] < MAX_COST_RATIO * costs[0], f"a save after 800 costs under {MAX_COST_RATIO} times as much as one after 10", costs)
    cluster.apply_fault("heal", "site01")
    cluster.drain("site01")


run_scenario(scenario)

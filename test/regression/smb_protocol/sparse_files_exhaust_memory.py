#!/usr/bin/python3
"""A user makes 48 sparse files of 1 TiB, the legal maximum. In another office, 48 clients read 4 bytes of one each.

That gateway must stay under 2 GiB (S26, C41). --control makes the files 1 GiB. Needs 2 GB of disk.
"""
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client_harness import (
    CREATE,
    IS_CONTROL,
    READ_WRITE,
    check,
    require,
    run_scenario,
    wait_until,
)

FILE_COUNT, FILE_SIZE = 48, 1 << (30 if IS_CONTROL else 40)
SET_SPARSE = 0x900C4


def get_peak_mebibytes(server, site_index):
    config_file = server.description["sites"][site_index]["config_file"]
    process_id = int(subprocess.check_output(["pgrep", "-P", str(server.process.pid), "-f", config_file]))
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) >> 10


def run(server):
    author, readers = server.connect(0), [server.connect(1) for _ in range(FILE_COUNT)]
    for index in range(FILE_COUNT):
        handle = author.open(f"disk{index}.img", READ_WRITE, CREATE)
        author.write(handle, b"%04d" % index)
        author.send_control(handle, SET_SPARSE, b"\1")
        author.set_size(handle, FILE_SIZE)
        author.close(handle)
    require(wait_until(lambda: len(readers[0].list_directory()) == FILE_COUNT, 180), "the files reach site02")

    def read_header(index):
        return readers[index].read(readers[index].open(f"disk{index}.img"), 0, 4)

    with ThreadPoolExecutor(FILE_COUNT) as executor:
        headers = list(executor.map(read_header, range(FILE_COUNT)))
    check(headers == [b"%04d" % index for index in range(FILE_COUNT)], "every read is correct")
    peaks = [get_peak_mebibytes(server, index) for index in range(2)]
    check(max(peaks) < 2048, "both gateways stay under 2,048 MiB", peaks)


run_scenario(run, "--sites", "2", "--gateway-config", 'cache.max_size = "512MiB"')

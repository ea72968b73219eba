#!/usr/bin/python3
"""history9-5 (B1, B2): one byte in cache/ is damaged, and every later flush of a file that is still open is acknowledged and then discarded.

The damaged byte belongs to a version that is stored and intact in the bucket. The bytes of the later flushes are intact too.
--control closes and reopens the file before the same damage.
"""
import pathlib
import time

from pairlib import CREATE, IS_CONTROL, READ_WRITE, check, check_equal, drain_gateway, make_content, require, run_scenario, try_read, wait_until

ROW_COUNT = 3


def flip_cached_byte(gateway, pattern):
    for path in pathlib.Path(gateway.state_directory).glob("cache/*"):
        if (offset := path.read_bytes().find(pattern)) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset)
                file.write(bytes([pattern[0] ^ 0xFF]))
            return
    require(False, "a file in cache/ contains the pattern")


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    author, reader, content = london.connect("ana"), paris.connect("bob"), make_content("version 1", 3_000_000)
    handle = author.open("model.db", READ_WRITE, CREATE)
    author.write(handle, content)
    author.flush(handle)
    if IS_CONTROL:
        author.close(handle)
    require(wait_until(lambda: try_read(reader, "model.db") == content), "paris reads version 1")
    drain_gateway(london)
    time.sleep(5)
    if IS_CONTROL:
        handle = author.open("model.db", READ_WRITE)
    flip_cached_byte(london, content[-100_000:-99_900])
    for row_index in range(ROW_COUNT):
        row = b"row %d\n" % row_index
        author.write(handle, row, len(content))
        author.flush(handle)
        content += row
        time.sleep(5)
    author.close(handle)
    check(wait_until(lambda: try_read(reader, "model.db") == content, 35), f"paris reads the {ROW_COUNT} flushed rows")
    check_equal(list(reader.list_directory()), ["model.db"], "the names at paris")
    paris.log_command("conflicts")


run_scenario(run_test)

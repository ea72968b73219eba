#!/usr/bin/python3
"""history9-7 (B9, O34): one byte in cache/ is corrupt. A pin then succeeds, but its file is unreadable in the next outage.

--control reads the file before the pin.
"""
import pathlib
import time

from pairlib import IS_CONTROL, check, drain_gateway, get_label, make_content, require, run_scenario, try_read, wait_until


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    reader, content = london.connect("ana"), make_content("pinned", 300_000)
    paris.connect("bob").write_file("pinned.dwg", content)
    drain_gateway(paris)
    require(wait_until(lambda: try_read(reader, "pinned.dwg") == content), "london reads pinned.dwg")
    pattern = content[150_000:150_100]

    def list_cache_paths():
        return [path for path in pathlib.Path(london.state_directory).glob("cache/*") if pattern in path.read_bytes()]

    require(wait_until(list_cache_paths), "a file in cache/ has the content")
    time.sleep(3)
    london.stop()
    for path in list_cache_paths():
        with open(path, "r+b") as file:
            file.seek(path.read_bytes().find(pattern))
            file.write(bytes([pattern[0] ^ 0xFF]))
    london.start()
    london.wait_for_share()
    reader.reconnect()
    if IS_CONTROL:
        require(reader.read_file("pinned.dwg") == content, "london reads pinned.dwg after the damage")
    require(london.log_command("pin", "pinned.dwg").returncode == 0, "pin succeeds")
    time.sleep(5)
    london.cut_uplink()
    time.sleep(6)
    actual = try_read(reader, "pinned.dwg")
    check(actual == content, "london reads pinned.dwg in the outage", actual if isinstance(actual, str) else get_label(actual))


run_scenario(run_test)

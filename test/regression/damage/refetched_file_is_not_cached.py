#!/usr/bin/python3
"""history9-7 (B9, O34): after the files in cache/ are lost, a file that is read again, or pinned, is still unreadable in the next outage.

--control also removes cache-index/, so that the gateway knows that its cache is empty.
"""
import pathlib
import shutil
import time

from pairlib import IS_CONTROL, check, drain_gateway, get_label, make_content, require, run_scenario, try_read, wait_until


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    author, reader = paris.connect("bob"), london.connect("ana")
    contents = {name: make_content(name, 300_000) for name in ("read.dwg", "pinned.dwg")}
    for name, content in contents.items():
        author.write_file(name, content)
    drain_gateway(paris)
    require(wait_until(lambda: reader.read_tree() == contents), "london reads the files")
    london.stop()
    for path in pathlib.Path(london.state_directory).glob("cache/*"):
        path.unlink()
    if IS_CONTROL:
        shutil.rmtree(f"{london.state_directory}/cache-index")
    london.start()
    london.wait_for_share()
    reader.reconnect()
    require(reader.read_file("read.dwg") == contents["read.dwg"], "london reads all of read.dwg after the damage")
    require(london.log_command("pin", "pinned.dwg").returncode == 0, "pin succeeds")
    time.sleep(5)
    london.cut_uplink()
    time.sleep(6)
    for name, content in contents.items():
        actual = try_read(reader, name)
        check(actual == content, f"london reads {name} in the outage", actual if isinstance(actual, str) else get_label(actual))


run_scenario(run_test)

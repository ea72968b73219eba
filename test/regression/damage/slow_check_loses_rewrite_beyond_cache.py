#!/usr/bin/python3
"""history9-4 (B2, G63): a save that writes every byte of a large file is stored on a corrupt pack if the check takes over 5 s.

The journal's copy is then dropped. The file is larger than the cache, so no gateway has the bytes for the repair.
--close-office: the cache has its default size, and the office is closed after `drain --disconnect` has succeeded.
--control gives the office a fast link, on which the check ends in time.
"""
import re
import shutil
import signal
import sys

from storage_harness import IS_CONTROL, MIB, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

CLOSES_OFFICE = "--close-office" in sys.argv


def corrupt_pack(cluster, pattern):
    """Inverts one bit of the pack that contains pattern."""
    listing = cluster.send_store_request("GET", "", {"list-type": "2", "prefix": ".sitefs/packs/"})[1].decode()
    for key in re.findall(r"<Key>(.*?)</Key>", listing):
        body = bytearray(cluster.send_store_request("GET", key)[1])
        if (offset := body.find(pattern)) >= 0:
            body[offset] ^= 1
            require_condition(cluster.send_store_request("PUT", key, body=bytes(body))[0] == 200, "the store accepts the corrupt pack")
            return
    require_condition(False, "a pack contains the pattern")


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london")
    paris = cluster.add_gateway("paris", "" if CLOSES_OFFICE else 'cache.max_size = "64MiB"', link_arguments=["--mbit", "2000" if IS_CONTROL else "40"])
    content = bytearray(make_content("version 1", 100 * MIB))
    london.connect("ana").write_file("model.rvt", content)
    london.drain()
    london.stop()
    shutil.rmtree(london.state_directory)  # This stands for the eviction of version 1 from london's cache.
    reader, author = london.start().connect("cara"), paris.connect("ben")
    require_condition(wait_until(lambda: author.read_file("model.rvt", 0, 9) == content[:9]), "paris opens version 1")
    corrupt_pack(cluster, content[-MIB:-MIB + 100])
    content[:9] = b"version 2"
    author.write_file("model.tmp", content)
    author.rename("model.tmp", "model.rvt", replace=True)
    require_condition(paris.run_command("drain", "--timeout", "120s", *(["--disconnect"] if CLOSES_OFFICE else [])).returncode == 0, "paris drains")
    if CLOSES_OFFICE:
        paris.stop(signal.SIGTERM)
    wait_until(lambda: reader.read_file("model.rvt") == content, 35 if CLOSES_OFFICE else 120, 3)
    print(london.run_command("conflicts").stdout)
    actual = reader.try_read_file("model.rvt")
    check_condition(actual == content, "london reads the drained save", get_label(actual))


run_scenario(run_test)

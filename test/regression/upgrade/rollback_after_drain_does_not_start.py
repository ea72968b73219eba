#!/usr/bin/python3
"""A drained gateway cannot return to the previous release: it exits with "corrupt record".

A client has a database open, updates 100 pages, flushes, updates one more and flushes. The operator runs
`sitefs drain`, stops the gateway and starts the previous release. Needs SITEFS_FORMAT_5_BIN.
--disconnect: the client also has an unflushed write, and the operator runs `drain --disconnect`.
--closed: the client closes the file just before the drain.
--control: the first update has 10 pages instead of 100.
A drain that exits with an error, so that the gateway does not count as drained, also passes.
"""
import operator_harness
from operator_harness import *

operator_harness.OLD_BIN_DIRECTORY = os.path.abspath(os.environ["SITEFS_FORMAT_5_BIN"])

PAGE_BYTES = 4096


def run_test(cluster):
    cluster.restart_with_release("site01", is_old=False)
    is_disconnect = "--disconnect" in sys.argv
    client, content = cluster.connect(0), bytearray(make_content("database", 2 << 20))
    client.write_file("schedule.mdb", bytes(content))
    cluster.drain(0)
    handle = client.open("schedule.mdb", READ_WRITE, sharing=7 if is_disconnect else 0)
    for page_indexes in (range(0, 40 if IS_CONTROL else 400, 4), [450]):
        for index in page_indexes:
            content[index * PAGE_BYTES:(index + 1) * PAGE_BYTES] = page = os.urandom(PAGE_BYTES)
            client.write(handle, page, index * PAGE_BYTES)
        client.flush(handle)
    if "--closed" in sys.argv:
        client.close(handle)
    elif is_disconnect:
        client.write(handle, os.urandom(PAGE_BYTES), 460 * PAGE_BYTES)
    if cluster.query_json(0, "status")["format_version"] != 5:
        raise RuntimeError("format_version is not 5")
    if cluster.run_command(0, "drain", "--timeout", "60s", *["--disconnect"] * is_disconnect).returncode:
        return
    try:
        cluster.restart_with_release("site01", is_old=True)
    except subprocess.CalledProcessError:
        check(False, "the previous release starts on the drained state directory", open(f"{cluster.directory}/site01/log").readlines()[-1].strip())
        return
    check(cluster.connect(0, "bob").read_file("schedule.mdb") == content, "the previous release serves the flushed content")


run_scenario(run_test, "--sites", "2", "--no-delay", old_nodes=["init", "site01", "site02", "sequencer2"])

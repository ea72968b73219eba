#!/usr/bin/python3
"""Without a sequencer, a copied directory of small files is never stored over a 10 Mbit/s uplink (B2, T1, C44).

A client copies 150 files of 500 KiB, which need 61 s on the link. The link is the kernel's own TCP behind a tc htb class in a
private network namespace, so the script needs root, ip and tc. With --emulated-link it uses `sitefs-testbed link` instead.
With --sequencer-restart the site has a sequencer, which is down for 5 s after the copy.
With --control the same copy runs over the same link with a sequencer that stays up.
"""
from storage_harness import *

FILE_COUNT, FILE_BYTES, UPLINK_MBIT, TIMEOUT = 150, 500 * KIB, 10, 240
RESTARTS_SEQUENCER = "--sequencer-restart" in sys.argv and not IS_CONTROL
IS_EMULATED = "--emulated-link" in sys.argv and not IS_CONTROL
if not IS_EMULATED:
    enter_namespace("net")


def get_sent_mib():
    output = subprocess.run(["tc", "-s", "class", "show", "dev", "lo", "classid", "1:1"], capture_output=True, text=True).stdout
    return "unknown" if IS_EMULATED else int(re.search(r"Sent (\d+)", output)[1]) // MIB


def run(cluster):
    if not IS_EMULATED:
        shape_office_link(UPLINK_MBIT, 100)
    cluster.start_store()
    if IS_CONTROL or RESTARTS_SEQUENCER:
        cluster.add_sequencer()
    london = cluster.add_gateway("london")
    paris = cluster.add_gateway("paris", **({"link_arguments": ["--mbit", str(UPLINK_MBIT), "--round-trip", "40ms"]} if IS_EMULATED else {"host": SHAPED_HOST}))
    writer, reader = paris.connect("ana"), london.connect("ben")
    writer.make_directory("photos")
    paris.drain()
    for index in range(FILE_COUNT):
        writer.write_file(f"photos/{index}.jpg", os.urandom(FILE_BYTES))
    if RESTARTS_SEQUENCER:
        cluster.sequencers[0].stop(signal.SIGTERM)
        time.sleep(5)
        cluster.sequencers[0].start()
    copy_time, stored_count = time.monotonic(), 0
    while stored_count < FILE_COUNT and time.monotonic() - copy_time < TIMEOUT:
        time.sleep(20)
        stored_count = len(reader.list_directory("photos"))
        log_message(f"{stored_count} of {FILE_COUNT} files are at the other site; MiB sent on the uplink: {get_sent_mib()}")
    check_condition(stored_count == FILE_COUNT, f"{FILE_COUNT * FILE_BYTES // MIB} MiB are stored within {TIMEOUT} s, four times what the link needs", f"{stored_count} files")


run_scenario(run, 295)

#!/usr/bin/python3
"""saves11-1 (B1, B3, B13): an intact save disappears if the next save of that file is damaged and another office's save has raced both.

In an outage ana saves twice in Word's style, and bob saves in Paris. One byte of her second save is damaged in the journal.
Her first save is intact, so it must become a conflict copy, as it does after an overwrite.
--control saves by renaming the temporary file over the document, with the same damage.
"""
import pathlib
import time

from pairlib import IS_CONTROL, check, drain_gateway, make_content, read_labels, require, run_scenario, try_read, wait_until

PATH, SIZE = "report.docx", 100_000


def flip_payload_byte(gateway, content):
    """Inverts one byte of the journal's copy of content."""
    for path in pathlib.Path(gateway.state_directory).glob("journal/*.v1"):
        if (offset := path.read_bytes().find(content[1000:1100])) >= 0:
            with open(path, "r+b") as segment:
                segment.seek(offset)
                segment.write(bytes([content[1000] ^ 0xFF]))
            return
    require(False, "a journal segment has the content")


def save_document(client, content, index):
    client.write_file(f"~WRD000{index}.tmp", content)
    if IS_CONTROL:
        client.rename(f"~WRD000{index}.tmp", PATH, replace=True)
        return
    client.rename(PATH, f"~WRL000{index}.tmp")
    client.rename(f"~WRD000{index}.tmp", PATH)
    client.delete(f"~WRL000{index}.tmp")


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")
    base, intact, damaged = (make_content(label, SIZE) for label in ("base", "ana 1", "ana 2"))
    ana.write_file(PATH, base)
    drain_gateway(london)
    require(wait_until(lambda: try_read(bob, PATH) == base), "bob loads the base")
    london.cut_uplink()
    time.sleep(6)
    save_document(ana, intact, 1)
    save_document(ana, damaged, 2)
    bob.write_file(PATH, make_content("bob", SIZE))
    drain_gateway(paris)
    london.stop()
    flip_payload_byte(london, damaged)
    london.restore_uplink()
    london.start()
    london.wait_for_share()
    drain_gateway(london)
    is_kept = wait_until(lambda: intact in bob.read_tree().values(), 15, 1)
    paris.log_command("conflicts")
    paris.log_command("versions", PATH)
    check(is_kept, "the intact save of ana has a name", read_labels(bob))


run_scenario(run_test)

#!/usr/bin/python3
"""The first edit of an imported file, and one that makes a file larger than 1 MiB, crossed the office's link whole.

--control saves each file once before the measured edit.
"""
import json
import urllib.request

from storage_harness import IS_CONTROL, KIB, MIB, check_condition, make_content, require_condition, run_scenario, wait_until

CHANGED_BYTES, OVERHEAD_BYTES = 40 * KIB, 48 * KIB


def get_sent_bytes(gateway):
    with urllib.request.urlopen(f"http://127.0.0.1:{gateway.link_control_port}/counters") as response:
        return json.load(response)["sent_bytes"]


def run_test(cluster):
    cluster.start_store("--latency", "10ms")
    cluster.add_sequencer()
    sizes = {"small.dwg": 600 * KIB, "large.rvt": 12 * MIB, "growing.dwg": MIB - 10 * KIB}
    contents = {name: make_content(name, size) for name, size in sizes.items()}
    for name in "small.dwg", "large.rvt":
        require_condition(cluster.send_store_request("PUT", name, body=contents[name])[0] == 200, "the plain object is stored")
    require_condition(cluster.tools.run_command("import").returncode == 0, "the import succeeds")
    london, paris = cluster.add_gateway("london", link_arguments=["--mbit", "200"]), cluster.add_gateway("paris")
    author, reader = london.connect("ana"), paris.connect("ben")
    author.write_file("growing.dwg", contents["growing.dwg"])
    for name, content in contents.items():
        if IS_CONTROL:
            content += make_content("control", 20 * KIB)
            author.write_file(name, content)
        london.drain()
        require_condition(author.read_file(name) == content, f"london reads {name}")
        edited = content[:len(content) // 3] + make_content("edit " + name, CHANGED_BYTES) + content[len(content) // 3:]
        start_bytes = get_sent_bytes(london)
        author.write_file("0A1B2C3D.tmp", edited)
        author.rename("0A1B2C3D.tmp", name, replace=True)
        london.drain()
        sent_bytes = get_sent_bytes(london) - start_bytes
        max_bytes = 2 * CHANGED_BYTES + OVERHEAD_BYTES + len(content) // 200
        check_condition(sent_bytes <= max_bytes, f"london sends at most {max_bytes // KIB} KiB for {name}", f"{sent_bytes // KIB} KiB")
        check_condition(wait_until(lambda name=name, edited=edited: reader.read_file(name) == edited), f"paris reads the edit of {name}")


run_scenario(run_test)

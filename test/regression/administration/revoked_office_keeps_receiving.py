#!/usr/bin/python3
"""keys-1: a running office loses its bucket credentials and is retired, as after a theft. Its gateway must neither receive nor store new files.

A proxy denies its requests to the store, and it still reaches two sequencers and a relay. --control leaves it in the volume, and expects the files to cross.
"""
from storage_harness import *

REVOCATION_SECONDS = 5


def has_content(client, path, content):
    try:
        return client.read_file(path) == content
    except Exception:
        return False


def check_new_files(london, denver, label):
    ana, ben = london.connect("ana"), denver.connect("ben")
    contents = {path: make_content(label + path) for path in ["tower/plan.dwg", f"other/{label}.dwg"]}
    for path, content in contents.items():
        ana.write_file(path, content)
    outbound_path, outbound_content = f"tower/from-denver-{label}.dwg", make_content(label)
    ben.write_file(outbound_path, outbound_content)
    time.sleep(15)
    for path, content in contents.items():
        check_condition(has_content(ben, path, content) == IS_CONTROL, f"{label}: denver reads {path} only if it is in the volume")
    check_condition(has_content(ana, outbound_path, outbound_content) == IS_CONTROL, f"{label}: london gets denver's save only if that is in the volume")


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer(), cluster.add_sequencer(), cluster.add_relay()
    london, denver = cluster.add_gateway("london"), cluster.add_gateway("denver", has_proxy=True)
    ana, first_content = london.connect("ana"), make_content("first")
    for name in ["tower", "other"]:
        ana.make_directory(name)
    ana.write_file("tower/plan.dwg", first_content)
    require_condition(wait_until(lambda: has_content(denver.connect("ben"), "tower/plan.dwg", first_content)), "denver reads the first version")
    require_condition(wait_until(lambda: all("site=denver" in node.read_log() for node in cluster.sequencers)), "denver uses both sequencers")
    if not IS_CONTROL:
        denver.proxy.select_fault = lambda request: ("error", 403, "InvalidAccessKeyId")
        result = london.run_command("retire", "denver", "--force")
        require_condition(result.returncode == 0, "retire succeeds: " + result.stdout)
        time.sleep(REVOCATION_SECONDS)
    check_new_files(london, denver, "open-sessions")
    for node in cluster.sequencers + cluster.relays:
        node.stop(), node.start()
    check_new_files(london, denver, "restarted-servers")


run_scenario(run_test)

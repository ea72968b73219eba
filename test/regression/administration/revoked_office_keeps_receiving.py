#!/usr/bin/python3
"""keys-1: a running office loses its bucket credentials and is retired, as after a theft. Its gateway must neither receive nor store new files.

One that only loses its credentials must stop too, until it has them again.
A proxy denies its requests to the store, and it still reaches two sequencers and a relay. --control leaves it in the volume, and expects the files to cross.
"""
from storage_harness import *

REVOCATION_SECONDS, DENIAL_SECONDS = 5, 30


def has_content(client, path, content):
    try:
        return client.read_file(path) == content
    except Exception:
        return False


def deny_request(_):
    return "error", 403, "InvalidAccessKeyId"


def count_connections(sequencer):
    return sequencer.read_log().count('"gateway connected" site=denver')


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
    require_condition(wait_until(lambda: all(count_connections(node) for node in cluster.sequencers)), "denver uses both sequencers")
    if not IS_CONTROL:
        denver.proxy.select_fault = deny_request
        time.sleep(DENIAL_SECONDS)
    check_new_files(london, denver, "denied")
    connection_counts = [count_connections(node) for node in cluster.sequencers]
    denver.proxy.select_fault = lambda request: None
    if not IS_CONTROL:
        has_reconnected = wait_until(lambda: all(count_connections(node) > count for node, count in zip(cluster.sequencers, connection_counts)), 60)
        check_condition(has_reconnected, "denver uses the sequencers again once it has credentials")
        check_condition(wait_until(lambda: has_content(ana, "tower/from-denver-denied.dwg", make_content("denied")), 60), "denver then stores its save")
        denver.proxy.select_fault = deny_request
        result = london.run_command("retire", "denver", "--force")
        require_condition(result.returncode == 0, "retire succeeds: " + result.stdout)
        time.sleep(REVOCATION_SECONDS)
        check_condition(all("closed a session" in node.read_log() for node in cluster.sequencers), f"each sequencer has closed the session after {REVOCATION_SECONDS} s")
    check_new_files(london, denver, "open-sessions")
    for node in cluster.sequencers + cluster.relays:
        node.stop(), node.start()
    check_new_files(london, denver, "restarted-servers")


run_scenario(run_test)

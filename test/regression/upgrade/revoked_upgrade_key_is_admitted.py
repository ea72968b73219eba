#!/usr/bin/python3
"""keys-3: a gateway is stolen during the rolling upgrade, and replaced as keys.md says. Its key must not be admitted at format version 6.

Needs SITEFS_FORMAT_5_BIN. --control replaces it after the upgrade.
"""
import storage_harness
from storage_harness import *

PREVIOUS_BIN_DIRECTORY = os.environ["SITEFS_FORMAT_5_BIN"]


def upgrade_node(node):
    node.stop(signal.SIGTERM)
    node.command[0] = f"{BIN_DIRECTORY}/sitefs"
    node.start()


def are_keys_required(cluster):
    return cluster.send_store_request("GET", ".sitefs/keys/trust/upgraded-keys")[0] == 200


def enroll_key(cluster, name, *arguments):
    result = cluster.tools.run_command("enroll", "--output", f"{cluster.directory}/{name}.key", *arguments)
    require_condition(result.returncode == 0, "enroll succeeds: " + result.stdout)


def run_test(cluster):
    storage_harness.BIN_DIRECTORY = PREVIOUS_BIN_DIRECTORY
    cluster.start_store()
    sequencer = cluster.add_sequencer()
    london, oslo, stolen = cluster.add_gateway("london"), cluster.add_gateway("oslo"), cluster.add_gateway("denver", has_proxy=True)
    storage_harness.BIN_DIRECTORY = BIN_DIRECTORY
    time.sleep(3)
    enroll_key(cluster, "sequencer", "--sequencer")
    for node in sequencer, london, stolen:
        upgrade_node(node)
    require_condition(wait_until(lambda: b"denver" in cluster.send_store_request("GET", "", {"list-type": "2", "prefix": ".sitefs/keys/requests/"})[1]), "denver enrolls itself")
    time.sleep(5)

    def finish_upgrade():
        upgrade_node(oslo)
        require_condition(wait_until(lambda: are_keys_required(cluster), 130), "the upgrade ends: " + london.run_command("status").stdout)
        time.sleep(8)

    if IS_CONTROL:
        finish_upgrade()
    stolen.stop()
    for arguments in ("retire", "denver", "--force"), ("reinstate", "denver"):
        result = london.run_command(*arguments)
        require_condition(result.returncode == 0, result.stdout)
    enroll_key(cluster, "replacement", "--site", "denver")
    replacement = cluster.configure_node("replacement", "gateway", "", False, None)
    text = open(replacement.config_path).read().replace('site = "replacement"', 'site = "denver"')
    open(replacement.config_path, "w").write(text)
    replacement.start()
    time.sleep(5)
    if not IS_CONTROL:
        finish_upgrade()
    replacement.stop(signal.SIGTERM)
    time.sleep(2)
    log_offset = len(sequencer.read_log())
    stolen.start()
    time.sleep(15)
    log_message(sequencer.read_log()[log_offset:][-900:], stolen.run_command("status").stdout)
    stolen.proxy.select_fault = lambda request: ("error", 403, "InvalidAccessKeyId")
    time.sleep(5)
    content = make_content("confidential")
    london.connect().write_file("confidential.dwg", content)
    client = stolen.connect()
    check_condition(not wait_until(lambda: client.try_read_file("confidential.dwg") == content, 15), "the replaced gateway reads no new file without bucket credentials")


run_scenario(run_test)

#!/usr/bin/python3
"""operator9-8 (operator7-8, G58): a closed office's gateway starts a few seconds before its network, and acknowledges saves that are never stored.

It was drained with --disconnect, stopped and retired, and the store refuses its credentials. --control has the network up at the start.
"""
import time

from cluster import ACCESS_KEY, IS_CONTROL, check, make_content, require, run_scenario, wait_until

NETWORK_DELAY_SECONDS = 5


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    paris.connect("ben").write_file("plan.dwg", make_content("plan 1"))
    paris.drain_saves("--disconnect")
    paris.stop_gateway()
    require(wait_until(lambda: london.run_command("retire", "paris", is_quiet=True).returncode == 0, 120, 5), "paris is retired")
    with open(paris.config_path) as config:
        text = config.read()
    with open(paris.config_path, "w") as config:  # The store answers InvalidAccessKeyId, as it does for a deleted key.
        config.write(text.replace(f'access_key_id = "{ACCESS_KEY}"', 'access_key_id = "revoked"'))
    paris.proxy.set_online(IS_CONTROL)
    cluster.start_process(paris.get_command("gateway"), paris.log_path)
    time.sleep(NETWORK_DELAY_SECONDS)
    paris.proxy.set_online(True)
    time.sleep(30)
    try:
        paris.connect("ben").write_file("plan.dwg", make_content("plan 2"))
        is_acknowledged = True
    except Exception:
        is_acknowledged = False
    check(not is_acknowledged, "the share is closed after the store has refused the credentials for 30 s")


run_scenario(run_test)

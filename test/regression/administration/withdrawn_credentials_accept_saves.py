#!/usr/bin/python3
"""operator7-8 (G58, O9): an office is retired without `drain --disconnect`, and its credentials are withdrawn. Its gateway starts again, and acknowledges a save that it can never store.

--control keeps the credentials valid.
"""
from cluster import ACCESS_KEY, IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    paris.connect("ben").write_file("plan.dwg", make_content("plan 1"))
    paris.drain_saves()
    paris.stop_gateway()
    require(wait_until(lambda: london.run_command("retire", "paris", "--force").returncode == 0, 120, 2), "paris is retired")
    if not IS_CONTROL:  # The store answers InvalidAccessKeyId, as it does for a deleted key.
        with open(paris.config_path) as config:
            text = config.read()
        with open(paris.config_path, "w") as config:
            config.write(text.replace(f'access_key_id = "{ACCESS_KEY}"', 'access_key_id = "revoked"'))
    process = cluster.start_process(paris.get_command("gateway"), paris.log_path)
    acknowledged_saves = []

    def try_save():
        try:
            paris.connect("ben").write_file("plan.dwg", make_content("plan 2"))
            acknowledged_saves.append("plan 2")
        except Exception:
            pass
        return acknowledged_saves or process.poll() is not None

    wait_until(try_save, 120, 1)
    check(not acknowledged_saves, "the retired office acknowledges no save")


run_scenario(run_test)

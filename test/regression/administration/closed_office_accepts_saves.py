#!/usr/bin/python3
"""operator7-8 (G58, O9): the gateway of an office that was closed as the manual says starts again, and acknowledges saves that are never stored.

It was drained, stopped and retired, and its bucket credentials are refused. --control keeps the credentials valid.
"""
from cluster import ACCESS_KEY, IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    paris.connect("ben").write_file("plan.dwg", make_content("plan 1"))
    paris.drain_saves("--disconnect")
    paris.stop_gateway()
    require(wait_until(lambda: london.run_command("retire", "paris", is_quiet=True).returncode == 0, 120, 5), "paris is retired")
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

    wait_until(try_save, 40, 1)
    print("exit status of the gateway:", process.poll())
    if acknowledged_saves:
        ana = london.connect("ana")
        is_stored = wait_until(lambda: get_label(ana.read_file("plan.dwg")) == "plan 2", 35, 1)
        reports = london.run_command("conflicts").stdout + london.run_command("unstored", "paris").stdout
        check(is_stored or "plan.dwg" in reports, "the acknowledged save is stored, or reported at london")


run_scenario(run_test)

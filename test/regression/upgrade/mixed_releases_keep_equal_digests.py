#!/usr/bin/python3
"""A gateway of release 9e351ba knows no hidden directories' authors, named snapshots or site requests. Its state must still equal the others'.

Needs SITEFS_FORMAT_3_BIN. --control runs the current release at both sites.
"""
from pair_harness import *

OLD_BIN_DIRECTORY = BIN_DIRECTORY if IS_CONTROL else os.environ["SITEFS_FORMAT_3_BIN"]
HIDDEN_DIRECTORY = 0x12


def check_state(gateways, bin_directories):
    """verify compares the last digest that each gateway has published with a replay of the feed."""
    for gateway, bin_directory in zip(gateways, bin_directories, strict=True):
        require(gateway.log_command("drain").returncode == 0, f"{gateway.site} drains")
        gateway.stop(), gateway.start(bin_directory), gateway.wait_for_share()
    time.sleep(3)
    for gateway, bin_directory in zip(gateways, bin_directories, strict=True):
        result = subprocess.run([f"{bin_directory}/sitefs", "--config", gateway.config_path, "verify", "--read-content"], capture_output=True, text=True)
        check(result.returncode == 0, f"verify of {gateway.site}'s release finds nothing", result.stdout + result.stderr)


def run_test(cluster):
    paris = cluster.add_gateway("paris")
    paris.start(OLD_BIN_DIRECTORY), paris.wait_for_share()
    london = cluster.start_single("london")
    ana, bob = london.connect(), paris.connect("bob")
    for client in ana, bob:
        client.make_directory(client.user)
        client.write_file(f"{client.user}/plan.dwg", make_content("original"))
        client.set_attributes(client.user, HIDDEN_DIRECTORY)
    require(london.log_command("drain").returncode == 0, "london drains")
    ana.rename("ana/plan.dwg", "ana/plan.tmp"), ana.rename("ana/plan.tmp", "ana/plan.dwg")
    require(wait_until(lambda: ana.get_metadata("bob").attributes == bob.get_metadata("ana").attributes == HIDDEN_DIRECTORY), "both directories are hidden")
    check((london.log_command("snapshot", "create", "ana", "issued").returncode == 0) == IS_CONTROL, "a named snapshot needs every gateway to be upgraded")
    check("plan.dwg" in london.log_command("audit").stdout, "an audit search answers")
    london.log_command("gc")
    check_state([london, paris], [BIN_DIRECTORY, OLD_BIN_DIRECTORY])

    paris.stop(), paris.start(), paris.wait_for_share()
    check(wait_until(lambda: london.log_command("snapshot", "create", "ana", "upgraded").returncode == 0, 120, 5), "the upgraded volume takes a named snapshot")
    london.connect().write_file("ana/plan.dwg", make_content("edit"))
    london.log_command("gc")
    check_state([london, paris], [BIN_DIRECTORY, BIN_DIRECTORY])
    check_equal(get_label(paris.connect().read_file("ana/.sitefs-snapshots/upgraded/plan.dwg")), "original", "the snapshot has the earlier version")


run_scenario(run_test, os.environ["SITEFS_FORMAT_3_BIN"])

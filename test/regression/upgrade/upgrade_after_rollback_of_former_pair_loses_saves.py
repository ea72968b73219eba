#!/usr/bin/python3
"""An office tries a pair, goes back to one gateway and to the previous release, and later upgrades again.

The saves that are unstored at that second upgrade vanish. Needs SITEFS_FORMAT_5_BIN.
--control: the members never change roles, so the remaining gateway has never been a standby.
An old release that refuses the state directory with exit code 6, or a pair that is refused at the previous format version, also passes.
"""
import re
import operator_harness
from operator_harness import *

operator_harness.OLD_BIN_DIRECTORY = OLD_BIN_DIRECTORY = os.path.abspath(os.environ["SITEFS_FORMAT_5_BIN"])


def get_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class Gateway:
    """One machine of site01. It reaches the store through that site's link."""

    def __init__(self, cluster, name, state_directory):
        self.name, self.smb_port, self.pair_port, self.process = name, get_free_port(), get_free_port(), None
        self.config_file, self.log_file = f"{cluster.root}/{name}.toml", f"{cluster.root}/{name}.log"
        site = cluster.description["sites"][0]
        text = open(site["config_file"]).read().replace(site["smb_address"], f"127.0.0.1:{self.smb_port}").replace(site["admin_address"], f"127.0.0.1:{get_free_port()}")
        self.config_text = re.sub(r"state_directory = .*", f"state_directory = '{state_directory}'", text)

    def start(self, bin_directory, peer=None):
        pair_table = peer and f"\n[pair]\nmember = '{self.name}'\nlisten = '127.0.0.1:{self.pair_port}'\npeer = '127.0.0.1:{peer.pair_port}'\nsecret = '0123456789abcdef0123'\n"
        with open(self.config_file, "w") as config:
            config.write(self.config_text + (pair_table or ""))
        self.binary = f"{bin_directory}/sitefs"
        self.process = subprocess.Popen([self.binary, "gateway", "--config", self.config_file], stderr=open(self.log_file, "a"))

    def stop(self):
        if self.process:
            self.process.terminate()
            self.process.wait(60)

    def run_command(self, *arguments):
        result = subprocess.run([self.binary, "--config", self.config_file, *arguments], capture_output=True, text=True, timeout=120)
        if result.returncode != 4:
            print(f"{self.name}$ sitefs {' '.join(arguments)}\n    {(result.stdout + result.stderr).strip()} (exit code {result.returncode})", flush=True)
        return result.returncode

    def wait_until_protected(self):
        return wait_until(lambda: self.process.poll() is not None or self.run_command("pair", "status", "--wait", "30s") == 0, 40, 0.5) and self.process.poll() is None

    def connect(self):
        """Returns None if the gateway exits first."""
        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", self.smb_port)) == 0
        wait_until(lambda: self.process.poll() is not None or is_listening(), 60)
        return Client(self.smb_port, "alice", PASSWORD, "files") if self.process.poll() is None else None


def run_steps(cluster, first, second):
    print("Upgrade, and add a second member.")
    first.start(BIN_DIRECTORY, second)
    second.start(BIN_DIRECTORY, first)
    if not first.wait_until_protected():
        if first.process.poll() == 2:
            return
        raise RuntimeError("the office is not protected")
    primary, standby = first, second
    if not IS_CONTROL:
        second.run_command("pair", "takeover")
        primary, standby = second, first
        if not (primary.connect() and primary.wait_until_protected()):
            raise RuntimeError("the office is not protected after the takeover")

    print("Return to one gateway, drain, and return to the previous release.")
    standby.stop()
    primary.stop()
    primary.start(BIN_DIRECTORY)
    primary.connect().write_file("plan.dwg", make_content("before the rollback"))
    if primary.run_command("drain", "--disconnect", "--timeout", "60s"):
        raise RuntimeError("drain failed")
    primary.stop()
    primary.start(OLD_BIN_DIRECTORY)
    client = primary.connect()
    if not client:
        check_equal(primary.process.poll(), 6, "exit code of the previous release")
        return
    time.sleep(3)

    print("Save during a short outage, and upgrade again.")
    client.read_file("plan.dwg")
    cluster.apply_fault("partition", "site01")
    time.sleep(8)  # The link would deliver a put that began before the gateway noticed the outage.
    expected = {"plan.dwg": "edit under the previous release", "new.dwg": "new file under the previous release"}
    for path, label in expected.items():
        client.write_file(path, make_content(label))
    primary.stop()
    primary.start(BIN_DIRECTORY)
    cluster.apply_fault("heal", "site01")
    client, observer = primary.connect(), cluster.connect(1, "bob")
    primary.run_command("drain", "--timeout", "60s")
    wait_until(lambda: get_labels(observer.read_tree()) == expected, 35, 1)
    primary.run_command("conflicts")
    primary.run_command("versions", "plan.dwg")
    for name, reader in (("site01", client), ("site02", observer)):
        labels = get_labels(reader.read_tree())
        check(set(expected.values()) <= set(labels.values()), f"{name} has both acknowledged saves", labels)


def run_test(cluster):
    cluster.apply_fault("stop", "site01")
    gateways = Gateway(cluster, "gateway-a", f"{cluster.directory}/site01/data"), Gateway(cluster, "gateway-b", f"{cluster.root}/gateway-b")
    try:
        run_steps(cluster, *gateways)
    finally:
        for gateway in gateways:
            gateway.stop()


run_scenario(run_test, "--sites", "2", "--no-delay", old_nodes=["init", "site01", "site02", "sequencer2"])

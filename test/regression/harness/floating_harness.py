"""A pair with a floating address. Importing this restarts the script in a new network namespace, which needs root.

That namespace has a bridge, the store and the clients. Each member has a namespace of its own on the bridge.
"""
import os, sys

if not os.environ.get("IS_IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})

from pair_harness import *

BRIDGE_ADDRESS, FLOATING_ADDRESS = "192.0.2.1", "192.0.2.10"


def run_ip(arguments, prefix=()):
    subprocess.run([*prefix, "ip", *arguments.split()], check=True)


for ip_arguments in "link set lo up", "link add br0 address 02:00:00:00:00:01 type bridge", f"address add {BRIDGE_ADDRESS}/24 dev br0", "link set br0 up":
    run_ip(ip_arguments)


class FloatingMember(Gateway):
    def __init__(self, cluster, name, address, peer_address):
        self.address, self.peer_address = address, peer_address
        super().__init__(cluster, "london", name, [])
        cluster.gateways.append(self)
        holder = cluster.start_process(["unshare", "--net", "sleep", "300"], os.devnull)
        require(wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")), "the member's namespace exists")
        self.command_prefix = ["nsenter", "--net", "--target", str(holder.pid)]
        run_ip(f"link add port-{name} type veth peer name eth0 netns {holder.pid}")
        run_ip(f"link set port-{name} master br0 up")
        for arguments in "link set lo up", f"address add {address}/24 dev eth0", "link set eth0 up":
            run_ip(arguments, self.command_prefix)

    def write_config(self):
        store_port = Proxy(self.cluster.store_port, BRIDGE_ADDRESS).port
        lines = ["site = 'london'", f"state_directory = '{self.state_directory}'", f"smb.users = [{{name = 'ana', nt_hash = '{compute_nthash(PASSWORD).hex()}'}}]",
                 *(line.replace("127.0.0.1", BRIDGE_ADDRESS) for line in format_store_settings(store_port)),
                 "[pair]", f"member = '{self.name}'", f"peer = '{self.peer_address}:7446'", f"secret = '{SECRET}'", f"floating_address = '{FLOATING_ADDRESS}'"]
        with open(self.config_path, "w") as file:
            file.write("\n".join(lines) + "\n")

    def start(self):
        self.process = self.cluster.start_process([*self.command_prefix, f"{BIN_DIRECTORY}/sitefs", "gateway", "--config", self.config_path], f"{self.directory}/log")

    def is_serving(self):
        return self.get_pair_status().get("is_serving")

    def set_connected(self, is_connected):
        run_ip(f"link set port-{self.name} {'master br0' if is_connected else 'nomaster'}")


def start_floating_pair(cluster):
    first, second = FloatingMember(cluster, "a", "192.0.2.2", "192.0.2.3"), FloatingMember(cluster, "b", "192.0.2.3", "192.0.2.2")
    first.peer, second.peer = second, first
    first.start(), second.start()
    return wait_for_protection(first, second)


def connect_to_office(timeout=5):
    return Client(445, "ana", PASSWORD, "files", timeout, FLOATING_ADDRESS)

"""A private cluster of real processes: one store node, one sequencer, and gateways whose links can be cut.

Each script exits with 0 if the product is correct, 1 if the bug shows and 2 on a harness error.
"""
import json, os, random, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
from impacket.ntlm import compute_nthash
from smb_client import *

PASSWORD, SECRET = "Passw0rd", "0123456789abcdef0123456789"
USERS = ["ana", "bob", "mallory"]
port_reservations = []


def wait_until(predicate, timeout=30, interval=0.1):
    deadline = time.monotonic() + timeout
    while True:
        try:
            if result := predicate():
                return result
        except SMBError:
            pass
        if time.monotonic() > deadline:
            return None
        time.sleep(interval)


def read_labels(client, path=""):
    return {name: get_label(content) for name, content in client.read_tree(path).items()}


def try_read(client, path):
    """Returns the file's content, or the name of the SMB status."""
    try:
        return client.read_file(path)
    except SMBError as error:
        return error.name


def allocate_port():
    """Returns a free port above the ephemeral range. A bound socket that never listens reserves it."""
    while True:
        port, reservation = random.SystemRandom().randrange(61000, 65535), socket.socket()
        try:
            reservation.bind(("127.0.0.1", port))
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
                probe.bind(("127.0.0.1", port))
        except OSError:
            reservation.close()
            continue
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port_reservations.append(reservation)
        return port


class Proxy:
    """Forwards TCP to target_port. While cut it discards data; restore() closes the connections that lost any."""

    def __init__(self, target_port, listen_host="127.0.0.1"):
        self.target_port, self.port, self.is_cut, self.broken, self.bytes_per_second = target_port, allocate_port(), False, set(), None
        self.lock = threading.Lock()
        self.listener = socket.create_server((listen_host, self.port), backlog=512)
        self.udp_sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.udp_sink.bind((listen_host, self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in (client, server), (server, client):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_data, args=(source, destination), daemon=True).start()

    def forward_data(self, source, destination):
        try:
            while data := source.recv(1 << 18):
                with self.lock:
                    if self.is_cut:
                        self.broken.update((source, destination))
                        continue
                destination.sendall(data)
                if self.bytes_per_second:
                    time.sleep(len(data) / self.bytes_per_second)
        except OSError:
            pass
        with self.lock:
            self.broken.update((source, destination))
            if not self.is_cut:
                self.close_broken()

    def close_broken(self):
        while self.broken:
            try:
                self.broken.pop().shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self):
        self.is_cut = True

    def restore(self):
        with self.lock:
            self.close_broken()
            self.is_cut = False


class Gateway:
    command_prefix = ()

    def __init__(self, cluster, site, name, settings):
        self.cluster, self.site, self.name, self.settings, self.process, self.peer = cluster, site, name, settings, None, None
        self.directory = f"{cluster.directory}/{site}-{name}"
        self.state_directory, self.config_path = f"{self.directory}/data", f"{self.directory}/config.toml"
        os.mkdir(self.directory)
        self.smb_port, self.admin_port, self.pair_port = allocate_port(), allocate_port(), allocate_port()
        self.store_proxy, self.sequencer_proxy, self.pair_proxy = Proxy(cluster.store_port), Proxy(cluster.sequencer_port), Proxy(self.pair_port)
        self.write_config()

    def write_config(self):
        lines = [f"site = '{self.site}'", f"state_directory = '{self.state_directory}'", f"admin.listen = '127.0.0.1:{self.admin_port}'",
                 f"smb.listen = '127.0.0.1:{self.smb_port}'", f"feed.secret = '{SECRET}'", f"feed.sequencers = ['127.0.0.1:{self.sequencer_proxy.port}']",
                 "smb.users = [" + ", ".join(f"{{name = '{user}', nt_hash = '{compute_nthash(PASSWORD).hex()}'}}" for user in USERS) + "]",
                 *format_store_settings(self.store_proxy.port), *self.settings]
        if self.peer:
            lines += ["[pair]", f"member = '{self.name}'", f"listen = '127.0.0.1:{self.pair_port}'", f"peer = '127.0.0.1:{self.peer.pair_proxy.port}'", f"secret = '{SECRET}'"]
        with open(self.config_path, "w") as file:
            file.write("\n".join(lines) + "\n")

    def start(self, bin_directory=BIN_DIRECTORY):
        self.process = self.cluster.start_process([f"{bin_directory}/sitefs", "gateway", "--config", self.config_path], f"{self.directory}/log")
        require(wait_until(lambda: is_port_open(self.admin_port), 30), f"{self.site}-{self.name} opens its admin port")

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        return self.process.wait(60)

    def cut_uplink(self):
        self.store_proxy.cut(), self.sequencer_proxy.cut()

    def restore_uplink(self):
        self.store_proxy.restore(), self.sequencer_proxy.restore()

    def cut_peer_link(self):
        self.pair_proxy.cut(), self.peer.pair_proxy.cut()

    def restore_peer_link(self):
        self.pair_proxy.restore(), self.peer.pair_proxy.restore()

    def run_command(self, *arguments, timeout=120):
        command = [*self.command_prefix, f"{BIN_DIRECTORY}/sitefs", "--config", self.config_path, *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, cwd=self.directory)

    def log_command(self, *arguments, timeout=120):
        try:
            result = self.run_command(*arguments, timeout=timeout)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, -1, "", f"no result within {timeout} s")
        log(f"{self.site}-{self.name}$ sitefs {' '.join(arguments)} -> exit {result.returncode}: {(result.stdout + result.stderr).strip()[-1500:]}")
        return result

    def query_json(self, *arguments):
        return [json.loads(line) for line in self.run_command(*arguments, "--json").stdout.splitlines()]

    def get_pair_status(self):
        return (self.query_json("pair", "status") or [{}])[0]

    def is_serving(self):
        return self.is_running() and is_port_open(self.smb_port)

    def wait_for_share(self, timeout=30):
        require(wait_until(self.is_serving, timeout), f"{self.site}-{self.name} serves within {timeout} s")

    def connect(self, user="ana", timeout=30):
        return Client(self.smb_port, user, PASSWORD, "files", timeout)


def format_store_settings(port):
    return ["store.bucket = 'sitefs'", f"store.endpoints = ['http://127.0.0.1:{port}']", "store.path_style = true", "store.allow_http = true",
            "store.region = 'us-east-1'", "store.access_key_id = 'test'", f"store.secret_access_key = '{SECRET}'"]


def wait_for_protection(*members, timeout=60):
    """Returns (primary, standby) once `pair status` says that the office is protected and served."""
    def find_primary():
        for member in members:
            status = member.get_pair_status()
            if status.get("role") == "primary" and status["is_protected"] and status["is_serving"]:
                return member
    primary = wait_until(find_primary, timeout)
    require(primary, f"the office is protected within {timeout} s")
    return primary, primary.peer


class Cluster:
    def __init__(self):
        self.directory, self.processes, self.gateways = tempfile.mkdtemp(prefix="sitefs-pairs-"), [], []
        self.store_port, self.sequencer_port = allocate_port(), allocate_port()

    def start_process(self, command, log_path):
        with open(log_path, "a") as output:
            self.processes.append(subprocess.Popen(command, stdout=output, stderr=output, stdin=subprocess.DEVNULL))
        return self.processes[-1]

    def start(self, init_bin_directory):
        self.start_process([f"{BIN_DIRECTORY}/sitefs-testbed", "store", "--dir", f"{self.directory}/store", "--listen", f"127.0.0.1:{self.store_port}",
                            "--peers", f"127.0.0.1:{allocate_port()}", "--access-key", "test", "--secret-key", SECRET, "--latency", "10ms"], f"{self.directory}/store.log")
        require(wait_until(lambda: is_port_open(self.store_port)), "the store opens its port")
        setup = Gateway(self, "setup", "init", [])
        init_command = [f"{init_bin_directory}/sitefs", "--config", setup.config_path, "init"]
        require(wait_until(lambda: subprocess.run(init_command, capture_output=True).returncode == 0, 30, 0.5), "sitefs init succeeds")
        with open(f"{self.directory}/sequencer.toml", "w") as file:
            file.write("\n".join([f"sequencer.listen = '127.0.0.1:{self.sequencer_port}'", f"sequencer.secret = '{SECRET}'", *format_store_settings(self.store_port)]))
        self.start_process([f"{BIN_DIRECTORY}/sitefs", "sequencer", "--config", file.name], f"{self.directory}/sequencer.log")

    def add_gateway(self, site, name="a", settings=()):
        self.gateways.append(Gateway(self, site, name, list(settings)))
        return self.gateways[-1]

    def start_single(self, site, settings=()):
        gateway = self.add_gateway(site, "a", settings)
        gateway.start()
        gateway.wait_for_share()
        return gateway

    def start_pair(self, site, settings=()):
        """Returns (primary, standby) of a protected office."""
        first, second = self.add_gateway(site, "a", settings), self.add_gateway(site, "b", settings)
        first.peer, second.peer = second, first
        for member in first, second:
            member.write_config()
            member.start()
        return wait_for_protection(first, second)

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for gateway in self.gateways:
                if os.path.exists(f"{gateway.directory}/log"):
                    shutil.copy(f"{gateway.directory}/log", f"{log_directory}/{gateway.site}-{gateway.name}.log")
        shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario, init_bin_directory=BIN_DIRECTORY):
    def start_and_run(cluster):
        cluster.start(init_bin_directory)
        scenario(cluster)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os._exit(compute_exit_status(start_and_run, Cluster))


def isolate_primary(primary):
    """Cuts primary from its peer and the store, but not from its clients, and returns once the peer serves."""
    primary.cut_uplink(), primary.cut_peer_link()
    primary.peer.wait_for_share()
    time.sleep(4)  # The primary goes on alone after 1.5 s without its peer and 2 s without the store.


def rejoin_member(member):
    """Ends isolate_primary, and returns the member that serves once the office is protected."""
    member.restore_peer_link()
    time.sleep(2)  # Connections on the LAN return before those to the store.
    member.restore_uplink()
    return wait_for_protection(member, member.peer)[0]


def hand_over(primary):
    require(primary.peer.run_command("pair", "takeover").returncode == 0, "pair takeover succeeds")
    return wait_for_protection(primary, primary.peer)[0]


def drain_gateway(gateway):
    require(gateway.run_command("drain", "--timeout", "100s").returncode == 0, f"drain at {gateway.site} succeeds")

"""Adds a Samba server as the source of `sitefs migrate` to client_harness."""
import contextlib
from client_harness import *

# The NT hash of READER_PASSWORD.
READER_PASSWORD, READER_HASH = "password", "8846f7eaee8fb117ad06bdd830b7586c"
GATEWAY_CONFIG = f'smb.administrators = ["tester"]\n[[smb.users]]\nname = "reader"\nnt_hash = "{READER_HASH}"'
Result = collections.namedtuple("Result", "exit_status findings counts errors")


class Source:
    """An smbd that serves the directory `root`. Its account has the rights of the Unix user `account`."""

    def __init__(self, cluster, account="root", global_options="", share_options=""):
        self.cluster, self.account, self.password = cluster, account, os.urandom(8).hex()
        self.directory = tempfile.mkdtemp(prefix="migration-")
        os.chmod(self.directory, 0o755)
        self.root, self.work_directory, config = f"{self.directory}/files", f"{self.directory}/work", f"{self.directory}/smb.conf"
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        keys = ["private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"]
        for name in ["files", *keys]:
            os.mkdir(f"{self.directory}/{name.split()[0]}", 0o755)
        with open(config, "w") as file:
            file.write(f"[global]\nsmb ports = {self.port}\ninterfaces = 127.0.0.1\nbind interfaces only = yes\nload printers = no\ndisable netbios = yes\n"
                       f"log file = {self.directory}/log\n{global_options}\n" + "".join(f"{key} = {self.directory}/{key.split()[0]}\n" for key in keys) +
                       f"[old]\npath = {self.root}\nread only = no\nvfs objects = acl_xattr streams_xattr\n{share_options}\n")
        subprocess.run(["net", "-s", config, "setlocalsid", "S-1-5-21-1-2-3"], check=True)
        subprocess.run(["pdbedit", "-s", config, "-a", "-t", "-u", account], input=f"{self.password}\n" * 2, text=True, check=True, stdout=subprocess.DEVNULL)
        self.process = subprocess.Popen(["smbd", "-F", "--no-process-group", "-s", config], stdin=subprocess.DEVNULL, start_new_session=True)
        require(wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", self.port)) == 0), "smbd listens")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_server()
        shutil.rmtree(self.directory, ignore_errors=True)

    def list_rpc_daemons(self):
        """Returns the process IDs of the daemons that this smbd has started. They leave its session, but keep its configuration file."""
        process_ids = []
        for name in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError), open(f"/proc/{name}/cmdline", "rb") as file:
                if f"--configfile={self.directory}/smb.conf".encode() in file.read().split(b"\0"):
                    process_ids.append(int(name))
        return process_ids

    def stop_server(self):
        self.process.terminate()
        self.process.wait(60)

        def kill_rpc_daemons():
            process_ids = self.list_rpc_daemons()
            for process_id in process_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGKILL)
            return not process_ids

        require(wait_until(kill_rpc_daemons), "Samba's RPC daemons end")

    def connect(self):
        return Client(self.port, self.account, self.password, "old")

    def write_files(self, files, write_time=1_600_000_000):
        for path, content in files.items():
            os.makedirs(os.path.dirname(f"{self.root}/{path}"), exist_ok=True)
            with open(f"{self.root}/{path}", "wb") as file:
                file.write(content)
            os.utime(file.name, (write_time, write_time))

    def start_migration(self, *arguments, source="", destination="", is_remote=False):
        """is_remote hides the server's disk from the command, as on another host."""
        command = [f"{BIN_DIRECTORY}/sitefs", "migrate", f"//127.0.0.1:{self.port}/old/{source}", f"//127.0.0.1:{self.cluster.ports[0]}/files/{destination}", "--json",
                   "--source-user", self.account, "--destination-user", self.cluster.user, "--work-directory", self.work_directory, "--connections", "4", *arguments]
        if is_remote:
            command = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs "$0" && exec "$@"', self.root, *command]
        password = READER_PASSWORD if "reader" in arguments else self.cluster.password
        environment = {**os.environ, "SITEFS_SOURCE_PASSWORD": self.password, "SITEFS_DESTINATION_PASSWORD": password}
        return subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def migrate(self, *arguments, **keywords):
        return wait_for_migration(self.start_migration(*arguments, **keywords))


def wait_for_migration(process):
    """Returns a Result whose findings map each kind to its sorted subjects."""
    output, errors = process.communicate(timeout=400)
    print(f"migrate: exit status {process.returncode}\n{output[-4000:]}{errors}", flush=True)
    findings, counts = {}, {}
    for message in map(json.loads, output.splitlines()):
        if message["message_type"] == "finding":
            findings[message["kind"]] = sorted({*findings.get(message["kind"], []), message["subject"]})
        elif message["message_type"] == "summary":
            counts = message["counts"]
    return Result(process.returncode, findings, counts, errors)


def read_files(client, path=""):
    return {name: content for name, content in client.read_tree(path).items() if content is not None}


def connect_reader(cluster, site_index=0):
    """Connects as a user whom no ACL of the source names."""
    return Client(cluster.ports[site_index], "reader", READER_PASSWORD, "files")


@contextlib.contextmanager
def repeat_in_background(function):
    is_stopped = threading.Event()

    def repeat():
        while not is_stopped.is_set():
            function()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def run_migration_scenario(scenario, config=""):
    run_scenario(scenario, "--sites", "2", "--no-delay", "--gateway-config", f"{config}\n{GATEWAY_CONFIG}")

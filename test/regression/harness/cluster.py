"""Gateways over a private MinIO on loopback. Requires minio and rclone in PATH, and SITEFS_BIN.

The backup commands are read from the first sh block of SITEFS_BACKUP_PAGE, or of docs/backup.md beside
SITEFS_BIN. If neither exists, programs with `begin-backup` get this repository's page, and earlier ones
DEFAULT_BACKUP_SCRIPT, which is that block at commit 3c69b17.
"""
import types, datetime, hashlib, hmac, http.client, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback, urllib.parse
from xml.etree import ElementTree
from free_port import get_free_port
from impacket import ntlm
from smbtest import *

EMPTY_MAPPING = types.MappingProxyType({})
BIN_DIRECTORY = os.path.abspath(os.environ.get("SITEFS_BIN", "bin"))
IS_CONTROL = "--control" in sys.argv
ACCESS_KEY, SECRET_KEY, PASSWORD = "testadmin", "testadmin-secret", "Test-password-1"
DEFAULT_BACKUP_SCRIPT = """
for part in snapshots feed entries; do
  rclone sync --checksum s3:firm-files/.sitefs/$part s3:firm-backup/.sitefs/$part
done
rclone copy --ignore-existing s3:firm-files/.sitefs/entries s3:firm-backup/.sitefs/entries   # files that were renamed meanwhile
rclone sync --checksum --exclude '/.sitefs/{snapshots,feed,entries,feed-segments,inbox,sites,gateways,pairs}/**' s3:firm-files s3:firm-backup
sitefs verify --for-copy     # if other tools write or delete plain keys
"""
for variable in [name for name in os.environ if name.lower().endswith("_proxy") or name.startswith("AWS_")]:
    del os.environ[variable]
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID=ACCESS_KEY, AWS_SECRET_ACCESS_KEY=SECRET_KEY)


def load_backup_script():
    page_path = os.environ.get("SITEFS_BACKUP_PAGE", f"{BIN_DIRECTORY}/../docs/backup.md")
    if not os.path.exists(page_path) and b"begin-backup" in subprocess.check_output([f"{BIN_DIRECTORY}/sitefs", "--help"]):
        page_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../docs/backup.md")
    return re.search(r"```sh\n(.*?)```", open(page_path).read(), re.DOTALL)[1] if os.path.exists(page_path) else DEFAULT_BACKUP_SCRIPT


def hash_name(name):
    """Returns the last component of the entry key of an ASCII file name."""
    return hashlib.sha256(name.lower().encode()).hexdigest()[:32]


class Proxy:
    """A TCP proxy. on_request gets each HTTP request line before it is forwarded, and may block."""

    def __init__(self, target_port, on_request=None):
        self.listener, self.target_port, self.on_request = socket.create_server(("127.0.0.1", 0), backlog=1024), target_port, on_request
        self.port, self.is_online, self.sockets = self.listener.getsockname()[1], True, set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if not self.is_online:
                    raise OSError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in (client, server), (server, client):
                self.sockets.add(source)
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, destination, source is client), daemon=True).start()

    def forward_bytes(self, source, destination, is_request):
        try:
            while data := source.recv(1 << 18):
                if is_request and self.on_request and (match := re.match(rb"([A-Z]+ /\S*) HTTP/1.1\r\n", data)):
                    self.on_request(urllib.parse.unquote(match[1].decode()))
                destination.sendall(data)
        except OSError:
            pass
        self.close_sockets([source, destination])

    def close_sockets(self, connections):
        for connection in connections:
            self.sockets.discard(connection)
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def set_online(self, is_online):
        self.is_online = is_online
        if not is_online:
            self.close_sockets(list(self.sockets))


class Site:
    def __init__(self, cluster, name, bucket, bin_directory, extra_config, administrators=()):
        self.administrators = list(administrators)
        self.cluster, self.name, self.bin_directory, self.extra_config = cluster, name, bin_directory, extra_config
        self.port, self.admin_port, self.proxy, self.process = get_free_port(), get_free_port(), Proxy(cluster.port), None
        self.config_path, self.log_path = f"{cluster.directory}/{name}.toml", f"{cluster.directory}/{name}.log"
        self.write_config(bucket, has_empty_state=True)

    def write_config(self, bucket, has_empty_state):
        if has_empty_state:
            self.state_directory = tempfile.mkdtemp(prefix=self.name, dir=self.cluster.directory)
        users = "".join(f'[[smb.users]]\nname = "{user}"\nnt_hash = "{ntlm.compute_nthash(PASSWORD).hex()}"\n' for user in ("ana", "ben", "eve"))
        with open(os.open(self.config_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as config:
            config.write(f'site = "{self.name}"\nstate_directory = "{self.state_directory}"\n'
                         f'[store]\nbucket = "{bucket}"\nregion = "us-east-1"\nendpoints = ["http://127.0.0.1:{self.proxy.port}"]\npath_style = true\nallow_http = true\n'
                         f'access_key_id = "{ACCESS_KEY}"\nsecret_access_key = "{SECRET_KEY}"\n{self.extra_config}\n'
                         f'[admin]\nlisten = "127.0.0.1:{self.admin_port}"\n[smb]\nlisten = "127.0.0.1:{self.port}"\nadministrators = {self.administrators}\n{users}')

    def get_command(self, *arguments):
        return [f"{self.bin_directory}/sitefs", "--config", self.config_path, *arguments]

    def run_command(self, *arguments, is_quiet=False, timeout=150):
        result = subprocess.run(self.get_command(*arguments), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
        if not is_quiet:
            lines = [line for line in result.stdout.replace(self.cluster.directory, ".").splitlines() if "level=INFO" not in line]
            print(f"$ sitefs {' '.join(arguments).replace(self.cluster.directory, '.')}  # at {self.name}, exit {result.returncode}")
            print("".join(f"    {line[:260]}\n" for line in (lines if len(lines) < 16 else lines[:8] + ["..."] + lines[-5:])), end="", flush=True)
        return result

    def start_gateway(self):
        self.process = self.cluster.start_process(self.get_command("gateway"), self.log_path)

        def is_serving():
            try:
                self.connect("ana").socket.close()
                return True
            except Exception:
                return self.process.poll() is not None

        require(wait_until(is_serving, 60) and self.process.poll() is None, f"gateway {self.name} serves: {open(self.log_path).read()[-800:]}")

    def stop_gateway(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait(60)

    def connect(self, user):
        return Client(self.port, user, PASSWORD, "files")

    def drain_saves(self, *arguments):
        result = self.run_command("drain", "--timeout", "60s", *arguments, is_quiet=True)
        require(result.returncode == 0, f"drain at {self.name}: {result.stdout}")


class Cluster:
    def __init__(self):
        self.directory, self.port, self.processes, self.sites = tempfile.mkdtemp(prefix="sitefs-bucket-"), get_free_port(), [], []

    def start_store(self, **environment):
        environment.update(MINIO_ROOT_USER=ACCESS_KEY, MINIO_ROOT_PASSWORD=SECRET_KEY, MINIO_BROWSER="off", MINIO_UPDATE="off", HOME=self.directory, GOMAXPROCS="4")
        self.start_process(["minio", "server", f"{self.directory}/minio", "--address", f"127.0.0.1:{self.port}"], f"{self.directory}/minio.log", environment)

        def is_ready():
            try:
                return self.send_request("GET", "/")[0] == 200
            except OSError:
                return False

        require(wait_until(is_ready, 60), "MinIO starts within 60 s")
        self.make_bucket("firm-files")
        self.make_bucket("firm-backup")

    def start_process(self, command, log_path, environment=EMPTY_MAPPING):
        self.processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=open(log_path, "a"), stderr=subprocess.STDOUT, env={**os.environ, **environment}))
        return self.processes[-1]

    def stop_processes(self):
        for process in reversed(self.processes):
            process.kill()
            process.wait()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def add_site(self, name, bin_directory=BIN_DIRECTORY, bucket="firm-files", extra_config="", administrators=()):
        site = Site(self, name, bucket, bin_directory, extra_config, administrators)
        if not self.sites:
            result = site.run_command("init", is_quiet=True)
            require(result.returncode == 0, f"init: {result.stdout}")
        self.sites.append(site)
        site.start_gateway()
        return site

    def send_request(self, method, path, query=EMPTY_MAPPING, body=b"", headers=EMPTY_MAPPING):
        """Sends an S3 request with a SigV4 signature. Returns the status, the headers and the body."""
        timestamp, path = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ"), urllib.parse.quote(path)
        query_text = "&".join(f"{key}={urllib.parse.quote(value, safe='')}" for key, value in sorted(query.items()))
        headers = dict(sorted({"host": f"127.0.0.1:{self.port}", "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": timestamp, **headers}.items()))
        canonical = "\n".join([method, path, query_text, *(f"{key}:{value}" for key, value in headers.items()), "", ";".join(headers), headers["x-amz-content-sha256"]])
        scope, key = f"{timestamp[:8]}/us-east-1/s3/aws4_request", f"AWS4{SECRET_KEY}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            key = hmac.digest(key, part.encode(), "sha256")
        authorization = f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        connection.request(method, f"{path}?{query_text}" if query else path, body, {**headers, "Authorization": authorization})
        response = connection.getresponse()
        result = response.status, response.headers, response.read()
        connection.close()
        return result

    def make_bucket(self, bucket):
        require(wait_until(lambda: self.send_request("PUT", f"/{bucket}")[0] == 200), f"create bucket {bucket}")
        body = b'<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>Enabled</Status></VersioningConfiguration>'
        require(self.send_request("PUT", f"/{bucket}", {"versioning": ""}, body)[0] == 200, f"enable versioning of {bucket}")

    def put_object(self, key, body, bucket="firm-files", headers=EMPTY_MAPPING):
        status, headers, response = self.send_request("PUT", f"/{bucket}/{key}", body=body, headers=headers)
        require(status == 200, f"put {key}: {response}")
        return headers["x-amz-version-id"]

    def delete_version(self, key, version_id, bucket="firm-files"):
        require(self.send_request("DELETE", f"/{bucket}/{key}", {"versionId": version_id} if version_id else {})[0] == 204, f"delete {key}")

    def list_versions(self, prefix, bucket="firm-files"):
        """Returns (key, version ID, is delete marker) for each version under prefix."""
        versions, query = [], {"versions": "", "prefix": prefix}
        while True:
            root = ElementTree.fromstring(re.sub(rb' xmlns="[^"]*"', b"", self.send_request("GET", f"/{bucket}", query)[2]))
            versions += [(node.findtext("Key"), node.findtext("VersionId"), node.tag == "DeleteMarker") for node in root if node.tag in ("Version", "DeleteMarker")]
            if root.findtext("IsTruncated") != "true":
                return versions
            query.update({"key-marker": root.findtext("NextKeyMarker"), "version-id-marker": root.findtext("NextVersionIdMarker")})

    def list_entry_versions(self, name, bucket="firm-files"):
        return [version for version in self.list_versions(".sitefs/entries/", bucket) if version[0].endswith(hash_name(name))]

    def run_shell(self, script, on_request=None):
        """Runs script with the rclone remote s3: and the first site's sitefs. on_request sees rclone's requests."""
        port = Proxy(self.port, on_request).port if on_request else self.port
        with open(f"{self.directory}/rclone.conf", "w") as config:
            config.write(f"[s3]\ntype = s3\nprovider = Minio\nendpoint = http://127.0.0.1:{port}\naccess_key_id = {ACCESS_KEY}\nsecret_access_key = {SECRET_KEY}\n")
        prelude = (f'sitefs() {{ "{BIN_DIRECTORY}/sitefs" --config "{self.sites[0].config_path}" "$@"; local status=$?; echo "sitefs $1: exit $status"; return $status; }}\n'
                   'rclone() { command rclone "$@"; local status=$?; echo "rclone $1: exit $status" >&2; return $status; }\n')
        result = subprocess.run(["bash", "-c", prelude + script], env={**os.environ, "RCLONE_CONFIG": config.name, "HOME": self.directory}, cwd=self.directory,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=240)
        print("$ " + "; ".join(line[:200] for line in result.stdout.splitlines()[-14:] if "level=INFO" not in line), flush=True)
        return result

    def back_up_bucket(self, on_request=None):
        return self.run_shell(load_backup_script(), on_request)

    def restore_backup(self, settle_seconds=3):
        """Follows "Restore a backup" in docs/backup.md, and returns the result of step 4's verify."""
        for site in self.sites:
            site.stop_gateway()
            site.write_config("firm-backup", has_empty_state=True)
        self.sites[0].start_gateway()
        self.sites[0].run_command("verify", "--repair")
        time.sleep(settle_seconds)
        result = self.sites[0].run_command("verify", "--read-content")
        for site in self.sites[1:]:
            site.start_gateway()
        return result


def run_scenario(scenario, **store_environment):
    """Exits with 0 if every check passed, 1 if one failed, and 2 after an error of the script."""
    cluster = Cluster()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        cluster.start_store(**store_environment)
        scenario(cluster)
        exit_status = 1 if failures else 0
    except Exception:
        traceback.print_exc()
        exit_status = 2
    finally:
        cluster.stop_processes()
    print(["RESULT: pass", "RESULT: FAIL", "RESULT: script error"][exit_status])
    sys.exit(exit_status)


def call_once(is_trigger, action):
    """Returns an on_request function that runs action before the first request for which is_trigger is true."""
    lock = threading.Lock()

    def on_request(request_line):
        if is_trigger(request_line):
            with lock:
                if not on_request.was_called:
                    action()
                    on_request.was_called = True

    on_request.was_called = False
    return on_request

"""A cluster that `sitefs-testbed up` runs."""
import json, os, shutil, signal, subprocess, tempfile
from checks import wait_until

BIN_DIRECTORY = os.path.abspath(os.environ.get("SITEFS_BIN", "bin"))


class Testbed:
    def __init__(self, *arguments, directory=None):
        self.directory = directory or tempfile.mkdtemp(prefix="sitefs-")
        description_path = f"{self.directory}/cluster.json"
        self.process = subprocess.Popen([f"{BIN_DIRECTORY}/sitefs-testbed", "up", "--dir", self.directory, "--store-nodes", "1", *arguments], stdout=subprocess.DEVNULL)
        if not wait_until(lambda: os.path.exists(description_path) or self.process.poll() is not None, 90) or self.process.poll() is not None:
            self.stop()
            raise RuntimeError("cluster.json was not written within 90 s")
        self.description = json.load(open(description_path))
        self.ports = [int(site["smb_address"].split(":")[1]) for site in self.description["sites"]]

    def apply_fault(self, action, *nodes):
        for node in nodes:
            subprocess.run([f"{BIN_DIRECTORY}/sitefs-testbed", "fault", "--dir", self.directory, action, node], check=True, stdout=subprocess.DEVNULL, timeout=120)

    def stop(self, keeps_directory=False):
        self.process.send_signal(signal.SIGTERM)
        self.process.wait(60)
        if not keeps_directory and not os.environ.get("KEEP_CLUSTER"):
            shutil.rmtree(self.directory, ignore_errors=True)

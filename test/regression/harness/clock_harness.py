"""The cluster of pairlib, with gateways whose clocks are wrong."""
import process_clock
from pairlib import *


def start_with_clock_offset(cluster, site, offset_seconds):
    gateway = cluster.add_gateway(site)
    command = [sys.executable, process_clock.__file__, str(offset_seconds), f"{BIN_DIRECTORY}/sitefs", "gateway", "--config", gateway.config_path]
    gateway.process = cluster.start_process(command, f"{gateway.directory}/log")
    gateway.wait_for_share(60)
    return gateway


def wait_for_size(client, path, size):
    """Waits for a version without reading it."""
    require(wait_until(lambda: client.get_metadata(path).size == size, 60), f"{path} has {size} bytes within 60 s")

"""Ports for the servers that a script starts."""
import random
import socket

assigned_ports = set()


def get_free_port():
    """Returns a port below the ephemeral range that is free for TCP and UDP."""
    while True:
        port = random.SystemRandom().randrange(20000, 32000)
        try:
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(socket.AF_INET, kind) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        if port not in assigned_ports:
            assigned_ports.add(port)
            return port

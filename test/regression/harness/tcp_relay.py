"""Connects the socket on standard input to a local port, and forwards a FIN as a FIN and a reset as a reset.

Usage: tcp_relay.py PORT THROTTLE_PATH. Requests move at BYTES_PER_SECOND while THROTTLE_PATH exists.
"""
import os, socket, struct, sys, threading, time

BYTES_PER_SECOND = 1 << 20


def forward_bytes(source, destination, throttle_path=None):
    try:
        while data := source.recv(1 << 16):
            destination.sendall(data)
            if throttle_path and os.path.exists(throttle_path):
                time.sleep(len(data) / BYTES_PER_SECOND)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        for connection in source, destination:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        os._exit(1)


def relay_connection(port, throttle_path):
    client, server = socket.socket(fileno=0), socket.socket()
    if server.connect_ex(("127.0.0.1", int(port))) != 0:
        return
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    replies = threading.Thread(target=forward_bytes, args=(server, client))
    replies.start()
    forward_bytes(client, server, throttle_path)
    replies.join()


if __name__ == "__main__":
    relay_connection(*sys.argv[1:])

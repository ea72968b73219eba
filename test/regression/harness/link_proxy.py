"""A TCP and UDP forwarder with delay, for the link between one gateway and one sequencer."""
import contextlib
import queue
import socket
import threading
import time

from storage_harness import get_free_port


def start_thread(function, *arguments):
    def run_function():
        with contextlib.suppress(OSError):
            function(*arguments)
    threading.Thread(target=run_function, daemon=True).start()


class LinkProxy:
    """Listens on self.port. should_drop(datagram) selects the UDP datagrams to discard in either direction."""

    def __init__(self, target_port, round_trip):
        self.target, self.delay, self.port = ("127.0.0.1", target_port), round_trip / 2, get_free_port()
        self.should_drop = lambda datagram: False
        start_thread(self.accept_connections, socket.create_server(("127.0.0.1", self.port)))
        start_thread(self.forward_requests, self.open_udp_socket(self.port))

    @staticmethod
    def open_udp_socket(port):
        udp_socket = socket.socket(type=socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        udp_socket.bind(("127.0.0.1", port))
        return udp_socket

    def add_delay(self, send):
        """Returns a function that passes its argument to send after self.delay, in order."""
        pending = queue.SimpleQueue()

        def send_pending():
            while True:
                due_time, data = pending.get()
                if (remaining := due_time - time.monotonic()) > 0:
                    time.sleep(remaining)
                send(data)
        start_thread(send_pending)
        return lambda data: pending.put((time.monotonic() + self.delay, data))

    def accept_connections(self, listener):
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(self.target)
            start_thread(self.forward_stream, client, server)
            start_thread(self.forward_stream, server, client)

    def forward_stream(self, source, destination):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        send = self.add_delay(lambda data: destination.sendall(data) if data else destination.shutdown(socket.SHUT_WR))
        while data := source.recv(1 << 18):
            send(data)
        send(b"")

    def forward_requests(self, listener):
        senders = {}
        while True:
            datagram, address = listener.recvfrom(2048)
            if address not in senders:
                upstream = self.open_udp_socket(0)
                senders[address] = self.add_delay(lambda data, upstream=upstream: upstream.sendto(data, self.target))
                start_thread(self.forward_replies, upstream, listener, address)
            if not self.should_drop(datagram):
                senders[address](datagram)

    def forward_replies(self, upstream, listener, address):
        send = self.add_delay(lambda data: listener.sendto(data, address))
        while True:
            datagram = upstream.recv(2048)
            if not self.should_drop(datagram):
                send(datagram)

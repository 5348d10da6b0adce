"""A TCP proxy on loopback that can delay each direction."""

import socket
import threading
import time


class Proxy:
    """Bytes pass only while forwards_requests or forwards_responses is set."""

    def __init__(self, cluster, target_endpoint, get_delay_seconds=lambda: 0):
        self.get_delay_seconds = get_delay_seconds
        self.target_port = int(target_endpoint.split(":")[1])
        self.listener = socket.create_server(("127.0.0.1", cluster.allocate_port()))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.accepts_connections, self.forwards_requests, self.forwards_responses = (
            threading.Event() for _ in range(3)
        )
        for event in self.accepts_connections, self.forwards_requests, self.forwards_responses:
            event.set()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            self.accepts_connections.wait()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, target, event in (
                (client, server, self.forwards_requests),
                (server, client, self.forwards_responses),
            ):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._copy_bytes, args=(source, target, event), daemon=True).start()

    def _copy_bytes(self, source, target, event):
        try:
            while data := source.recv(65536):
                time.sleep(self.get_delay_seconds())
                event.wait()
                target.sendall(data)
        except OSError:
            pass
        for connection in source, target:
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

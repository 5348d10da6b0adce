"""One node, PostgreSQL with the orders 0 to 9, and the application of application/. BOOT_VERSION selects Spring Boot."""

import os
import socket
import threading

import harness


class ResponseProxy:
    """Forwards TCP to target_address. While drops_responses is set, it discards what the node sends."""

    def __init__(self, environment, target_address):
        self.target_port = int(target_address.split(":")[1])
        self.port = environment.allocate_port()
        self.drops_responses = False
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            node = socket.create_connection(("127.0.0.1", self.target_port))
            for source, destination in ((client, node), (node, client)):
                threading.Thread(
                    target=self.copy_bytes, args=(source, destination, source is node), daemon=True
                ).start()

    def copy_bytes(self, source, destination, is_response):
        try:
            while data := source.recv(65536):
                if not (is_response and self.drops_responses):
                    destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Deployment:
    def __init__(self, environment, *arguments, uses_proxy=False):
        self.group = harness.Group(environment, "inventory", member_count=1)
        class_path = harness.build_application(
            harness.SUPPORT_DIRECTORY / "application", environment.directory, os.environ.get("BOOT_VERSION", "3.5.16")
        )
        self.database = harness.Postgres(environment)
        self.database.run_sql(
            "CREATE TABLE orders (id text PRIMARY KEY, status text);"
            " INSERT INTO orders SELECT generate_series(0, 9), 'new'"
        )
        harness.wait_until(lambda: self.group.run_command("status").returncode == 0, 60, "the start of the node")
        properties = self.group.list_properties()
        if uses_proxy:
            self.proxy = ResponseProxy(environment, self.group.endpoint)
            properties[0] = f"--xalog.nodes.inventory.endpoint=127.0.0.1:{self.proxy.port}"
        self.application = harness.Application(
            environment,
            "booking-1",
            class_path,
            "orders.OrdersApplication",
            [*properties, f"--orders.url={self.database.url}", *arguments],
        )

    def start_application(self):
        self.application.start_jvm()
        self.application.wait_until_ready()

    def run_operation(self, operation, order_id):
        response = self.application.send_request(f"/run?operation={operation}&id={order_id}")
        if not response.startswith(("OK", "FAILED")):
            raise RuntimeError(f"operation {operation} got {response}")
        return response

    def count_halves(self):
        """The numbers of bookings on xalog and in PostgreSQL."""
        return (
            len(self.group.read_counters("order/")),
            len(self.database.run_sql("SELECT id FROM orders WHERE status = 'booked'")),
        )

    def check_bookings(self, operation):
        """Runs operation for 10 orders, and returns (shows_bug, summary)."""
        responses = [self.run_operation(operation, index) for index in range(10)]
        key_count, row_count = self.count_halves()
        success_count = responses.count("OK")
        return not key_count == row_count == success_count, (
            f"{success_count} of 10 bookings returned success; {key_count} are on xalog, {row_count} in PostgreSQL"
            + "".join(f"; {failure}" for failure in set(responses) - {"OK"})
        )

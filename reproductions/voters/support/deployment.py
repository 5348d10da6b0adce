"""One node, PostgreSQL and the application of application/.

BOOT_VERSION selects Spring Boot. CLIENT_JARS, a class path, replaces the JARs of io.xalog.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import harness


class Deployment:
    def __init__(self, environment, member_count=1, jvm_options=()):
        self.group = harness.Group(environment, "inventory", member_count=member_count)
        class_path = harness.build_application(
            harness.SUPPORT_DIRECTORY / "application", environment.directory, os.environ.get("BOOT_VERSION", "3.5.16")
        )
        if os.environ.get("CLIENT_JARS"):
            class_path = ":".join(
                [path for path in class_path.split(":") if "/io/xalog/" not in path] + [os.environ["CLIENT_JARS"]]
            )
        self.database = harness.Postgres(environment)
        harness.wait_until(lambda: self.group.run_command("status").returncode == 0, 60, "the start of the node")
        self.application = harness.Application(
            environment,
            "booking-1",
            class_path,
            "orders.OrdersApplication",
            [*self.group.list_properties(), f"--orders.url={self.database.url}"],
            jvm_options,
        )
        self.application.start_jvm("--spring.jpa.hibernate.ddl-auto=update")
        self.application.wait_until_ready()
        self.database.run_sql("INSERT INTO orders (id, slots, status) SELECT generate_series(0, 19999), 0, 'new'")
        self.database.run_sql("CREATE TABLE audit (id int)")
        self.run_operation("book", 19998)

    def run_beside_lock(self, operation, order_id, has_lock=True, lock_operation="hold-sailing"):
        """Runs operation while another transaction holds a lock for 2.5 s, if has_lock is true."""
        with ThreadPoolExecutor() as executor:
            executor.submit(self.run_operation, lock_operation, order_id, has_lock)
            time.sleep(0.4)
            return self.run_operation(operation, order_id)

    def run_load(self, operation, first_id, has_trigger=True, request_count=320, thread_count=16):
        """Counts the responses to concurrent requests for distinct orders."""
        with ThreadPoolExecutor(thread_count) as executor:
            return Counter(
                executor.map(
                    lambda order_id: self.run_operation(operation, order_id, has_trigger)[:60],
                    range(first_id, first_id + request_count),
                )
            )

    def list_splits(self):
        return {key: counts for key, counts in self.read_slot_counts().items() if counts[0] != counts[1]}

    def run_operation(self, operation, order_id, has_trigger=True):
        return self.application.send_request(
            f"/run?operation={operation}&id={order_id}&trigger={str(has_trigger).lower()}", 200
        )

    def read_slot_counts(self):
        """Maps each booked order's ID to its slot counts on xalog and in PostgreSQL."""
        counters = {int(key): value for key, value in self.group.read_counters("order/").items()}
        rows = dict(
            map(int, line.split("|")) for line in self.database.run_sql("SELECT id, slots FROM orders WHERE slots != 0")
        )
        return {key: (counters.get(key, 0), rows.get(key, 0)) for key in sorted({*counters, *rows})}

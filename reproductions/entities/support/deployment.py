"""One node, PostgreSQL and the application of application/.

BOOT_VERSION selects Spring Boot. CLIENT_JARS, a class path, replaces the JARs of io.xalog.
"""

import os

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

    def insert_parcels(self, row_count):
        self.database.run_sql(
            "INSERT INTO parcel (id, status, sender, recipient, origin, destination, weight, price, created)"
            f" SELECT generate_series(1, {row_count}), 'new', 'a', 'b', 'c', 'd', 1, 2, now()"
        )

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

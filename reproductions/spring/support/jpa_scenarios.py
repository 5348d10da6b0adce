"""Shared set-up of the scripts that use jpa-application."""

import re

import harness


class JpaDeployment:
    def __init__(self, environment, *arguments):
        self.group = harness.Group(environment, "inventory")
        class_path = harness.build_application(harness.SUPPORT_DIRECTORY / "jpa-application", environment.directory)
        self.database = harness.Postgres(environment)
        self.database.run_sql("CREATE TABLE orders (id text PRIMARY KEY, status text)")
        self.group.wait_until_ready()
        self.application = harness.Application(
            environment,
            "booking-1",
            class_path,
            "jpa.JpaApplication",
            [*self.group.list_properties(), f"--orders.url={self.database.url}", *arguments],
        )

    def try_start_application(self, refusal_pattern):
        """Returns False if the startup fails with an exception whose line matches refusal_pattern."""
        self.application.start_jvm()
        try:
            self.application.wait_until_ready()
            return True
        except RuntimeError:
            if re.search(f"Exception.*({refusal_pattern})", self.application.read_log(), re.IGNORECASE):
                return False
            raise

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

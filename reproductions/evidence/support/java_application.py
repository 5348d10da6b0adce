"""Builds application/ against the Java client at $XALOG_VERSION, and runs it. Needs Java 17 and Maven."""

import re
import shutil
import subprocess
from pathlib import Path

from harness import wait_until


def build_application(cluster):
    """Returns the class path."""
    directory = cluster.directory / "build"
    shutil.copytree(Path(__file__).resolve().parent / "application", directory)
    subprocess.run(
        ["mvn", "-q", "-B", "dependency:build-classpath", "-Dmdep.outputFile=classpath.txt"],
        cwd=directory,
        check=True,
        capture_output=True,
    )
    class_path = f"{directory}:{(directory / 'classpath.txt').read_text().strip()}"
    subprocess.run(["javac", "-proc:none", "-cp", class_path, *directory.glob("*.java")], cwd=directory, check=True)
    return class_path


class Application:
    def __init__(
        self, cluster, name, class_path, log_directory, endpoints, main_class="BookingApplication", waits=True
    ):
        self.cluster, self.name = cluster, name
        self.process = cluster.start_process(
            name,
            [
                "java",
                "-Xmx300m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-XX:-UsePerfData",
                "-cp",
                class_path,
                main_class,
                log_directory,
                *endpoints,
            ],
            stdin=subprocess.PIPE,
        )
        if waits:
            self.wait_for_line("^STARTED")

    def find_line(self, pattern):
        return re.search(pattern, self.cluster.read_log(self.name), re.MULTILINE)

    def wait_for_line(self, pattern):
        def find_match():
            has_exited = self.process.poll() is not None
            if not (match := self.find_line(pattern)) and has_exited:
                raise RuntimeError(f"{self.name} has exited: {self.cluster.read_log(self.name)[-2000:]}")
            return match

        return wait_until(f"{self.name} prints {pattern!r}", find_match)

    def send_line(self, line=""):
        self.process.stdin.write(line.encode() + b"\n")
        self.process.stdin.flush()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

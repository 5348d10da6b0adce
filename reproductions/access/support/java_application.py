"""Builds application/ against the Java client at $XALOG_VERSION, and runs it. Needs Java 17 and Maven."""

import functools
import os
import re
import shutil
import subprocess

from harness import find_free_port, processes, read_file, start_process, wait_until, work_directory

# Narayana puts this port into its XIDs before the time, so those of successive JVMs ascend.
PROCESS_ID_PORT = find_free_port()


@functools.cache
def build_application():
    """Returns the class path."""
    directory = shutil.copytree(
        os.path.join(os.path.dirname(os.path.abspath(__file__)), "application"), f"{work_directory}/build"
    )
    subprocess.run(
        ["mvn", "-q", "-B", "dependency:build-classpath", "-Dmdep.outputFile=classpath.txt"],
        cwd=directory,
        check=True,
        capture_output=True,
    )
    class_path = f"{directory}:{read_file(f'{directory}/classpath.txt').decode().strip()}"
    subprocess.run(["javac", "-proc:none", "-cp", class_path, "BookingApplication.java"], cwd=directory, check=True)
    return class_path


class Application:
    def __init__(self, identity, log_directory, endpoints, umask=-1):
        command = [
            "java",
            "-Xmx300m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            "-XX:-UsePerfData",
            f"-DCoreEnvironmentBean.socketProcessIdPort={PROCESS_ID_PORT}",
            "-cp",
            build_application(),
            "BookingApplication",
            log_directory,
            identity.certificate_path,
            identity.key_path,
            identity.ca_path,
            *endpoints,
        ]
        self.process = start_process(
            f"jvm-{len(processes)}", command, stdin=subprocess.PIPE, cwd=work_directory, umask=umask
        )
        self.wait_for_line("^STARTED")

    def read_log(self):
        return read_file(self.process.log_path).decode(errors="replace")

    def wait_for_line(self, pattern):
        return wait_until(
            lambda: re.search(pattern, self.read_log(), re.MULTILINE), 60, f"the JVM's output of {pattern!r}"
        )

    def send_line(self, line=""):
        self.process.stdin.write(line.encode() + b"\n")
        self.process.stdin.flush()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

"""Builds application/ against the Java client at $XALOG_VERSION, and runs it. Needs Java 17 and Maven."""

import functools
import os
import shutil
import subprocess
from pathlib import Path


@functools.cache
def build_class_path(fixture):
    directory = shutil.copytree(Path(__file__).resolve().parent / "application", fixture.create_path("build"))
    subprocess.run(
        ["mvn", "-q", "-B", "dependency:build-classpath", "-Dmdep.outputFile=classpath.txt"],
        cwd=directory,
        check=True,
        capture_output=True,
        env={"XALOG_VERSION": "0.3.0", **os.environ},
    )
    class_path = f"{directory}:{(directory / 'classpath.txt').read_text().strip()}"
    subprocess.run(
        ["javac", "-proc:none", "-cp", class_path, "FeedProbe.java"], cwd=directory, check=True, capture_output=True
    )
    return class_path


def run_java_probe(fixture, *arguments):
    command = [
        "java",
        "-Xmx300m",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:ActiveProcessorCount=2",
        "-cp",
        build_class_path(fixture),
        "FeedProbe",
        *map(str, arguments),
    ]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=300).stdout.strip()

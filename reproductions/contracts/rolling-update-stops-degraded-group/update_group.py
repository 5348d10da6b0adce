"""Kubernetes's own API server and StatefulSet controller run deploy/kubernetes/group.yaml. This script replaces the
kubelets: it runs each pod as a process on loopback, and reports its readiness probe.

The machine of inventory-0 fails, and 6 s later the image is changed. In the control, no machine fails.
"""

import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "support"))
try:
    import xalog
    from harness import (
        IS_CONTROL,
        XALOG_BIN,
        Process,
        allocate_port,
        build_environment,
        require_xalog,
        run_check,
        wait_until,
    )
except ImportError as error:
    print(error)
    sys.exit(2)

IMAGE_PULL_SECONDS = 10
OBSERVATION_SECONDS = 45
MAX_GAP_SECONDS = 7
NEW_IMAGE = "xalog:new"


class ControlPlane:
    def __init__(self, directory):
        etcd_url, etcd_peer_url = (f"http://127.0.0.1:{allocate_port()}" for _ in range(2))
        port, self.variables = allocate_port(), {"HOME": str(directory), "GOMAXPROCS": "2"}
        self.configuration_path = directory / "kubeconfig"
        self.configuration_path.write_text(
            json.dumps(
                {
                    "apiVersion": "v1",
                    "kind": "Config",
                    "current-context": "test",
                    "clusters": [
                        {
                            "name": "test",
                            "cluster": {"server": f"https://127.0.0.1:{port}", "insecure-skip-tls-verify": True},
                        }
                    ],
                    "users": [{"name": "test", "user": {"token": "test-token"}}],
                    "contexts": [
                        {"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "xalog"}}
                    ],
                }
            )
        )
        (directory / "tokens.csv").write_text("test-token,admin,1,system:masters\n")
        subprocess.run(
            ["openssl", "genrsa", "-out", directory / "account.key", "2048"], check=True, capture_output=True
        )

        def start_program(*command):
            return Process(command, directory / f"{command[0]}.log", self.variables, directory)

        start_program(
            "etcd",
            "--data-dir=etcd",
            "--unsafe-no-fsync",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            f"--listen-peer-urls={etcd_peer_url}",
        )
        start_program(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            "--bind-address=127.0.0.1",
            f"--secure-port={port}",
            "--advertise-address=192.0.2.1",
            "--endpoint-reconciler-type=none",
            "--cert-dir=certificates",
            "--token-auth-file=tokens.csv",
            "--service-account-key-file=account.key",
            "--service-account-signing-key-file=account.key",
            "--service-account-issuer=https://test",
            "--service-cluster-ip-range=198.51.100.0/24",
            "--disable-admission-plugins=ServiceAccount",
        )
        wait_until(lambda: self.run_kubectl("create", "namespace", "xalog", check=False), 60, "the API server", 1)
        start_program(
            "kube-controller-manager",
            f"--kubeconfig={self.configuration_path}",
            "--leader-elect=false",
            "--controllers=statefulset-controller",
            "--secure-port=0",
        )

    def run_kubectl(self, *arguments, check=True, input_text=None):
        return subprocess.run(
            ["kubectl", f"--kubeconfig={self.configuration_path}", *map(str, arguments)],
            check=check,
            capture_output=True,
            text=True,
            input=input_text,
            env=build_environment(self.variables),
        ).stdout


class Kubelet(threading.Thread):
    def __init__(self, control_plane, name, variables, log_path):
        super().__init__(daemon=True)
        self.control_plane, self.pod_name, self.variables, self.log_path = control_plane, name, variables, log_path
        self.process, self.image, self.is_ready, self.is_stopped = None, None, False, False

    def get_pod(self):
        return json.loads(
            self.control_plane.run_kubectl("get", "pod", self.pod_name, "-ojson", "--ignore-not-found") or "null"
        )

    def report_readiness(self, is_ready):
        condition = {
            "type": "Ready",
            "status": str(is_ready),
            "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime()),
        }
        self.control_plane.run_kubectl(
            "patch",
            "pod",
            self.pod_name,
            "--subresource=status",
            "--type=merge",
            "-p",
            json.dumps({"status": {"phase": "Running", "conditions": [condition]}}),
        )
        self.is_ready = is_ready

    def run_probe(self, path):
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{self.variables['XALOG_METRICS_LISTEN']}{path}", timeout=1
            ).close()
            return True
        except OSError:
            return False

    def stop_container(self, specification):
        deadline = time.monotonic() + specification["terminationGracePeriodSeconds"]
        hook = specification["containers"][0].get("lifecycle", {}).get("preStop", {})
        hook_variables = {
            "XALOG_ENDPOINT": self.variables["XALOG_LISTEN"],
            "PATH": f"{Path(XALOG_BIN).parent}:{os.environ['PATH']}",
        }
        try:
            if "exec" in hook:
                hook_process = Process(
                    hook["exec"]["command"], f"{self.log_path}.hook", self.variables | hook_variables
                )
                hook_process.child.wait(deadline - time.monotonic())
            print(f"{self.pod_name} gets SIGTERM; safe to stop: {self.run_probe('/health/safe-to-stop')}", flush=True)
            self.process.child.terminate()
            self.process.child.wait(deadline - time.monotonic())
        except subprocess.TimeoutExpired:
            self.process.stop()

    def run(self):
        while not self.is_stopped:
            if not (pod := self.get_pod()):
                time.sleep(0.5)
                continue
            self.control_plane.run_kubectl(
                "create",
                "-f",
                "-",
                input_text=json.dumps(
                    {
                        "apiVersion": "v1",
                        "kind": "Binding",
                        "metadata": {"name": self.pod_name},
                        "target": {"apiVersion": "v1", "kind": "Node", "name": f"machine-{self.pod_name}"},
                    }
                ),
            )
            container = pod["spec"]["containers"][0]
            time.sleep(IMAGE_PULL_SECONDS if container["image"] == NEW_IMAGE else 0)
            self.process, self.image = Process([XALOG_BIN, "serve"], self.log_path, self.variables), container["image"]
            while not self.is_stopped and "deletionTimestamp" not in self.get_pod()["metadata"]:
                if (is_ready := self.run_probe(container["readinessProbe"]["httpGet"]["path"])) != self.is_ready:
                    self.report_readiness(is_ready)
                time.sleep(1)
            if not self.is_stopped:
                self.stop_container(pod["spec"])
                self.is_ready = False
                self.control_plane.run_kubectl(
                    "delete", "pod", self.pod_name, "--grace-period=0", "--force", "--wait=false"
                )

    def fail_machine(self):
        self.is_stopped = True
        self.join()
        self.process.stop(signal.SIGKILL)
        self.report_readiness(False)


def record_commit_times(endpoint, commit_times):
    with xalog.Client(endpoint) as client:
        for _ in range(10_000):
            try:
                with client.begin_transaction() as transaction:
                    transaction.put(b"key", b"value")
                commit_times.append(time.monotonic())
            except Exception:
                pass
            time.sleep(0.02)


def check_update(directory):
    control_plane = ControlPlane(directory)
    store_id = json.loads(require_xalog("init", "--json", "--data-directory", directory / "data-0"))["store_id"]
    addresses = [f"127.0.0.1:{allocate_port()}" for _ in range(3)]
    kubelets = [
        Kubelet(
            control_plane,
            f"inventory-{index}",
            {
                "XALOG_DATA_DIRECTORY": str(directory / f"data-{index}"),
                "XALOG_LISTEN": address,
                "XALOG_THREADS": "2",
                "XALOG_METRICS_LISTEN": f"127.0.0.1:{allocate_port()}",
                "XALOG_PEER": ",".join(addresses),
                "XALOG_STORE_ID": store_id,
            },
            directory / f"member-{index}.log",
        )
        for index, address in enumerate(addresses)
    ]
    control_plane.run_kubectl("apply", "-f", Path(os.environ["PROJECT_DIRECTORY"]) / "deploy/kubernetes/group.yaml")
    for kubelet in kubelets:
        kubelet.start()
    try:
        return run_update(control_plane, kubelets, addresses)
    finally:
        for kubelet in kubelets:
            kubelet.is_stopped = True
        for kubelet in kubelets:
            kubelet.join(30)


def run_update(control_plane, kubelets, addresses):
    wait_until(lambda: all(kubelet.is_ready for kubelet in kubelets), 50, "three ready pods")
    commit_times = []
    threading.Thread(target=record_commit_times, args=["+".join(addresses), commit_times], daemon=True).start()
    if not IS_CONTROL:
        kubelets[0].fail_machine()
    time.sleep(6)
    if not commit_times or time.monotonic() - commit_times[-1] > 2:
        raise RuntimeError("the store does not commit before the update")
    start_time = time.monotonic()
    control_plane.run_kubectl("set", "image", "statefulset/inventory", f"xalog={NEW_IMAGE}")
    time.sleep(OBSERVATION_SECONDS)
    times = [start_time, *(commit_time for commit_time in commit_times if commit_time > start_time), time.monotonic()]
    gaps = sorted((later - earlier for earlier, later in zip(times, times[1:])), reverse=True)
    if any(not kubelet.is_alive() and not kubelet.is_stopped for kubelet in kubelets):
        raise RuntimeError("a kubelet's thread has failed")
    return gaps[0] > MAX_GAP_SECONDS, (
        f"{sum(kubelet.image == NEW_IMAGE for kubelet in kubelets)} pods were replaced; the longest times without a "
        f"commit were {', '.join(f'{gap:.1f}' for gap in gaps[:3])} s"
    )


run_check(check_update)

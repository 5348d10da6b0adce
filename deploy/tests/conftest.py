"""Runs the containers of deploy/kubernetes as processes, with their arguments, variables and probes."""

import itertools
import json
import os
import re
import shlex
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest
import trustme
import xalog
import yaml

DEPLOY_DIRECTORY = Path(__file__).parent.parent
# Concurrent runs get different addresses, because the manifests fix the ports.
POD_ADDRESSES = (
    f"127.{os.getpid() % 250 + 1}.{os.getpid() // 250 % 250}.{host}" for host in itertools.count(2)
)


def wait_until(description, condition):
    deadline = time.monotonic() + 60
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.02)
    return result


def fetch_url(url):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as response:
            return response.read()
    except OSError:
        return None


def read_manifest(name):
    objects = yaml.safe_load_all((DEPLOY_DIRECTORY / "kubernetes" / name).read_text())
    return {resource["kind"]: resource for resource in objects}


def read_image_instruction(name):
    text = (DEPLOY_DIRECTORY / "Containerfile").read_text().replace("\\\n", "")
    return re.search(rf"^{name} (.*)$", text, re.MULTILINE)[1]


class Pod:
    def __init__(self, group, name, specification, volume_directories):
        self.group, self.name = group, name
        [self.container] = specification["containers"]
        mounts = self.container["volumeMounts"]
        self.mounts = {mount["mountPath"]: volume_directories[mount["name"]] for mount in mounts}
        self.process = self.address = None

    def build_environment(self):
        environment = dict(pair.split("=") for pair in shlex.split(read_image_instruction("ENV")))
        for variable in self.container.get("env", []):
            match variable:
                case {"value": value}:
                    value = re.sub(r"\$\((\w+)\)", lambda reference: environment[reference[1]], value)
                case {"valueFrom": {"fieldRef": {"fieldPath": "metadata.name"}}}:
                    value = self.name
                case {"valueFrom": {"configMapKeyRef": {"name": "inventory", "key": "store-id"}}}:
                    value = self.group.store_id
                case _:
                    raise ValueError(f"unsupported variable {variable}")
            environment[variable["name"]] = value
        for prefix, replacement in {**self.mounts, "0.0.0.0": self.address}.items():
            environment = {
                name: value.replace(prefix, str(replacement)) for name, value in environment.items()
            }
        return os.environ | environment

    def start(self, address=None, **options):
        self.address = address or next(POD_ADDRESSES)
        [program] = json.loads(read_image_instruction("ENTRYPOINT"))
        arguments = self.container.get("args") or json.loads(read_image_instruction("CMD"))
        self.process = subprocess.Popen(
            [program, *arguments],
            executable=os.environ["XALOG_BINARY"],
            env=self.build_environment(),
            **options,
        )

    def get_dns_path(self):
        return Path(os.environ["CLUSTER_DNS_DIRECTORY"]) / f"{self.name}.{self.group.domain}"

    def publish_address(self):
        self.get_dns_path().write_text(self.address)

    def stop(self):
        self.process.terminate()
        assert self.process.wait(timeout=30) == 0

    def kill(self):
        self.process.kill()
        self.process.wait()

    def get_port(self, name):
        return next(port["containerPort"] for port in self.container["ports"] if port["name"] == name)

    def run_probe(self, name):
        request = self.container[name]["httpGet"]
        return (
            fetch_url(f"http://{self.address}:{self.get_port(request['port'])}{request['path']}") is not None
        )

    def wait_until_ready(self):
        wait_until(f"{self.name} is ready", lambda: self.run_probe("readinessProbe"))


class Group:
    """After the job of init.yaml. No pod runs yet."""

    def __init__(self, directory):
        self.directory, self.silent_sockets = directory, []
        stateful_set = read_manifest("group.yaml")["StatefulSet"]
        metadata, specification = stateful_set["metadata"], stateful_set["spec"]
        self.domain = f"{specification['serviceName']}.{metadata['namespace']}.svc.cluster.local"
        self.create_secret()
        self.store_id = self.run_init_job()
        self.pods = []
        for index in range(specification["replicas"]):
            name = f"{metadata['name']}-{index}"
            claims = [template["metadata"]["name"] for template in specification["volumeClaimTemplates"]]
            volumes = {claim: self.create_volume(f"{claim}-{name}") for claim in claims}
            self.pods.append(Pod(self, name, specification["template"]["spec"], volumes | {"tls": directory}))

    def create_secret(self):
        authority = trustme.CA()
        certificate = authority.issue_cert(f"*.{self.domain}", organization_unit_name="xalog-peer")
        authority.cert_pem.write_to_path(self.directory / "ca.crt")
        certificate.cert_chain_pems[0].write_to_path(self.directory / "tls.crt")
        certificate.private_key_pem.write_to_path(self.directory / "tls.key")

    def create_volume(self, claim_name):
        (self.directory / claim_name / "lost+found").mkdir(parents=True, exist_ok=True)
        return self.directory / claim_name

    def run_init_job(self):
        """Returns the store ID, or None if the job fails."""
        manifest = read_manifest("init.yaml")
        specification = manifest["Job"]["spec"]["template"]["spec"]
        [volume] = specification["volumes"]
        claim_name = volume["persistentVolumeClaim"]["claimName"]
        assert claim_name == manifest["PersistentVolumeClaim"]["metadata"]["name"]
        pod = Pod(self, "init", specification, {volume["name"]: self.create_volume(claim_name)})
        pod.start(stdout=subprocess.PIPE)
        output, _ = pod.process.communicate()
        return json.loads(output)["store_id"] if pod.process.returncode == 0 else None

    def start_pods(self):
        for pod in self.pods:
            pod.start()
            pod.publish_address()
        self.wait_until_ready()

    def wait_until_ready(self):
        for pod in self.pods:
            pod.wait_until_ready()

    def silence_address(self, pod):
        """Nothing refuses connections to a deleted pod's address."""
        self.silent_sockets.append(socket.create_server((pod.address, pod.get_port("grpc")), backlog=0))

    def create_client(self):
        endpoint = "+".join(f"{pod.name}.{self.domain}:{pod.get_port('grpc')}" for pod in self.pods)
        files = xalog.TlsFiles(*(self.directory / name for name in ("tls.crt", "tls.key", "ca.crt")))
        return xalog.Client(endpoint, tls=files)

    def close(self):
        for pod in self.pods:
            pod.get_dns_path().unlink(missing_ok=True)
            if pod.process:
                pod.kill()
        for silent_socket in self.silent_sockets:
            silent_socket.close()


@pytest.fixture
def group(tmp_path):
    group = Group(tmp_path)
    yield group
    group.close()

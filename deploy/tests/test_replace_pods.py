import os
import subprocess
from pathlib import Path

from conftest import read_manifest

SCRIPT_PATH = Path(__file__).parent.parent / "kubernetes" / "replace-pods"
# Records its arguments. The first request for each probe fails.
MOCK_KUBECTL = """#!/bin/sh
grep -qxF -- "$*" "$0.log" && is_repeated=true
echo "$*" >>"$0.log"
case "$*" in
  *statefulset*) echo 3 ;;
  *--raw*) ${is_repeated:-false} ;;
esac
"""


def test_the_controller_replaces_no_running_pod() -> None:
    strategy = read_manifest("group.yaml")["StatefulSet"]["spec"].get("updateStrategy")
    assert strategy == {"type": "OnDelete", "rollingUpdate": None}


def install_kubectl(directory: Path, script: str) -> dict[str, str]:
    """Returns the environment in which `kubectl` runs `script`."""
    (directory / "kubectl").write_text(script)
    (directory / "kubectl").chmod(0o755)
    (directory / "kubectl.log").touch()
    return os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"}


def test_a_pod_that_stays_down_is_named_after_the_timeout_and_no_pod_is_deleted(tmp_path: Path) -> None:
    environment = install_kubectl(tmp_path, MOCK_KUBECTL.replace("${is_repeated:-false}", "false"))
    arguments = [str(SCRIPT_PATH), "xalog", "inventory", "1"]
    result = subprocess.run(
        arguments, env=environment, check=False, capture_output=True, text=True, timeout=120
    )
    assert result.returncode == 1
    assert "/health/safe-to-stop of inventory-2 has failed for 1 s" in result.stderr
    assert "delete" not in (tmp_path / "kubectl.log").read_text()


def test_each_pod_is_deleted_once_it_is_safe_to_stop_and_the_previous_one_is_ready(tmp_path: Path) -> None:
    environment = install_kubectl(tmp_path, MOCK_KUBECTL)
    subprocess.run([SCRIPT_PATH, "xalog", "inventory"], env=environment, check=True, timeout=120)
    expected_calls = []
    for pod in ["inventory-2", "inventory-1", "inventory-0"]:
        probe = f"get --request-timeout=10s --raw /api/v1/namespaces/xalog/pods/{pod}:7421/proxy/health"
        expected_calls += [f"{probe}/safe-to-stop"] * 2
        expected_calls += [f"--namespace xalog delete pod {pod}", probe, probe]
    assert (tmp_path / "kubectl.log").read_text().splitlines()[1:] == expected_calls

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


def test_each_pod_is_deleted_once_it_is_safe_to_stop_and_the_previous_one_is_ready(tmp_path: Path) -> None:
    (tmp_path / "kubectl").write_text(MOCK_KUBECTL)
    (tmp_path / "kubectl").chmod(0o755)
    (tmp_path / "kubectl.log").touch()
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    subprocess.run([SCRIPT_PATH, "xalog", "inventory"], env=environment, check=True, timeout=120)
    expected_calls = []
    for pod in ["inventory-2", "inventory-1", "inventory-0"]:
        probe = f"get --raw /api/v1/namespaces/xalog/pods/{pod}:7421/proxy/health"
        expected_calls += [f"{probe}/safe-to-stop"] * 2
        expected_calls += [f"--namespace xalog delete pod {pod}", probe, probe]
    assert (tmp_path / "kubectl.log").read_text().splitlines()[1:] == expected_calls

import re
import subprocess
import sys

import pytest
from conftest import REPOSITORY


@pytest.mark.parametrize("name", ["xalog_pb2.py", "xalog_pb2.pyi", "feed_pb2.py", "feed_pb2.pyi"])
def test_generated_code_is_current(tmp_path, name):
    protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{REPOSITORY / 'proto'}"]
    source = f"xalog/v1/{name.partition('_')[0]}.proto"
    subprocess.run([*protoc, f"--python_out={tmp_path}", f"--pyi_out={tmp_path}", source], check=True)
    committed = REPOSITORY / "clients/python/src/xalog/v1" / name
    assert committed.read_text() == (tmp_path / "xalog/v1" / name).read_text(), (
        "run clients/python/check generate"
    )


def test_manual_examples_run(start_node, capsys):
    manual = (REPOSITORY / "docs/python-client.md").read_text()
    source = "\n".join(re.findall(r"```python\n(.*?)```", manual, re.DOTALL))
    for documented_endpoint in ("127.0.0.1:7420", "127.0.0.1:7421"):
        source = source.replace(documented_endpoint, start_node().endpoint)
    exec(source, {})
    assert capsys.readouterr().out.splitlines() == re.findall(r"# prints (.*)", source)

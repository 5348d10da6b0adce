import shutil
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import xalog
from conftest import read_manifest, wait_until


def write_row(client, key):
    with client.begin_transaction() as transaction:
        transaction.put(key, b"value")


def prepare_branch(client):
    xid = xalog.Xid(format_id=1, global_transaction_id=uuid.uuid4().bytes)
    with client.start_branch(xid) as branch:
        branch.put(b"in-doubt", b"value")
    return xid


def check_branch(client, xid):
    assert [branch.xid for branch in client.recover().in_doubt] == [xid]
    client.commit(xid)
    assert client.get(b"in-doubt") == b"value"


@contextmanager
def write_continuously(client):
    """No write may fail, and each must be there afterwards."""
    keys, is_stopped = [], threading.Event()

    def write_rows():
        while not is_stopped.wait(0.005):
            key = b"row/%08d" % len(keys)
            xalog.run_with_retries(lambda key=key: write_row(client, key), timeout=60)
            keys.append(key)

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_rows)
        try:
            yield
            key_count = len(keys)
            wait_until("a later write commits", lambda: len(keys) > key_count or writer.done())
        finally:
            is_stopped.set()
        writer.result()
    assert [key for key, _ in client.scan(b"row/", b"row0")] == keys


def test_selectors_match_the_pods():
    manifest = read_manifest("group.yaml")
    specification = manifest["StatefulSet"]["spec"]
    labels = specification["template"]["metadata"]["labels"]
    assert manifest["Service"]["metadata"]["name"] == specification["serviceName"]
    assert manifest["Service"]["spec"]["selector"] == labels
    assert manifest["PodDisruptionBudget"]["spec"]["selector"]["matchLabels"] == labels


def test_pods_are_live_but_not_ready_until_their_names_resolve(group):
    for pod in group.pods:
        pod.start()
        wait_until(f"{pod.name} is live", lambda pod=pod: pod.run_probe("livenessProbe"))
    assert not any(pod.run_probe("readinessProbe") for pod in group.pods)
    for pod in group.pods:
        pod.publish_address()
    group.wait_until_ready()


def test_rolling_update_with_new_addresses_fails_no_write(group):
    group.start_pods()
    with group.create_client() as client:
        xid = prepare_branch(client)
        with write_continuously(client):
            for pod in group.pods[::-1] * 2:
                pod.stop()
                group.silence_address(pod)
                pod.start()
                pod.publish_address()
                pod.wait_until_ready()
        check_branch(client, xid)


def test_pods_that_restart_on_each_others_addresses_keep_their_data(group):
    group.start_pods()
    with group.create_client() as client:
        xid = prepare_branch(client)
        addresses = [pod.address for pod in group.pods]
        for pod in group.pods:
            pod.kill()
        # The names still resolve to the previous addresses, and so to other members.
        for pod, address in zip(group.pods, addresses[1:] + addresses[:1], strict=True):
            pod.start(address)
            wait_until(f"{pod.name} is live", lambda pod=pod: pod.run_probe("livenessProbe"))
        for pod in group.pods:
            pod.publish_address()
        group.wait_until_ready()
        check_branch(client, xid)


def test_first_pod_is_refilled_after_losing_its_volume_and_refuses_a_new_store(group):
    group.start_pods()
    pod = group.pods[0]
    data_directory = pod.build_environment()["XALOG_DATA_DIRECTORY"]
    with group.create_client() as client:
        xid = prepare_branch(client)
        pod.kill()
        assert group.run_init_job() is None

        shutil.rmtree(data_directory)
        assert group.run_init_job() not in (None, group.store_id)
        pod.start()
        assert pod.process.wait(timeout=60) != 0

        shutil.rmtree(data_directory)
        pod.start()
        pod.publish_address()
        group.wait_until_ready()
        # Every later commit needs the refilled pod.
        group.pods[1].stop()
        check_branch(client, xid)

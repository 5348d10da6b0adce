import pytest

import xalog


@pytest.mark.parametrize(
    ("xid", "text"),
    [
        (xalog.Xid(1, b"booking-7"), "1:booking-7:"),
        (xalog.Xid(-(2**31), b"\0\xff\n", b"a:b"), "-2147483648:0x00ff0a:0x613a62"),
        (xalog.Xid(0, b"0x41", b"c\n"), "0:0x30783431:0x630a"),
    ],
)
def test_xid_text_round_trips(xid, text):
    assert str(xid) == text
    assert xalog.Xid.parse(f" {text}\n") == xid


@pytest.mark.parametrize("text", ["1:a", "x:a:b", "1:0x1:b", "-1:a:b", "1::b", f"1:{'a' * 65}:"])
def test_malformed_xid_is_named(text):
    with pytest.raises(ValueError, match=text):
        xalog.Xid.parse(text)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"endpoint": "127.0.0.1"}, "HOST:PORT"),
        ({"endpoint": "http://127.0.0.1:7420"}, "HOST:PORT"),
        ({"endpoint": "127.0.0.1:70000"}, "HOST:PORT"),
        ({"endpoint": "127.0.0.1:7420+"}, "HOST:PORT"),
        ({"store_id": ""}, "32 hexadecimal digits"),
        ({"request_timeout": 0}, "request_timeout is 0"),
        ({"lock_timeout": float("nan")}, "lock_timeout is nan"),
    ],
)
def test_invalid_setting_is_named(options, message):
    with pytest.raises(ValueError, match=message):
        xalog.Client(**{"endpoint": "127.0.0.1:7420"} | options)


def test_two_stores_in_one_endpoint_are_refused(start_node, connect):
    endpoints = [start_node().endpoint for _ in range(2)]
    store_ids = [connect(endpoint).get_store_id() for endpoint in endpoints]
    with pytest.raises(xalog.XalogError, match="different stores"):
        connect("+".join(endpoints)).get(b"a")
    assert connect("+".join(endpoints), store_id=store_ids[1]).get_store_id() == store_ids[1]

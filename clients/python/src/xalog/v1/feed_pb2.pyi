from xalog.v1 import xalog_pb2 as _xalog_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class SubscribeRequest(_message.Message):
    __slots__ = ("position", "key_prefix", "prefers_leader", "accepts_fragments")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    KEY_PREFIX_FIELD_NUMBER: _ClassVar[int]
    PREFERS_LEADER_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_FRAGMENTS_FIELD_NUMBER: _ClassVar[int]
    position: str
    key_prefix: bytes
    prefers_leader: bool
    accepts_fragments: bool
    def __init__(self, position: _Optional[str] = ..., key_prefix: _Optional[bytes] = ..., prefers_leader: _Optional[bool] = ..., accepts_fragments: _Optional[bool] = ...) -> None: ...

class SubscribeResponse(_message.Message):
    __slots__ = ("commits", "position", "member_addresses", "store_id", "commits_fragment")
    COMMITS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    MEMBER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    STORE_ID_FIELD_NUMBER: _ClassVar[int]
    COMMITS_FRAGMENT_FIELD_NUMBER: _ClassVar[int]
    commits: _containers.RepeatedCompositeFieldContainer[CommittedBranch]
    position: str
    member_addresses: _containers.RepeatedScalarFieldContainer[str]
    store_id: bytes
    commits_fragment: bytes
    def __init__(self, commits: _Optional[_Iterable[_Union[CommittedBranch, _Mapping]]] = ..., position: _Optional[str] = ..., member_addresses: _Optional[_Iterable[str]] = ..., store_id: _Optional[bytes] = ..., commits_fragment: _Optional[bytes] = ...) -> None: ...

class CommittedBranch(_message.Message):
    __slots__ = ("position", "xid", "commit_time_unix_ms", "changes")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    XID_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    position: str
    xid: _xalog_pb2.Xid
    commit_time_unix_ms: int
    changes: _containers.RepeatedCompositeFieldContainer[RowChange]
    def __init__(self, position: _Optional[str] = ..., xid: _Optional[_Union[_xalog_pb2.Xid, _Mapping]] = ..., commit_time_unix_ms: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[RowChange, _Mapping]]] = ...) -> None: ...

class RowChange(_message.Message):
    __slots__ = ("key", "value", "is_value_damaged")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    IS_VALUE_DAMAGED_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    is_value_damaged: bool
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., is_value_damaged: _Optional[bool] = ...) -> None: ...

"""Publish and fetch named, versioned objects between the stages of a running workflow."""

from rostrum import _native
from rostrum.blocks import Block
from rostrum.client import Client, connect
from rostrum.errors import (
    AlreadyExistsError,
    BackpressureError,
    CancelledError,
    Error,
    FencedError,
    InvalidArgumentError,
    LostError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    RetiredError,
    StaleSequenceError,
    UnavailableError,
)
from rostrum.objects import (
    Backlog,
    EventSequence,
    Lineage,
    Object,
    Replica,
    Run,
    RunStatus,
    StreamInfo,
    VersionInfo,
)
from rostrum.pending_puts import PutFuture, Writer
from rostrum.steps import BlockInfo, GlobalArray, Step, StepSubscription
from rostrum.subscription import AckFuture, Event, Subscription

__version__ = _native.version

__all__ = [
    "AckFuture",
    "AlreadyExistsError",
    "Backlog",
    "BackpressureError",
    "Block",
    "BlockInfo",
    "CancelledError",
    "Client",
    "Error",
    "Event",
    "EventSequence",
    "FencedError",
    "GlobalArray",
    "InvalidArgumentError",
    "Lineage",
    "LostError",
    "NotFoundError",
    "Object",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "PutFuture",
    "Replica",
    "RetiredError",
    "Run",
    "RunStatus",
    "StaleSequenceError",
    "Step",
    "StepSubscription",
    "StreamInfo",
    "Subscription",
    "UnavailableError",
    "VersionInfo",
    "Writer",
    "connect",
]

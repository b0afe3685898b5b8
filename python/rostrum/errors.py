"""The exceptions that Rostrum raises."""


class Error(Exception):
    """The base class of all Rostrum errors. A failed system call raises it directly."""


class NotFoundError(Error):
    """The name or version has not been published."""


class RetiredError(Error):
    """The version was published and has been retired."""


class LostError(Error):
    """Failures exceeded the protection level of the version or of its directory shard."""


class BackpressureError(Error):
    """There was no capacity before the timeout. Nothing was committed."""


class UnavailableError(Error):
    """The required nodes did not answer before the timeout. No put was committed."""


class OutcomeUnknownError(Error):
    """A put timed out after its commit was sent. Repeat it with the same `sequence`."""


class AlreadyExistsError(Error):
    """The `sequence` or a run's step has committed, or the stream exists with other settings."""


class StaleSequenceError(Error):
    """The `sequence` is below the highest one and never committed, or is too old to check."""


class InvalidArgumentError(Error, ValueError):
    """An argument is invalid. The message names the parameter and its value."""


class PermissionDeniedError(Error):
    """The space's token is unreadable, or a node rejected it."""


class CancelledError(Error):
    """The client was closed, or its space was deleted."""


class FencedError(Error):
    """The run is not the current one of its stream. Nothing was committed."""


# The keys are the values of ErrorCode in include/rostrum/status.h.
_ERROR_CLASSES: dict[int, type[Error]] = {
    1: NotFoundError,
    2: RetiredError,
    3: LostError,
    4: BackpressureError,
    5: UnavailableError,
    6: OutcomeUnknownError,
    7: AlreadyExistsError,
    8: StaleSequenceError,
    9: InvalidArgumentError,
    10: PermissionDeniedError,
    11: CancelledError,
    15: FencedError,
}


def create_error(code: int, message: bytes) -> Error:
    """Return the exception for a Status of the C++ client."""
    return _ERROR_CLASSES.get(code, Error)(message.decode(errors="backslashreplace"))

"""The errors that no built-in exception describes."""


class ConfigurationError(ValueError):
    """An option, an environment variable, the configuration file or the credential is invalid."""


class UnavailableError(OSError):
    """The cluster made no progress within the timeout. A write was refused and is never visible."""


class OutcomeUnknownError(OSError):
    """A write is applied whole and once, possibly later, or never."""

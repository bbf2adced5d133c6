"""Reads and writes heronfs without a mount, as the fsspec protocol `heronfs://VOLUME/path`."""

from heronfs.errors import ConfigurationError, OutcomeUnknownError, UnavailableError
from heronfs.files import FileReader, FileWriter
from heronfs.filesystem import HeronFileSystem

__all__ = [
    "ConfigurationError",
    "FileReader",
    "FileWriter",
    "HeronFileSystem",
    "OutcomeUnknownError",
    "UnavailableError",
]

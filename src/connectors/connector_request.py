"""A worker's request, with the source's declaration and its credentials."""

import json
import os
import re
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import unquote

from worker_pipe import WorkerPipe

Item = TypeVar("Item")
Result = dict[str, Any]

COMMON_KEYS = {"kind", "command", "readers_per_worker"}
CREDENTIAL_KEYS = {"uri", "access_key_id", "secret_access_key", "session_token", "catalog_uri"}
HEADER_KEYS = {"access_key_id", "session_token"}  # sent in HTTP headers
MAX_READERS_PER_WORKER = 64
MIN_REDACTED_LENGTH = 6


class UserError(Exception):
    """The command or the declaration is wrong, so a repetition would fail too."""


class Request:
    def __init__(self, directory: Path) -> None:
        fields = json.loads((directory / "request.json").read_text(encoding="utf-8"))
        self.data_directory = directory / "data"
        self.data_directory.mkdir()
        self.worker_pipe = WorkerPipe(directory / "output.pipe")
        self.declaration: dict[str, Any] = fields["declaration"]
        self.location: str = fields["source"]["location"]
        self.version: str = fields["source"]["version"]
        self.columns: list[str] = fields["columns"]
        self.column_types: list[str] = fields["column_types"]
        self.worker_count: int = fields["worker_count"]
        self.is_plan: bool = fields["pin"] is None
        self.pin: str = fields["pin"] or ""
        self.shard_index: int = fields["shard_index"]
        self.shard_count: int = fields["shard_count"]
        self.credentials: dict[str, str] = {}
        self.held_connection: object = None  # stays open until the delivery ends

    def check_keys(self, allowed_keys: set[str]) -> None:
        if unknown_keys := self.declaration.keys() - allowed_keys - COMMON_KEYS:
            raise UserError(f"the source's declaration has the unknown key {min(unknown_keys)}")

    def get_option(self, key: str, default: str | None = None) -> str:
        value = (self.credentials if key in CREDENTIAL_KEYS else self.declaration).get(key, default)
        if not isinstance(value, str) or (not value and default is None):
            raise UserError(f"the source's declaration needs a value for {key}")
        return value

    def load_credentials(self) -> None:
        for key in sorted(CREDENTIAL_KEYS & self.declaration.keys()):
            match self.declaration[key]:
                case {"file": str(name), **other_keys} if not other_keys and os.path.isabs(name):
                    try:
                        value = Path(name).read_text(encoding="utf-8").strip()
                    except OSError as error:
                        raise UserError(f"cannot read {key} from {name}: {error.strerror}") from error
                case {"environment": str(name), **other_keys} if not other_keys:
                    value = os.environ.get(name, "")
                case _:
                    raise UserError(f'{key} must be {{ file = "/PATH" }} or {{ environment = "NAME" }}')
            if not value:  # a library would fall back on its default credential chain
                raise UserError(f"{name}, which supplies {key}, is unset or empty")
            if key in HEADER_KEYS and not (value.isascii() and value.isprintable()):
                raise UserError(f"{name}, which supplies {key}, must have one line of printable ASCII")
            self.credentials[key] = value

    def replace_environment(self) -> None:
        """Leave the libraries no credentials, profiles or proxies to discover. Call it before imports."""
        missing_path = str(self.data_directory.parent / "missing")
        os.environ.clear()
        for name in ["HOME", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE", "PGPASSFILE", "KRB5CCNAME"]:
            os.environ[name] = missing_path
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        if ca_file := self.get_option("ca_file", ""):
            os.environ["SSL_CERT_FILE"] = os.environ["AWS_CA_BUNDLE"] = ca_file
        os.chdir(self.data_directory)  # PyIceberg reads a configuration file from the working directory

    def redact_credentials(self, message: str) -> str:
        """A library may quote any part of a secret, and escape some characters, so parts are removed too."""
        secrets = {value for key, value in self.credentials.items() if not key.endswith("uri")}
        for value in self.credentials.values():
            for password in re.findall(r"(?s)://[^:]*:(.*)@", value) + re.findall(
                r"(?i)(?:password|pwd|token|secret)\s*=\s*('[^']*'|[^&;\s]*)", value
            ):
                secrets |= {password, unquote(password), *re.split(r"[@/:?&=,'\s]", password)}
        parts = set(self.credentials.values())
        for secret in filter(None, secrets):
            length = min(len(secret), MIN_REDACTED_LENGTH)
            parts |= {secret[offset : offset + length] for offset in range(len(secret) - length + 1)}
        characters = list(message)
        for part in parts:
            for match in re.finditer(f"(?={re.escape(part)})", message):
                characters[match.start() : match.start() + len(part)] = "\0" * len(part)
        return re.sub("\0+", "***", "".join(characters)).strip()

    def get_max_shard_count(self) -> int:
        reader_count = self.declaration.get("readers_per_worker", 1)
        if not isinstance(reader_count, int) or not 1 <= reader_count <= MAX_READERS_PER_WORKER:
            raise UserError(f"readers_per_worker must be an integer from 1 to {MAX_READERS_PER_WORKER}")
        return self.worker_count * reader_count

    def make_plan(self, pin: str, item_count: int) -> Result:
        return {"pin": pin, "shard_count": max(1, min(item_count, self.get_max_shard_count()))}

    def select_shard(self, items: Iterable[Item], get_size_and_name: Callable[[Item], Any]) -> list[Item]:
        """Every shard must pass the same items, in any order."""
        return sorted(items, key=get_size_and_name)[self.shard_index :: self.shard_count]

    def select_columns(self, source_columns: Iterable[str]) -> list[str]:
        """The worker reports those that are missing or ambiguous."""
        expected_names = {name.lower() for name in self.columns}
        names = [name for name in source_columns if name.lower() in expected_names]
        if not names:
            raise UserError(f"it has none of the columns {', '.join(self.columns)}")
        return names

    def get_column_type(self, source_column: str) -> str:
        """In the table's schema, for a result of select_columns."""
        return self.column_types[[name.lower() for name in self.columns].index(source_column.lower())]

    def resolve_location(self) -> str:
        """The URL or path of the location, which must be below the declared `root`."""
        location = self.location.removesuffix("/")
        if {"", ".", ".."} & set(re.split(r"[/\\]", unquote(location))) or not location.isprintable():
            raise UserError("--from must be a relative path below the source's root, without . or ..")
        return f"{self.get_option('root').removesuffix('/')}/{location}"

"""Parquet and CSV objects in S3-compatible storage. The pin is a hash of their keys and ETags.

Each run mirrors the listing as empty files, to which the worker applies its rules for directories. A shard
then downloads its own objects.
"""

import hashlib
import json
import re
from pathlib import Path, PurePosixPath
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from connector_request import Request, Result, UserError
from object_store import STORE_KEYS, ObjectStore

KEYS = STORE_KEYS | {"root"}
HAS_VERSIONS = False
CHANGE_MESSAGE = "has changed since the command started; add it again once its export has finished"
# The worker recognizes these logs of table formats by their files' names, and the others by their own.
LOG_DIRECTORY_NAMES = {"metadata", "snapshot"}
DOWNLOAD_CHUNK_BYTES = 1 << 16


def select_files(objects: list[Any]) -> list[Any]:
    return [entry for entry in objects if not entry["Key"].endswith("/")]


class Mirror:
    def __init__(self, request: Request) -> None:
        self.request = request
        self.url = request.resolve_location()
        if not self.url.startswith("s3://"):
            raise UserError("root must be s3://BUCKET or s3://BUCKET/PREFIX")
        self.bucket, _, self.key = self.url.removeprefix("s3://").partition("/")
        store = ObjectStore(request)
        self.client = boto3.client(
            "s3",
            endpoint_url=store.endpoint,
            region_name=store.region,
            aws_access_key_id=store.access_key_id,
            aws_secret_access_key=store.secret_access_key,
            aws_session_token=store.session_token,
            config=Config(s3={"addressing_style": "path"}, retries={"mode": "standard"}),
        )

    def get_path(self, key: str) -> Path:
        if {"", ".", ".."} & set(key.removesuffix("/").split("/")):
            raise UserError(f"the object key {key!r} has a component that is empty, . or ..")
        return self.request.data_directory / self.bucket / key

    def list_entries(self, prefix: str, delimiter: str = "") -> list[Any]:
        """The key of a directory ends in a slash."""
        entries = []
        paginator = self.client.get_paginator("list_objects_v2")
        for page in paginator.paginate(Bucket=self.bucket, Prefix=prefix, Delimiter=delimiter):
            self.request.worker_pipe.report_progress()
            entries += page.get("Contents", [])
            entries += [{"Key": entry["Prefix"]} for entry in page.get("CommonPrefixes", [])]
        return entries

    def list_objects(self) -> list[Any]:
        """With the markers of directories, since an empty `_temporary` shows an unfinished export."""
        objects = self.list_entries(self.key + "/")
        if not select_files(objects):
            objects = [entry for entry in self.list_entries(self.key, "/") if entry["Key"] == self.key]
        if not objects:
            raise UserError(f"{self.url} has no objects")
        return objects

    def create_placeholders(self, entries: list[Any]) -> None:
        # In reverse order, a directory precedes an object of the same name.
        for entry in sorted(entries, key=lambda entry: entry["Key"], reverse=True):
            path = self.get_path(entry["Key"])
            if entry["Key"].endswith("/"):
                path.mkdir(parents=True, exist_ok=True)
                continue
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch()
            if path.name.startswith("_committed_"):  # it lists obsolete files
                self.download_object(entry)

    def mirror_ancestors(self) -> None:
        """So that a location inside a lakehouse table is refused."""
        components = self.key.split("/")
        root_depth = len(components) - len(PurePosixPath(self.request.location).parts)
        for depth in range(len(components)):
            prefix = "".join(f"{name}/" for name in components[:depth])
            entries = self.list_entries(prefix, "/") if depth >= root_depth else self.list_logs(prefix)
            self.create_placeholders(entries)
            for key in (entry["Key"] for entry in entries):
                if key.endswith("/") and PurePosixPath(key).name in LOG_DIRECTORY_NAMES:
                    self.create_placeholders(self.list_entries(key, "/"))

    def list_logs(self, prefix: str) -> list[Any]:
        """The directories above the declared root that may be logs, if the account may list them."""
        entries = []
        try:
            for name in ["_", ".hoodie", *LOG_DIRECTORY_NAMES]:
                entries += self.list_entries(prefix + name, "/")
        except ClientError as error:
            if error.response["Error"]["Code"] != "AccessDenied":
                raise
        return [entry for entry in entries if re.fullmatch(r"(.*/)?\.?\w+/", entry["Key"])]

    def download_object(self, entry: Any) -> None:
        try:
            response = self.client.get_object(Bucket=self.bucket, Key=entry["Key"], IfMatch=entry["ETag"])
        except ClientError as error:
            if error.response["Error"]["Code"] in ("PreconditionFailed", "NoSuchKey"):
                raise UserError(f"{entry['Key']} {CHANGE_MESSAGE}") from error
            raise
        with self.request.worker_pipe.create_file(self.get_path(entry["Key"])) as file:
            for chunk in response["Body"].iter_chunks(DOWNLOAD_CHUNK_BYTES):  # botocore checks the length
                self.request.worker_pipe.report_progress()
                file.write(chunk)


def hash_listing(objects: list[Any]) -> str:
    versions = sorted((entry["Key"], entry["ETag"], entry["Size"]) for entry in objects)
    return hashlib.sha256(json.dumps(versions).encode()).hexdigest()


def plan_read(request: Request) -> Result:
    mirror = Mirror(request)
    objects = mirror.list_objects()
    mirror.create_placeholders(objects)
    mirror.mirror_ancestors()
    plan = request.make_plan(hash_listing(objects), len(select_files(objects)))
    return plan | {"mirror_path": str(mirror.get_path(mirror.key))}


def read_shard(request: Request) -> Result:
    mirror = Mirror(request)
    objects = mirror.list_objects()
    if hash_listing(objects) != request.pin:
        raise UserError(f"{mirror.url} {CHANGE_MESSAGE}")
    mirror.create_placeholders(objects)
    display_names = {}
    for entry in request.select_shard(select_files(objects), lambda entry: (entry["Size"], entry["Key"])):
        mirror.download_object(entry)
        display_names[str(mirror.get_path(entry["Key"]))] = f"s3://{mirror.bucket}/{entry['Key']}"
    if hash_listing(mirror.list_objects()) != request.pin:  # an export may still be adding objects
        raise UserError(f"{mirror.url} {CHANGE_MESSAGE}")
    return {"display_names": display_names, "mirror_path": str(mirror.get_path(mirror.key))}

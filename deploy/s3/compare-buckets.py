#!/usr/bin/env python3
"""Compares two S3 buckets by their raw keys, bytes, headers and metadata. Needs boto3, and rclone for its remotes.

It prints one line for each key that differs, and exits with 0 only if there is none.
rclone takes keys for paths, so it skips some, such as "a//b" and "album/", and its check skips the same ones.
"""

import argparse
import hashlib
import heapq
import itertools
import json
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
import botocore.config

CONCURRENCY = 16
BATCH_SIZE = 1000
CHUNK_SIZE = 1 << 20
METADATA_PREFIX = "x-amz-meta-"
# Each stored header, with its parameter of a put.
HEADER_PARAMETERS = {
    "cache-control": "CacheControl",
    "content-disposition": "ContentDisposition",
    "content-encoding": "ContentEncoding",
    "content-language": "ContentLanguage",
    "content-type": "ContentType",
    "expires": "Expires",
}
# The gateway cannot store these, so an object that has one always differs.
UNSUPPORTED_HEADERS = ("x-amz-tagging-count", "x-amz-website-redirect-location")
# rclone adds these to an object that lacks them.
RCLONE_HEADERS = (METADATA_PREFIX + "mtime", METADATA_PREFIX + "btime", METADATA_PREFIX + "md5chksum")


class Bucket:
    def __init__(self, remote: dict[str, str], name: str) -> None:
        self.name = name
        endpoint = remote.get("endpoint") or None
        self.client = boto3.Session(profile_name=remote.get("profile") or None).client(
            "s3",
            endpoint_url=f"https://{endpoint}" if endpoint and "://" not in endpoint else endpoint,
            region_name=remote.get("region") or "us-east-1",
            aws_access_key_id=remote.get("access_key_id") or None,
            aws_secret_access_key=remote.get("secret_access_key") or None,
            aws_session_token=remote.get("session_token") or None,
            config=botocore.config.Config(max_pool_connections=2 * CONCURRENCY),
        )

    def list_keys(self) -> Iterator[str]:
        for page in self.client.get_paginator("list_objects_v2").paginate(Bucket=self.name):
            yield from (entry["Key"] for entry in page.get("Contents", []))

    def open_object(self, key: str) -> tuple[dict[str, str], Any] | None:
        """Returns the stored headers and the body, or None if key does not exist."""
        try:
            response = self.client.get_object(Bucket=self.name, Key=key)
        except self.client.exceptions.NoSuchKey:
            return None
        headers = {
            name: value
            for name, value in response["ResponseMetadata"]["HTTPHeaders"].items()
            if name in HEADER_PARAMETERS or name in UNSUPPORTED_HEADERS or name.startswith(METADATA_PREFIX)
        }
        return headers, response["Body"]

    def describe_object(self, key: str) -> dict[str, str] | None:
        """Returns the stored headers, and the digest of the body under "bytes"."""
        if not (opened := self.open_object(key)):
            return None
        headers, body = opened
        digest = hashlib.sha256()
        for chunk in body.iter_chunks(CHUNK_SIZE):
            digest.update(chunk)
        return headers | {"bytes": digest.hexdigest()}


def find_difference(source: Bucket, target: Bucket, key: str) -> str:
    """Returns "" if key is equal in both buckets."""
    expected, actual = source.describe_object(key), target.describe_object(key)
    if expected is None:
        return "" if actual is None else "only in the target"
    if actual is None:
        return "missing"
    names = expected.keys() | (actual.keys() - RCLONE_HEADERS)
    return ", ".join(sorted(name for name in names if expected.get(name) != actual.get(name)))


def repair_object(source: Bucket, target: Bucket, key: str) -> None:
    if not (opened := source.open_object(key)):
        target.client.delete_object(Bucket=target.name, Key=key)
        return
    headers, body = opened
    metadata = {name.removeprefix(METADATA_PREFIX): value for name, value in headers.items() if name.startswith(METADATA_PREFIX)}
    # http.client has decoded the headers as Latin-1, and botocore sends them as UTF-8.
    parameters = {parameter: headers[name].encode("latin-1").decode() for name, parameter in HEADER_PARAMETERS.items() if name in headers}
    target.client.upload_fileobj(body, target.name, key, ExtraArgs={"Metadata": metadata, **parameters})


def check_key(source: Bucket, target: Bucket, key: str, should_repair: bool) -> str:
    try:
        difference = find_difference(source, target, key)
        if difference and should_repair:
            repair_object(source, target, key)
            return find_difference(source, target, key)
        return difference
    except Exception as error:  # An object that cannot be read or stored counts as different.
        return f"failed: {error!r}"


def parse_arguments() -> tuple[Bucket, Bucket, bool]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repair", action="store_true", help="first copy each key that differs, and delete those that only the target has")
    for name in "source", "target":
        parser.add_argument(name, help="REMOTE:BUCKET, with an S3 remote of rclone's configuration file")
    arguments = parser.parse_args()
    remotes = json.loads(subprocess.run(["rclone", "config", "dump"], stdout=subprocess.PIPE, check=True).stdout)
    buckets = []
    for location in arguments.source, arguments.target:
        remote_name, _, bucket_name = location.removesuffix("/").partition(":")
        if remotes.get(remote_name, {}).get("type") != "s3" or not bucket_name or "/" in bucket_name:
            parser.error(f"{location!r} is not REMOTE:BUCKET with an S3 remote of rclone's configuration file")
        buckets.append(Bucket(remotes[remote_name], bucket_name))
    if len({(bucket.client.meta.endpoint_url, bucket.name) for bucket in buckets}) == 1:
        parser.error(f"source and target are the same bucket at {buckets[0].client.meta.endpoint_url}: check the remotes and AWS_ENDPOINT_URL")
    return buckets[0], buckets[1], arguments.repair


def compare_buckets(source: Bucket, target: Bucket, should_repair: bool) -> int:
    """Returns the number of keys that differ."""
    keys = (key for key, _ in itertools.groupby(heapq.merge(source.list_keys(), target.list_keys())))
    key_count = difference_count = 0
    with ThreadPoolExecutor(CONCURRENCY) as pool:
        while batch := list(itertools.islice(keys, BATCH_SIZE)):
            key_count += len(batch)
            for key, difference in zip(batch, pool.map(lambda key: check_key(source, target, key, should_repair), batch)):
                if difference:
                    difference_count += 1
                    print(f"{json.dumps(key)}\t{difference}", flush=True)
    print(f"{difference_count} of {key_count} keys differ", file=sys.stderr)
    return difference_count


if __name__ == "__main__":
    sys.exit(1 if compare_buckets(*parse_arguments()) else 0)

"""Client of a Meridian member node: post, wait, follow and acknowledge."""

from __future__ import annotations

import base64
import hashlib
import http.client
import json
import os
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime, timezone
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Any, BinaryIO

__all__ = ["Client", "File", "IncompleteError", "Progress", "Record", "RefusalError", "Status", "UnavailableError"]

_POLL_WAIT_SECONDS = 20
_BUFFER_SIZE = 1 << 16
_MAX_DOCUMENT_SIZE = 16 << 20
_SILENCE_TIMEOUT_SECONDS = 30
# A member with several machines answers once two have the content.
_UPLOAD_TIMEOUT_SECONDS = 600
_MAX_RETRY_DELAY_SECONDS = 5
_RETRIED_STATUS_CODES = (408, 429, 500, 503)
# The node sets this header on every response, and a proxy sets it on none of its own.
_NODE_HEADER = "Cross-Origin-Resource-Policy"


class RefusalError(Exception):
    """The node refused the request. Repeating it does not help."""

    def __init__(self, status_code: int, message: str) -> None:
        super().__init__(f"status {status_code}: {message}")
        self.status_code = status_code


class UnavailableError(Exception):
    """The node gave no final answer within retry_timeout. A post may still be saved."""


class IncompleteError(Exception):
    """The node has lost records that may match the subscription."""


@dataclass(frozen=True)
class Progress:
    """The transfer of a pending document, in bytes."""

    saved_size: int
    size: int
    remaining_seconds: int


@dataclass(frozen=True)
class File:
    """The file for which a record stands. The author chooses name, so do not use it as a path."""

    name: str
    media_type: str
    size: int
    sha256: str | None


@dataclass(frozen=True)
class Status:
    """The progress of a post. state ends as saved, cancelled, failed or unverifiable."""

    id: str
    state: str
    height: int
    detail: str
    progress: Progress | None


@dataclass(frozen=True)
class Record:
    """A received record. cursor is the argument of Client.acknowledge.

    follows_gap means that the author's previous record had not arrived. The next four are those of Client.post.
    kind is None, "document", "file_hash" or "share". Client.download reads a document, unless it is_incomplete.
    shared_by names the member that has sent the record, if that is not its author.
    """

    id: str
    author: str
    body: bytes
    time: str
    cursor: str
    follows_gap: bool
    subject: str | None
    hands_to: str | None
    acknowledges: str | None
    corrects: str | None
    kind: str | None
    file: File | None
    is_incomplete: bool
    shared_by: str | None


class _RedirectRefusal(urllib.request.HTTPRedirectHandler):
    """Keeps the token from reaching another host."""

    def redirect_request(self, *arguments: Any, **keywords: Any) -> None:
        return None


def _parse_status(value: Mapping[str, Any]) -> Status:
    progress = value.get("progress")
    return Status(
        value["id"], value["state"], value["height"], value.get("detail", ""),
        progress and Progress(progress["saved_size"], progress["size"], progress["remaining_seconds"]),
    )


def _parse_record(value: Mapping[str, Any]) -> Record:
    file = value.get("file")
    return Record(
        value["id"], value["author"], base64.b64decode(value["body"]), value["time"], value["cursor"], value.get("follows_gap", False),
        value.get("subject"), value.get("hands_to"), value.get("acknowledges"), value.get("corrects"),
        value.get("kind"), file and File(file["name"], file["media_type"], file["size"], file.get("sha256")), value.get("is_incomplete", False), value.get("shared_by"),
    )


def _check_recipients(to: Sequence[str]) -> list[str]:
    if isinstance(to, str):
        raise TypeError(f"to is the string {to!r}, expected a list of member names")
    return list(to)


def _compute_digest(source: BinaryIO, copy: BinaryIO | None = None) -> str:
    digest = hashlib.sha256()
    while data := source.read(_BUFFER_SIZE):
        digest.update(data)
        if copy:
            copy.write(data)
    return digest.hexdigest()


def _get_subscription_path(name: str) -> str:
    return "/v1/subscriptions/" + urllib.parse.quote(name, safe="")


def _raise_incomplete(details: Sequence[str]) -> None:
    raise IncompleteError(" ".join(details))


class Client:
    """Talks to one node. url and token default to MERIDIAN_URL and the file MERIDIAN_TOKEN_FILE.

    Every request is repeated for up to retry_timeout seconds while its outcome is unknown.
    """

    def __init__(self, url: str | None = None, token: str | None = None, retry_timeout: float = 60) -> None:
        self._url = (url or os.environ.get("MERIDIAN_URL") or "http://127.0.0.1:7400").rstrip("/")
        if token is None and "MERIDIAN_TOKEN_FILE" not in os.environ:
            raise ValueError("pass token, or set MERIDIAN_TOKEN_FILE")
        self._token = (Path(os.environ["MERIDIAN_TOKEN_FILE"]).read_text("utf-8-sig") if token is None else token).strip()
        self._retry_timeout = retry_timeout
        self._node_time: datetime | None = None
        # A proxy from the environment would see the records.
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), _RedirectRefusal)

    def post(
        self, body: bytes, to: Sequence[str], idempotency_key: str | None = None, ordering_key: str = "", *,
        subject: str | None = None, hands_to: str | None = None, acknowledges: str | None = None, corrects: str | None = None,
    ) -> Status:
        """Seals body to the named members, and returns once it is durable in the outbox.

        Pass an idempotency_key of your own to make the call safe to repeat after your program restarts.
        subject names what the record is about, and hands_to the recipient that takes it over. acknowledges and
        corrects are the IDs of other records.
        """
        item = {"payload": base64.b64encode(body).decode(), "to": _check_recipients(to), "idempotency_key": idempotency_key or uuid.uuid4().hex, "ordering_key": ordering_key}
        fields = {"subject": subject, "hands_to": hands_to, "acknowledges": acknowledges, "corrects": corrects}
        item.update({name: value for name, value in fields.items() if value is not None})
        if not idempotency_key and self._node_time:
            item["first_submission_time"] = self._node_time.astimezone(timezone.utc).isoformat()
        return _parse_status(self._send_request("POST", "/v1/batch", {"items": [item]})["statuses"][0])

    def post_file(
        self, path: str | os.PathLike[str], to: Sequence[str], idempotency_key: str | None = None, ordering_key: str = "", *,
        name: str | None = None, media_type: str = "", is_hash_only: bool = False,
        subject: str | None = None, hands_to: str | None = None, acknowledges: str | None = None, corrects: str | None = None,
    ) -> Status:
        """Is post for a file of up to 16 MiB, with its name and media type. Later posts can arrive before it.

        With is_hash_only, the record has only a salted hash of a file of any size. Sending that by other means is observable.
        """
        size = os.path.getsize(path)
        if size > _MAX_DOCUMENT_SIZE and not is_hash_only:
            raise RefusalError(413, f"the file has {size} bytes, and the limit of a document is {_MAX_DOCUMENT_SIZE}: pass is_hash_only")
        self.estimate_seconds(1)  # A refusal of the token during an upload would look like a lost connection.
        query = urllib.parse.urlencode({"to": ",".join(_check_recipients(to)), "name": name or Path(path).name, "media_type": media_type})
        values = {
            "Idempotency-Key": idempotency_key or uuid.uuid4().hex, "Ordering-Key": ordering_key,
            "First-Submission-Time": self._node_time.astimezone(timezone.utc).isoformat() if self._node_time and not idempotency_key else None,
            "Record-Subject": subject, "Record-Hands-To": hands_to, "Record-Acknowledges": acknowledges, "Record-Corrects": corrects,
        }
        # http.client encodes a header as Latin-1.
        headers = {header: value.encode().decode("latin-1") for header, value in values.items() if value is not None}
        with open(path, "rb") as file:
            if is_hash_only:
                return _parse_status(self._send_request("POST", "/v1/file-hashes?" + query, {"size": size, "sha256": _compute_digest(file)}, headers))
            headers.update({"Content-Type": "application/octet-stream", "Content-Length": str(size)})
            return _parse_status(self._send_request("POST", "/v1/documents?" + query, None, headers, upload=file))

    def estimate_seconds(self, size: int) -> int:
        """Returns how long a new document of size bytes would take, if it does not compress."""
        return int(self._send_request("GET", f"/v1/documents/estimate?size={size}")["seconds"])

    def download(self, record: Record, output: BinaryIO) -> None:
        """Writes the file of a document to output, which must be seekable, and checks it. Discard output after an error."""
        start = output.tell()

        def copy_content(response: BinaryIO) -> None:
            output.seek(start)
            if not record.file or _compute_digest(response, output) != record.file.sha256:
                raise ConnectionError("the content was cut short or altered")

        self._send_request("GET", f"/v1/records/{record.id}/content", read_body=copy_content)

    def wait(self, post_id: str, on_progress: Callable[[Progress], None] | None = None) -> Status:
        """Blocks until the post's state is final. Check that it is "saved". on_progress follows a document, once a second."""
        path = f"/v1/entries/{urllib.parse.quote(post_id, safe='')}?wait={1 if on_progress else _POLL_WAIT_SECONDS}s"
        while True:
            status = _parse_status(self._send_request("GET", path))
            if status.state not in ("queued", "submitted"):
                return status
            if on_progress and status.progress:
                on_progress(status.progress)

    def subscribe(self, name: str, **inbox_filter: str) -> None:
        """Creates a durable subscription unless it exists. inbox_filter has query, subject, author, since and until."""
        self._send_request("PUT", _get_subscription_path(name), inbox_filter)

    def follow(self, name: str, on_omissions: Callable[[Sequence[str]], None] = _raise_incomplete) -> Iterator[Record]:
        """Yields the subscription's records in order, without end.

        A page is acknowledged when the loop asks for the record after it, so a crash repeats records
        and skips none. on_omissions gets the node's reports of lost records, and by default raises IncompleteError.
        """
        while True:
            page = self._send_request("GET", f"{_get_subscription_path(name)}/records?wait={_POLL_WAIT_SECONDS}s")
            if details := [omission["detail"] for omission in page.get("omissions", []) if omission["kind"] not in ("held_records", "blocked_sender")]:
                on_omissions(details)
            for record in page["records"]:
                yield _parse_record(record)
            if page["records"]:
                self.acknowledge(name, page["cursor"])

    def acknowledge(self, name: str, cursor: str) -> None:
        """Durably acknowledges every record up to cursor."""
        self._send_request("POST", _get_subscription_path(name) + "/ack", {"cursor": cursor})

    def _send_request(
        self, method: str, path: str, body: object = None, headers: Mapping[str, str] | None = None,
        upload: BinaryIO | None = None, read_body: Callable[[BinaryIO], Any] = json.load,
    ) -> Any:
        all_headers = {"Authorization": "Bearer " + self._token, "Content-Type": "application/json", **(headers or {})}
        request = urllib.request.Request(self._url + path, upload if body is None else json.dumps(body).encode(), all_headers, method=method)
        deadline, delay = None, 0.1
        while True:
            try:
                if upload:
                    upload.seek(0)
                return self._send_once(request, read_body, _UPLOAD_TIMEOUT_SECONDS if upload else _POLL_WAIT_SECONDS + _SILENCE_TIMEOUT_SECONDS)
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                deadline = deadline or time.monotonic() + self._retry_timeout
                if time.monotonic() + delay > deadline:
                    raise UnavailableError(f"{method} {self._url}{path}: {error}") from error
            time.sleep(delay)
            delay = min(2 * delay, _MAX_RETRY_DELAY_SECONDS)

    def _send_once(self, request: urllib.request.Request, read_body: Callable[[BinaryIO], Any], timeout: float) -> Any:
        try:
            response = self._opener.open(request, timeout=timeout)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            if _NODE_HEADER not in response.headers:
                raise ConnectionError(f"status {response.status} is not from the node")
            self._node_time = parsedate_to_datetime(response.headers["Date"])
            value = json.load(response) if response.status >= 300 else read_body(response)
        if response.status in _RETRIED_STATUS_CODES:
            raise ConnectionError(f"status {response.status}: {value['error']}")
        if response.status >= 300:
            raise RefusalError(response.status, value["error"])
        return value

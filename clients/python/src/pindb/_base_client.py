"""The configuration that the blocking and the asynchronous client share."""

import os
import ssl
from collections.abc import Sequence
from typing import Generic, TypeVar
from urllib.parse import urlsplit

import httpx

from ._errors import create_invalid_request_error
from ._retries import RetryContext, check_header_value
from ._routes import Routes

HttpClient = TypeVar("HttpClient", httpx.Client, httpx.AsyncClient)


def _normalize_url(text: str) -> str:
    parts = urlsplit(text)
    if parts.scheme not in ("http", "https") or not parts.netloc:
        raise create_invalid_request_error(f"{text!r} is not an http:// or https:// URL")
    return parts.geturl().rstrip("/")


class BaseClient(Generic[HttpClient]):
    _http_class: type[HttpClient]

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        timeout_seconds: float = 30,
        attempt_timeout_seconds: float = 3,
        ca_certificate_path: str | os.PathLike[str] | None = None,
        use_direct_routing: bool = True,
        max_concurrent_attempts: int = 16,
    ) -> None:
        """Create a connection pool and a route cache for one cluster.

        Args:
            urls: The base URLs of one or more hosts, or of a load balancer.
            token: The bearer token.
            timeout_seconds: The deadline of a request over all its attempts.
            attempt_timeout_seconds: The wait before another node is tried. It doubles each time.
            ca_certificate_path: A PEM file with the certificates to trust instead of the system's.
            use_direct_routing: Whether to connect to the owners that nodes name, or only to ``urls``.
            max_concurrent_attempts: The number of attempts under a second old at which an ``AsyncClient``
                makes further ones wait. A blocking client has one attempt per thread.
        """
        seed_urls = [_normalize_url(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if not seed_urls:
            raise create_invalid_request_error("urls must name at least one host")
        if max_concurrent_attempts < 1:
            raise create_invalid_request_error(
                f"max_concurrent_attempts must be at least 1, not {max_concurrent_attempts}"
            )
        self._max_concurrent_attempts = max_concurrent_attempts
        self._context = RetryContext(
            routes=Routes(seed_urls),
            authorization=f"Bearer {check_header_value('token', token.strip())}",
            timeout_seconds=timeout_seconds,
            attempt_timeout_seconds=attempt_timeout_seconds,
            use_direct_routing=use_direct_routing,
        )
        self._http: HttpClient = self._http_class(
            verify=ssl.create_default_context(cafile=ca_certificate_path),
            limits=httpx.Limits(max_connections=None),
            trust_env=False,
        )

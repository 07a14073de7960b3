"""The configuration that the blocking and the asynchronous client share."""

import os
import ssl
from abc import ABC, abstractmethod
from collections.abc import Sequence
from functools import partial

from ._errors import create_invalid_request_error
from ._network import Config
from ._requests import check_header_value
from ._routes import normalize_url
from ._sequence_cache import SequenceCache


def _check_url(text: str) -> str:
    if (url := normalize_url(text)) is None:
        raise create_invalid_request_error(f"{text!r} is not an http:// or https:// URL")
    return url


class BaseClient(ABC):
    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        timeout_seconds: float = 30,
        attempt_timeout_seconds: float = 3,
        ca_certificate_path: str | os.PathLike[str] | None = None,
        use_direct_routing: bool = True,
        urls_never_repeat: bool = False,
        max_concurrent_attempts: int | None = None,
    ) -> None:
        """Create a connection pool and a route cache for one cluster.

        Args:
            urls: The base URLs of one or more hosts, or of a load balancer.
            token: The bearer token.
            timeout_seconds: The deadline of a request over all its attempts.
            attempt_timeout_seconds: How long a request waits for a part of its response before a copy
                is sent. It doubles each time, and each MiB of the request's body adds a second.
            ca_certificate_path: A PEM file with the certificates to trust instead of the system's.
            use_direct_routing: Whether to connect to the owners that routes name, or only to ``urls``.
            urls_never_repeat: Declares that no proxy behind ``urls`` repeats a request, so that an error
                from them can be ``not_applied``.
            max_concurrent_attempts: The number of HTTP requests to one node, under a second old, at
                which further ones wait. The default is 16 over HTTP/1.1, and no limit over HTTP/2.
        """
        seed_urls = [_check_url(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if not seed_urls:
            raise create_invalid_request_error("urls must name at least one host")
        if max_concurrent_attempts is not None and max_concurrent_attempts < 1:
            raise create_invalid_request_error(
                f"max_concurrent_attempts must be at least 1, not {max_concurrent_attempts}"
            )
        create_tls_context = partial(ssl.create_default_context, cafile=ca_certificate_path)
        tls_context = create_tls_context()
        tls_context.set_alpn_protocols(["h2", "http/1.1"])
        self._config = Config(
            urls=seed_urls,
            authorization=f"Bearer {check_header_value('token', token.strip())}",
            timeout_seconds=float(timeout_seconds),
            attempt_timeout_seconds=max(float(attempt_timeout_seconds), 0.001),
            tls_context=tls_context,
            create_tls_context=create_tls_context,
            use_direct_routing=use_direct_routing,
            urls_never_repeat=urls_never_repeat,
            max_concurrent_attempts=max_concurrent_attempts,
        )
        self._sequences = SequenceCache()
        self._is_closed = False
        self._initialize_state()

    @abstractmethod
    def _initialize_state(self) -> None:
        """Set the attributes of the subclass."""

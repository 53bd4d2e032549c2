"""A WSGI gateway that uses its client once when it is loaded. GET /N gives the first of N."""

from typing import Any, Callable

import meridian_client

client = meridian_client.Client(timeout=60)
client.timestamp()


def application(environ: dict[str, Any], start_response: Callable[..., object]) -> list[bytes]:
    first = client.timestamps(int(environ["PATH_INFO"][1:]))[0]
    with client.hold(first):
        client.timestamp()
    start_response("200 OK", [])
    return [b"%d" % first]

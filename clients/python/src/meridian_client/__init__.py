"""Timestamps, routes and holds from Meridian, through a `meridian agent` on this machine."""

from ._client import DEFAULT_SOCKET, Client, Hold
from ._wire import MAX_COUNT, MeridianError, Replica, Route, WentBack, position_of

__all__ = [
    "DEFAULT_SOCKET", "MAX_COUNT", "Client", "Hold", "MeridianError", "Replica", "Route",
    "WentBack", "position_of",
]

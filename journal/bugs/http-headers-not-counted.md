# http-headers-not-counted: unfinished HTTP requests were not counted against an identity's memory

**Status:** fixed.

**Found by** an independent check of the limits on memory, by a model.

**How it showed.** One gateway left 800 requests unfinished, each with 10,000 short headers. For 45 MiB sent, the member kept 780
MiB, and closed no connection.

**Cause.** The HTTP server bounded the bytes of one request, and charged nothing to its caller.

**Fix.** The connection charges a request as its bytes arrive, with 128 bytes more for each line of its headers, until it has been
answered. That also covers headers and bodies that never end, which a charge in a handler would miss. The same requests now leave
290 MiB, their connections included.

**Cost.** An HTTP connection counts the line ends in the headers that it reads.

**Tests.** `TestAnUnfinishedHTTPRequestIsCharged` and `TestHTTPRequestsThatAreAnsweredHoldNothing` in `internal/port`.

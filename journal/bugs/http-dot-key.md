# http-dot-key: PD's HTTP API answered the key "." with the range of the empty key

**Status:** fixed.

**How it showed.** `GetRegionByKey(".")` of PD's HTTP client gave the first range, which did not hold that key. The key ".." was not found.

**Found by** a tester, on real processes.

**Cause.** The key is the end of the path. Go's `ServeMux` tidies paths, and redirected the caller. Unescaped slashes were tidied too.

**Fix.** Members and relays escape a key's dots and slashes before the path is matched (`internal/api/pdapi/keypath.go`).

**Cost.** None.

**Tests.** `TestPDsHTTPAPITakesAKeyThatLooksLikeAPath` in `internal/lab/checks/safety`.

**Second reader.** The first case was run again on real processes, and each key got its range. By reading, "+" and escapes reach the handler as
before.

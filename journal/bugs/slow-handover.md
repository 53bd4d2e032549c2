# slow-handover: a handover that took place was reported as refused

**Status:** fixed.

**How it showed.** Every member's disk took 300 ms for a write, so an election took over 2 s.
`meridian member handover` gave up after 1 s with the exit code 4, and the API with the status 409. Both
promise that nothing was changed. But the leader had stepped down, and its successor soon led.

**Found by** a developer, on real processes, while trying [a lead](../leads.md) about `status`.

**Cause.** A handover that did not complete in time was classed with the refusals (`AsRefusal` in
`internal/api/httpjson/error.go`).

**Fix.** It is now classed with the calls whose outcome is unknown, with the status 502 and the exit code 3.
The message says that the successor may still take over. The code `no-takeover` stays, so a handover to a
named member is repeated as before.

**Second reader.** Read, and nothing found. No member repeats a call for the status 502, and the command repeats only a
handover that names its successor.

**Cost.** A script sees the exit code 3 where it saw 4.

**Tests.** `TestASlowHandoverDoesNotClaimThatNothingWasChanged` in `internal/cli`. On real processes with slow disks, the
command now ends with the exit code 3.

# second-word-not-sought: a Router that started through a relay could never use the members

**Status:** fixed.

**How it showed.** Under TLS, a `Router` was given one relay, and started while the members were down. They came back, and it had
routes through the relay. When the relay stopped, every lookup failed. The client of release 0.1.0 went on with the members.

**Found by** a second reader of [revoked-member-alone](revoked-member-alone.md), whose fix had caused it, on real processes.

**Cause.** The second word had to come through the relay's tunnel. If the first poll there failed, the next was due in 2 to 4 minutes.
None was made at all once two members answered directly, although those were at no seed, and did not count.

**Fix.** Until a process has a second word, it polls through the tunnel of each relay at its seeds about once a second.

**Cost.** Those polls. A `Router` whose relays all stop within a second or two of the members' return still waits for one of them.

**Tests.** `TestASecondWordIsSoughtAgainThroughARelay` in `client/revoked`.

**Second reader.** The first case was run again on real processes, and the Router went on after its relay had stopped. Nothing was found.

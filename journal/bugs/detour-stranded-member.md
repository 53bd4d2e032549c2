# detour-stranded-member: one member that was cut off starved a Router behind a relay

**Status:** fixed.

**How it showed.** Under TLS, a Router had lost the members, and used a relay's tunnel. One follower was then cut off from the other
members, but not from the relay. 40 callers got 6 routes a second in place of 180, and 40% of their lookups timed out. That breaks P8.

**Found by** a tester, on real processes. It came with the fix of [router-ignores-relays](router-ignores-relays.md).

**Cause.** A tunnel led to any member. One without a leader holds a lookup for 2 s, so all four of the Router's tunnels soon led there.

**Fix.** A relay prefers the members whose last roster named a leader (`drawMember`).

**Cost.** While some members hear a leader, a gateway behind a relay does not hear the others' lists of revocations.

**Tests.** `TestARelaysTunnelsAvoidAMemberThatIsCutOffFromTheGroup` in `internal/lab/checks/safety`.

**Second reader.** The first case was run again on real processes. No lookup failed, and after one stall of 3 s at the cut the rate was as
before. By reading, a tunnel still leads to some member when none hears a leader.

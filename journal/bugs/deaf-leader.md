# deaf-leader: a node whose port was blocked stopped the idle ranges that it led

**Status:** fixed.

**How it showed.** A firewall dropped what came in at one storage node's port, while that node's own calls went out.
A quiesced range that it led took no read or write for 126 s, until the rule was removed. An awake range elected
another leader in 8 s.

**Found by** a tester, on real processes.

**Cause.** Each node sends on a connection that it has dialled, so the followers still heard the leader's node, and
stayed quiesced. That node heard nobody, so it neither woke the range nor denied leading it.

**Fix.** Each node's messages already echo the last that it has heard. If five in a row echo the same, the followers
of that node wake, and elect a leader as usual (`isDeaf` in `internal/store/peerhealth.go`).

**Cost.** None in the protocol. A follower that only its leader does not hear now stays awake meanwhile.

**Tests.** `TestAQuiescedRangeReplacesALeaderThatHearsNothing` in `internal/store`.

**Second reader.** With the firewall rule on real processes, the idle range served again within 7 s. A
follower that wakes only asks for a pre-vote, and a deaf leader passes no quorum check, so no stale read
follows. Nothing was found.

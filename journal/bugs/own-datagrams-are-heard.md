# own-datagrams-are-heard: a client took its own requests for answers, and got no timestamp

**Status:** fixed.

**Found by** a repeat of the unit tests on crowded cores, by a model.

**What it takes.** No TLS, a frontend's address on the client's own host that carries only TCP, as a forwarded port does, and a client whose UDP socket happens to get the same port number.

**How it showed.** `TestALoopWithADeadlineForEachTryGetsItsTurn` waited 60 s for a timestamp from the stand-in cluster, which has no UDP socket. It did so once more in 3,000 runs, and not in the next 9,000.

**Wrong guesses.** A turn that was never given up, and a lost wake-up of the client's alarm. The stacks showed an open session and nothing wrong.

**Cause.** The client sent its datagrams to itself. In plaintext they pass for the session's own, so each showed that datagrams get through, and no request was ever copied to the connection.
With only 40 local ports, 9 of 200 runs hung, each with the two port numbers equal.

**Fix.** A caller's session refuses datagrams of the kinds that only a caller sends. With 40 ports, none of 600 runs hung.

**Cost.** Three comparisons for each datagram.

**Test.** `TestACallersOwnRequestsDoNotShowThatDatagramsGetThrough` in `client/fastlane`.

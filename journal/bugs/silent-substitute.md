# A silent member became everybody's substitute

**Status:** fixed.

**How it showed.** At the peak, requests waited longer when a frozen or killed leader came back than when it failed: 94 to 160 ms, against 65 to 97. No answer was wrong. We logged each send
and answer of the batches that took over 55 ms. Many had gone to the returning member twice in a row.

**Cause.** Two members that carry the whole peak demand pauses of over 20 ms, so gateways send their batches to [a substitute](pausing-relay.md). They chose the member that demanded no pause,
which was the one that answered nobody. The hedge then went to the best standby, which was that member again. Nothing counted against it, so the next batch did the same.

**Fix.** A substitute whose batch is hedged counts as having demanded 20 ms, and the hedge goes elsewhere. The first holds only while the current frontend is prompt, since lateness
says nothing of one member where all have queues.

**Cost.** After one lost packet, a gateway at a relay that demands long pauses sends a batch only every 20 ms, until the substitute answers again.

**Test.** `TestASilentSubstituteCostsOneHedge`. Its longest wait fell from 56 to 26 ms, and the silent member's messages from 35 a second for each gateway to under 3.

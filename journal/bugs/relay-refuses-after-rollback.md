# relay-refuses-after-rollback: a relay went on refusing PD's unwrapped client after all members were rolled back

**Status:** fixed.

**Found by** an independent check, by a model, as a lead.

**How it showed.** Members of 92fad4cc served the client. A relay that had not restarted refused it, and advised a setting that those members lack. This was repeated in simulated time only.

**Cause.** A frontend follows the newest ruling that it has heard, and the answer of an earlier release counts as the oldest.

**Fix.** A relay serves such clients while the last answer of every member is that of an earlier release. It remembers the ruling, which holds again once one member is upgraded.

**What is left.** A member that is down, and last answered with a ruling, keeps the refusal in force until the relay restarts.

**Test.** `TestARelayFollowsTheNewestRulingThatItHasHeard`.

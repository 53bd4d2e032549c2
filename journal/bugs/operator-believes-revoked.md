# operator-believes-revoked: an operator's command goes to a revoked member

**Status:** fixed.

**How it showed.** A member's certificate was revoked, and its thief answered at that member's address. `meridian pause` was given all three
addresses, and both honest members were up. It sent its request to the thief, and reported success. By reading, so would `cert revoke`, `backup` and `status`.

**Found by** a model's second reading of the threat model, on real processes. That page listed this among the things that no server can prevent.
But the two executions differ whenever an honest member is within the command's reach.

**Cause.** A command called the first member that said that it knew a leader, and asked nobody who was revoked.

**Fix.** Under TLS, a command with several addresses first asks each for its list (`revocation.Survey`), and weighs the lists as a gateway does. It goes on
once two names have answered and neither is accused, so one frozen member of three costs no time. Otherwise it waits for all, and at most 2 s.

It does not demand a second word, as a gateway does. An operator needs the commands most when one member is left. The
[threat model](../../docs/threat-model.md#what-a-revocation-cannot-do) has what remains.

**Test.** `TestAnOperatorsCommandDoesNotGoToARevokedMember`, whose mutant is the former code.

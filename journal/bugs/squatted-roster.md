# squatted-roster: a thief kept an honest relay's entry in the roster

**Status:** fixed.

**How it showed.** On real processes. A stolen `relay` certificate announced an honest relay's address while that restarted. From
then on the roster gave the thief's figures for it, and called it overloaded. Gateways choose by those figures. No answer was wrong.

**Found by** a second reader, who [tried the threat model](../runs/threat-model.md).

**Cause.** An address belonged to whichever identity had announced it first, for as long as that went on announcing.

**Fix.** A relay whose certificate names the address's host takes the entry from a relay whose certificate does not.

**Cost.** None. A stolen certificate that names the honest relay's host can still keep the entry until it is revoked.

**Tests.** `TestARelayThatRestartsGetsItsEntryBackFromAThief` in `internal/lab/checks/safety`.

**Second reader.** Read, and its test passed 25 times. No new attack was run. The rule cuts both ways: a stolen certificate that names
a host now takes the entry of a running relay whose own certificate does not name it. The threat model says so.

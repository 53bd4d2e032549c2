# gateway-list-skips-unheard-frontend: `gateway list` left gateways out, and did not say so

**Status:** fixed.

**Found by** [a model's attempt to break it](../runs/breaking-lookups-and-refusals.md), on the real programs. No release had the bug.

**How it showed.** A relay or a follower was cut from the leader alone, and went on serving a gateway. `meridian gateway list` showed three
of the four gateways, with no word of a gap. It did the same beside a frozen relay, whose gateway had the longest wait of all.

**Cause.** The member asked only the frontends that its roster had as running, and named only those that it had asked in vain.
But a frontend loses that place after a second without a report.

**Fix.** The list names such a frontend among those whose gateways are missing. The message no longer takes an old release for the only cause.

**Cost.** A dead relay is named for the 15 minutes that `status` remembers it. Asking it as well would find a few more gateways, but
would make each list wait 3 s beside a dead machine.

**Test.** `TestTheGatewayListNamesAFrontendThatIsNotHeard`.

# last-voter-keeps-old-route: a range that shrank to one replica kept its old route

**Status:** fixed.

**How it showed.** A rule cut a range from three replicas to one, and both removed voters missed their removal. Callers got the old route, and so errors, until `meridian range purge`.

**Cause.** A report must be confirmed by another replica. The last voter has none, so it was believed only if the others said that they had been removed. These two contradicted it for ever.

**Fix.** If the rule for the range asks for one replica, the report of one of its voters that it is alone is taken after 5 s in which the old route has not been reported.

**Cost.** Under such a rule, a thief among the voters can take the route while the range's leader is silent. It could already corrupt that range, as any replica can.

**Tests.** `TestUnderARuleOfOneReplicaTheLastVoterGetsIn` and its mutant. `TestOneEmptyVoterDoesNotLetAnotherClaimToBeAlone` shows that other rules are as strict as before.

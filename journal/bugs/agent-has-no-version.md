# agent-has-no-version: `gateway list` gives the released agent's version as "(devel)"

**Status:** fixed. Neither the agent nor the list had been released.

**Found by** a model, in [a fresh reading of the manual](../runs/fresh-reader-0.3.0.md).

**Cause.** The client took its version from Go's build information. That says "(devel)" for every module of a workspace, and the release archive is built in one.

**Fix.** The client has a constant, which a test ties to the programs' version.

**Cost.** A gateway that is built from a commit between releases no longer reports its pseudo-version, and a release sets its number in one more place.

**Tests.** `TestAGatewayReportsTheReleaseHoweverItWasBuilt` and `TestTheClientNamesThisRelease`.

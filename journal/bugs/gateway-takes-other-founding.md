# gateway-takes-other-founding: a gateway takes a rehearsal that has its cluster's ID

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A cutover had been rehearsed with `init --cluster-id`, and the rehearsal's member still ran. Gateways were given
its address and those of the three real members. With no fault, 17 to 23 of 60 got a timestamp below an earlier one, and new keepers
joined either cluster. Release 0.3.0 has the bug too (19 of 60).

**Cause.** [The seeds' vote](../choosing-a-cluster.md) and the later checks compared IDs alone, and no greeting named the founding.
So all four seeds voted for one cluster, and the first leader to answer was used.

**Fix.** The Welcome, the Opened, route answers, a member's status and every answer to GetMembers name the founding. A vote is for
an ID and a founding, and a process then refuses another founding as it does another ID. So does a member's own frontend. A node
that has a fence takes another founding's leader only if no other answers, and a keeper no longer reports that one to a recovery.

**Options not taken.** A seed that names no founding could count for each founding that is named. But then three real members of
0.3.0 would elect an upgraded rehearsal, and be refused after their own upgrade. So such a vote makes the choice one of the ID
alone. To change only the keeper's report would have hidden its own leader from a recovery whenever the other answered first.

**Cost.** A Welcome and an Opened grow by 8 bytes for a caller that asks, and route answers over HTTP by a header. Nothing changes
in a timestamp's request or answer, so that was not timed. A running gateway now refuses a cluster that is founded again with its
ID, and must be restarted.

**What remains.** Servers of 0.3.0, and relays that started beside one, name no founding. They are never refused for it, and a
process at whose start one votes goes by the ID until it restarts. Lists of revocations, saved routes, calls that a server forwards,
PD's and etcd's own clients and the Python client still go by the ID. That was read, and no test shows it.

**Tests.** `TestGatewayTakesOtherFounding` plays the scene. `TestTheSeedsChooseAmongFoundingsOfOneID`, which has two mutants, and the
others in `client/fastlane/founding_test.go` cover the vote and the greetings. `TestANewNodeJoinsNeitherOfTwoFoundings` covers
nodekit. The keeper's report has no test of its own.

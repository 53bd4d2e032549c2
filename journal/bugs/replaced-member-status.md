# replaced-member-status: a member whose copy leads says that timestamps are refused

**Status:** fixed.

**How it showed.** `meridian-lab torture --duration 14m --seed 9004 --tls --members 5` failed after 814
s, under `clone-member`, in its only run. The copy of a led in a later term, and the other four members
followed it. The old process said that timestamps were refused, which breaks P9.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** This is by reading, and a test of that function agrees. `timestamps` in
`internal/api/health/overview.go` believes the members that follow a leader only if the process of that
name is silent or unverified. The old process answers, and its disk is verified.

**Fix.** The overview says that it is not known, whenever a member follows a leader in a later generation or
term than the process that answered under that name has (`mayFollowACopy`).

**Second reader.** `torture --tls --members 5` passed with three rounds of `clone-member`, on the same seed but
with fewer kinds of fault. The change can only turn "refused" into "not known". Nothing was found.

**Cost.** None.

**Tests.** `TestAReplacedMemberDoesNotSayThatTimestampsAreRefused` in `internal/api/health`. The run of
`torture` that first showed it was not repeated.

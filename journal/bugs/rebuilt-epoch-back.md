# rebuilt-epoch-back: a second rebuild set a key's epoch back

**Status:** fixed.

**How it showed.** Keys were rebuilt by `range recover`, and had version 100002. Later all their nodes
and the members were lost. After `restore` and a second rebuild they had version 100000. Running stock
clients kept their old route, and served none of those keys until they were restarted.

**Found by** a tester, on real processes.

**Cause.** A rebuild leapt from the highest version that a route or a replica showed. With neither, or
with only a replica from before the first rebuild, it leapt from too low.

**Fix.** It leaps from the new range's ID, if that is higher, and skips as many IDs as it leaps. IDs never
go back, since `restore` and `recover` take their floor from the time, so they stay above every version.

**Cost.** Each rebuild uses up 100,000 IDs. A range that is rebuilt after a `restore`, a `recover` or a
power cut has a version as long as an ID.

**Second reader.** The case that showed it now passes on real processes under TLS: running clients were served 1 s
after the second rebuild. By reading, IDs can still be below a version that two rebuilds by release 0.1.0 gave, or that a
thief claimed. That matters only if every route and replica of those keys is then lost, and after a `restore` only
for the thief's.

**Tests.** `TestASecondRebuildLeapsPastAForgottenOne` in `internal/placement/rebuild`.

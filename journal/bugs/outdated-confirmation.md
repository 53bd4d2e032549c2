# outdated-confirmation: a node that had just been shut out could answer a waiting request

**Status:** fixed.

**How it showed.** In [the model of a rebuild](../../spec/rebuild.pml). The coordinator was restored from before
a rebuild, and confirmed an old leader, whose request then waited for the survivor to be accounted for. The
survivor's ban shut that leader out, which is what accounts for the survivor. The leader fetched the list of
nodes, and answered on the earlier confirmation. With two restores, the account was also carried into the next
generation. It has not been seen on real processes, where it needs those steps within a request's 2 s.

**Found by** the model, when it was first run.

**Cause.** The confirmation and the account were taken at different times, and were never true together.

**Fix.** A node takes the account only from a list that shows it to be let in itself (`accountFor` in
`internal/store/witness.go`).

**What failed.** Asking for a new confirmation whenever the account grew. The model then found the second way.

**Cost.** PD's `Store` has one more optional field.

**Second reader.** The model's steps were read against the code. It allows more: a confirmation and a list without
a heartbeat, whereas a node that has sent one is seldom shut out. On real processes, the pair and the survivor returned
together after each of 28 restores, while 16 clients wrote to the pair. It was shut out in 9, waited in the others, and
never answered. The old code was not run, so that does not show the bug itself.

**Tests.** `TestAnAccountDoesNotCountForANodeThatIsRefused` in `internal/store`, and
`rebuild/old-account-for-anyone` in the model.

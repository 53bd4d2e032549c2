# interrupted-recover-strands-group: after an interrupted `recover`, timestamps stopped, and running it again was refused

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** The member that was asked died once the keepers had promised. The other two kept a leader that could renew no roll, and `recover` said that their group was alive.

**Cause.** `checkDead` took any leader for a live group.

**Fix.** An operator may end a group if so many keepers have promised a later generation that the rest cannot settle its rolls (`recovery/stranded.go`).

**Cost.** None.

**Test.** `TestRecoverEndsAGroupWhoseKeepersHavePromisedALaterGeneration`.

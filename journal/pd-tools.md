# Serving the writes of PD's tools

[The compatibility page](../docs/pd-compatibility.md) lists what is served. These were the decisions.

**One implementation.** A PD write is a route in the same table as Meridian's own, and calls the same
function. Rights, forwarding, the audit log and the cross-site defence therefore come with it.

**Confirmations.** `pd-ctl` cannot ask a question, and three `meridian` commands do.

- A drain and a member's removal are served. The leader makes their safety checks, and the question
  only repeats what was typed. One check was in the command and not in the leader: the wait until
  clients know the remaining members. Both paths now use it, and PD's refuses instead of waiting.
- Lowering the replica count is refused, because there the question is the only safeguard.

**Durations.** PD's `scheduler pause` ends by itself, and Meridian's pause does not. Ignoring the delay
would leave the planner paused behind a script's back, so only `halt-scheduling` pauses. Evicting
leaders differs the other way: maintenance ends after an hour, and the answer says so.

**The cluster version** is the lowest among the storage nodes, and not Meridian's release, because TiKV
reads it as a statement about its peers. Unlike PD, Meridian lets an older node join, so it can fall.

**Reflection** serves corrected copies of the descriptors, since those that gogo/protobuf generated
import files under paths that Go's registry does not know.

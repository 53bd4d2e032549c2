# named-leaver-breaks-spread: a lowered rule drops the only replica in a zone

**Status:** fixed.

**Found by** `TestRandomOrders`, in one fresh seed of 300. It has not been tried on real processes.

**How it showed.** A range had four voters when its rule became three, with a spread by zone. It dropped its only replica in one zone, though another zone had two, one of them dead. The dropped one was copied back ten seconds later.

**Cause.** An operator had asked earlier to move that replica, so the removal took it for the leaver. Only a move that had made a copy asked whether the spread still needed its leaver.

**Fix.** A plain removal asks too.

**What is left.** By reading, the record of a request that never ran can still choose the leaver, within the range's next two changes. The removal keeps a healthy majority and the spread.

**Cost.** None was seen.

**Test.** Seed 91276 of `TestRandomOrders`.

/* Can a recovery go by an old roll, if keepers are excused, named, silent or put back?

   roll.pml has the promises and the changes of lists. Here a recovery is one step, and is tried in
   every state with any members and keepers. The log of each of three members is the number of the
   last roll in it. A keeper that is given up may still run, unless it is named as switched off.

   The rules are those of roll/excuse.go, Roll.Judge, and callRoll in package recovery. One keeper of
   five may be silent in any recovery here, which stands for the lists of seven or more. */

#ifndef N
#define N 3
#endif
#ifndef ROLLS
#define ROLLS 3
#endif
#include "sets.pml"

typedef Roll { byte former, keepers, excused };
Roll r[ROLLS + 1];
byte published = 1, settled = 1;
byte storedBy, ackedBy;
byte holds[N], logged[3];
byte gone, off;
bit hasOldMember, hasOldKeeper;

hidden byte n, mayRun, answered, survivors, newest, unheard, knowing;
bit nothingIsMissed = true, someWitnessKnows = true, oldGroupCannotReturn = true;
bit someWitnessTells = true;

#define LATEST r[published]
#define HALF(list) ((COUNT(list) + 1) / 2)
#define MAY_BE_SILENT(list) (COUNT(list) == 5)
#define COUNTED(v, list) ((list) & ~r[v].excused)
#define BOTH(v, TEST, set) (TEST(v, r[v].former, set) && TEST(v, r[v].keepers, set))
#define SETTLES(v, list, set) \
	(COUNT(COUNTED(v, list) & (set)) >= HALF(list) || COVERS(set, COUNTED(v, list)))
#define CAN_LOSE(v, list, set) \
	((COUNTED(v, list) & (set)) == 0 || COUNT(COUNTED(v, list) & ~(set)) > MAY_BE_SILENT(list))
#define SUFFICE(v, list, set) (COUNT(COUNTED(v, list) & ~(set)) <= MAY_BE_SILENT(list) && \
	(COUNTED(v, list) == 0 || !SETTLES(v, list, ALL & ~(set))))
#define SERVE_AFTER_RESTART(v, list, set) \
	(SETTLES(v, list, set) && !SETTLES(v, list, ALL & ~(set)))
#ifdef OLD_NAMES_SUFFICE
#define HEARS_MOST(v, list, set) true
#else
#define HEARS_MOST(v, list, set) (COUNTED(v, list) == 0 || !SETTLES(v, list, ALL & ~(set)))
#endif
#ifdef OLD_OFF_SUFFICES
#define MEMBERS_MAY_RETURN (!hasOldKeeper)
#elif defined(OLD_NAMES_SUFFICE)
#define MEMBERS_MAY_RETURN ((answered & gone) == 0 && !hasOldKeeper)
#else
/* One old keeper is outlasted only if none is given up, as above. */
#define MEMBERS_MAY_RETURN (!(hasOldKeeper && gone != 0) && \
	(BOTH(newest, SUFFICE, answered) || ((answered & gone) == 0 && !hasOldKeeper)))
#endif
#define SHOW(v, list, set) IS_MAJORITY(COUNTED(v, set), list)
/* The last keeper is a `meridian keeper`, and the others are storage nodes. The wait for a witness
   ends if it returns and tells of nothing later, or if the leader removes it unasked. The rules are
   those of SettledRecords in package registry, and of spareNodes in package placement. */
#define WITHOUT_DATA BIT(N - 1)
#ifdef OLD_KEEPER_TELLS_NOTHING
#define TELLING (knowing & ~WITHOUT_DATA)
#else
#define TELLING knowing
#endif
#ifdef OLD_EMPTY_KEEPER_REMOVES
#define REMOVED_UNASKED WITHOUT_DATA
#else
#define REMOVED_UNASKED 0
#endif
#define WAIT_MAY_END COVERS((ALL & ~TELLING) | REMOVED_UNASKED, unheard)

/* The roll is committed on two members, and the other is called laggard. */
inline publish(laggard) {
	published++;
	LATEST.former = r[settled].keepers;
	LATEST.keepers = ALL & ~gone;
	LATEST.excused = (r[published - 1].excused | off) & LATEST.former;
	mayRun = gone & ~off & LATEST.former;
#ifdef NO_CAN_LOSE
	LATEST.excused = LATEST.excused | mayRun;
#else
	WHEN(BOTH(published, CAN_LOSE, mayRun)) LATEST.excused = LATEST.excused | mayRun END;
#endif
	storedBy = 0;
	ackedBy = 7 & ~BIT(laggard);
	logged[(laggard + 1) % 3] = published;
	logged[(laggard + 2) % 3] = published
}

inline tryRecovery() {
	newest = 1;
	knowing = 0;
	for (n : 0 .. 2) { WHEN(HAS(survivors, n)) newest = MAX(newest, logged[n]) END };
	for (n : 0 .. N - 1) { WHEN(HAS(answered, n)) newest = MAX(newest, holds[n]) END };
	for (n : 0 .. N - 1) { knowing = knowing | (holds[n] > newest) << n };
	unheard = COUNTED(newest, r[newest].former | r[newest].keepers) & ~answered;
	if
#ifdef OLD_MOST_KEEPERS
	:: BOTH(newest, SUFFICE, answered) || (COUNT(survivors) >= 2 && BOTH(newest, SHOW, answered)) ->
#elif defined(TRUSTS_BESIDE_NAMED)
	:: BOTH(newest, SUFFICE, answered) || BOTH(newest, SHOW, answered) ->
#else
	:: BOTH(newest, SUFFICE, answered) ->
#endif
		/* A recovery without sound members outlasts an old keeper only if none is given up. */
		REQUIRE(nothingIsMissed, newest >= settled ||
			(hasOldKeeper && gone != 0 && (COUNT(survivors) < 2 || hasOldMember)))
	:: else -> /* The operator names the silent keepers. Ranges wait, and the roll is not trusted. */
		REQUIRE(someWitnessKnows, newest >= settled || hasOldKeeper || (unheard & knowing) != 0);
		REQUIRE(someWitnessTells, newest >= settled || hasOldKeeper || !WAIT_MAY_END)
	fi;
	/* The silent keepers store no promise, and return with the old members. Unless their disks are
	   given up, `recover` goes on only if it hears most keepers. An old disk, or a keeper that was
	   removed and still runs, can defeat that. So unless enough keepers answer, the silent members'
	   disks must be given up too, and then nobody returns. */
	WHEN(BOTH(newest, HEARS_MOST, answered) && MEMBERS_MAY_RETURN)
		REQUIRE(oldGroupCannotReturn, !BOTH(published, SERVE_AFTER_RESTART, ALL & ~answered & ~off))
	END
}

#ifdef NO_WAIT_FOR_MEMBERS
#define MEMBERS_KNOW true
#else
#define MEMBERS_KNOW (ackedBy == 7 || !IS_MAJORITY(LATEST.excused & ~off, LATEST.former))
#endif

#define PUBLISH(m) d_step { published < ROLLS -> publish(m) }
#define CATCH_UP(m) d_step { logged[m] < published -> logged[m] = published; ackedBy = ackedBy | BIT(m) }
#define STORE(k) d_step { \
	HAS(COUNTED(published, LATEST.former | LATEST.keepers), k) && holds[k] < published -> \
	holds[k] = published; storedBy = storedBy | BIT(k) }
/* Names do not matter, so keepers are given up in order. The last one stays. */
#define GIVE_UP d_step { COUNT(gone) < N - 1 -> gone = gone << 1 | 1 }
#define SWITCH_OFF(k) d_step { HAS(gone & ~off, k) -> off = off | BIT(k) }
#define PUT_BACK(k) d_step { \
	!hasOldKeeper && holds[k] > 1 -> hasOldKeeper = true; holds[k] = 1 }

active proctype world() {
	d_step {
		r[1].former = ALL;
		r[1].keepers = ALL;
		for (n : 0 .. N - 1) { holds[n] = 1 };
		for (n : 0 .. 2) { logged[n] = 1 };
		skip
	}
	do
	FOR_RANGE(3, PUBLISH)
	FOR_RANGE(3, CATCH_UP)
	FOR_ANY(STORE)
	:: GIVE_UP
	FOR_ANY(SWITCH_OFF)
	FOR_ANY(PUT_BACK)
	:: d_step { logged[0] > 1 -> hasOldMember = true; logged[0]-- }
	:: d_step { settled < published && BOTH(published, SETTLES, storedBy) && MEMBERS_KNOW ->
		settled = published }
	:: d_step {
		settled > 1 ->
		for (survivors : 0 .. 7) {
			for (answered : 0 .. ALL) { WHEN((answered & off) == 0) tryRecovery() END }
		};
		skip
	}
	od
}

/* The roll (internal/roll): can a recovery miss a horizon that was acted on?

   The log of each generation is one correct copy here, which group.pml justifies. The first
   generation is never stopped, so it stands for an old majority that is only cut off. Each roll has
   a higher horizon than the last, which stands for all that a roll says. A keeper may be sent any
   roll at any later time, and one may be put back to the first roll, forgetting its promises.

   Time is not modelled. A recovery's wait ends the use of every horizon that it has found, except
   in the reserve. The member that recovers is called x. No keeper is excused or named.

   With FULL_DISKS, a keeper that cannot write may show its roll to a recovery, and promise nothing.
   Its disk may have room again at any moment. */

#define N 5
#include "sets.pml"

#ifndef ROLLS
#define ROLLS 4
#endif
#ifndef RECOVERIES
#define RECOVERIES 1
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif

/* The lists of keepers that a leader may choose. */
#define LIST(i) ((i) == 0 -> 7 : ((i) == 1 -> 28 : ALL))
#define HALF(list) ((COUNT(list) + 1) / 2)
#define HAS_HALF(set, list) (COUNT((set) & (list)) >= HALF(list))
#ifdef NO_MARGIN
#define MAY_BE_SILENT(list) (HALF(list) - 1)
#else
#define MAY_BE_SILENT(list) (HALF(list) - 1 - OLD_DISKS)
#endif
#define ENOUGH(set, list) (COUNT((list) & ~(set)) <= MAY_BE_SILENT(list))

typedef Roll {
	byte former;
	byte keepers;
	unsigned generation : 2;
	unsigned horizon : 3;
	unsigned namesX : 1
};
Roll r[ROLLS + 1];
byte published = 1;

typedef Group {
	byte storedBy;             /* The keepers that have answered for the latest roll. */
	unsigned latest : 3;       /* It is 0 until the generation begins. */
	unsigned isSettled : 1;
	unsigned isInherited : 1;
	unsigned floor : 3;
	unsigned limit : 3;
	unsigned needsX : 1        /* The reserve may be used only while x is heard. */
};
Group g[RECOVERIES + 2];

byte holds[N];
byte promised[N];
byte putBack;

/* The recovery that is under way. */
byte next = 2;
byte answered;
byte newest = 1;
bit xHasRecovered;

bit floorCoversEveryHorizon = true;
bit oldGroupHasStopped = true;

#define IS_BEFORE(v, w) (r[v].generation < r[w].generation || \
	(r[v].generation == r[w].generation && (v) < (w)))

#ifdef NO_JOINT
#define SETTLES(set, v) HAS_HALF(set, r[v].keepers)
#else
#define SETTLES(set, v) (HAS_HALF(set, r[v].former) && HAS_HALF(set, r[v].keepers))
#endif
#ifdef NO_FORMER_IN_SURVEY
#define SUFFICES(set, v) ENOUGH(set, r[v].keepers)
#else
#define SUFFICES(set, v) (ENOUGH(set, r[v].former) && ENOUGH(set, r[v].keepers))
#endif
#ifdef NO_PROMISES
#define MAY_STORE(n, v) IS_BEFORE(holds[n], v)
#else
#define MAY_STORE(n, v) (IS_BEFORE(holds[n], v) && r[v].generation >= promised[n])
#endif

#define LAST g[RECOVERIES + 1]

inline check() {
	REQUIRE(floorCoversEveryHorizon,
		(g[2].latest == 0 || g[1].limit <= g[2].floor) &&
		(LAST.latest == 0 || MAX(g[1].limit, g[RECOVERIES].limit) <= LAST.floor));
	REQUIRE(oldGroupHasStopped, !xHasRecovered || g[1].needsX)
}

inline publish(at, list, x) {
	published++;
	r[published].generation = at;
	r[published].horizon = published;
	r[published].namesX = x;
	r[published].keepers = LIST(list);
#ifdef NO_SETTLED_FORMER
	r[published].former = r[g[at].latest].keepers;
#else
	r[published].former = (g[at].isSettled -> r[g[at].latest].keepers : r[g[at].latest].former);
#endif
#ifndef NO_INHERITED_LISTS
	WHEN(g[at].isInherited) r[published].keepers = r[g[at].latest].keepers END;
#endif
	g[at].latest = published;
	g[at].isSettled = false;
	g[at].storedBy = 0;
#ifndef NO_MEMBERS_AT_PUBLISHING
	g[at].needsX = g[at].needsX | x;
#endif
#ifdef NO_SETTLING
	g[at].limit = r[published].horizon;
#endif
	check()
}

#define MAY_PUBLISH(at) (at <= RECOVERIES && g[at].latest != 0 && published < ROLLS)
#ifdef CHANGES_MEMBERS
#define PUBLISH(list) d_step { MAY_PUBLISH(1) -> publish(1, list, 0) } \
	:: d_step { MAY_PUBLISH(1) -> publish(1, list, 1) }
#elif defined(GROWS_AND_SHRINKS)
/* The first generation only grows the list, and the second only shrinks it. */
#define PUBLISH(list) d_step { list == 2 && MAY_PUBLISH(1) && g[1].isSettled -> publish(1, list, 1) } \
	:: d_step { list == 0 && MAY_PUBLISH(2) && published == ROLLS - 1 -> publish(2, list, 1) }
#else
#define PUBLISH(list) d_step { MAY_PUBLISH(1) -> publish(1, list, 1) } \
	:: d_step { MAY_PUBLISH(2) -> publish(2, list, 1) }
#endif

#define SETTLE(at) d_step { \
	at <= RECOVERIES && !g[at].isSettled && r[g[at].latest].generation == at && \
		SETTLES(g[at].storedBy, g[at].latest) -> \
	g[at].isSettled = true; \
	g[at].isInherited = false; \
	g[at].storedBy = 0; \
	g[at].limit = r[g[at].latest].horizon; \
	g[at].needsX = r[g[at].latest].namesX; \
	check() }

#define STORE(n, v) d_step { \
	v <= published && HAS(r[v].former | r[v].keepers, n) && MAY_STORE(n, v) -> \
	holds[n] = v; \
	WHEN(g[r[v].generation].latest == v && !g[r[v].generation].isSettled) \
		g[r[v].generation].storedBy = g[r[v].generation].storedBy | BIT(n) \
	END }
#define STORE_ANY(n) STORE(n, 2) :: STORE(n, 3) :: STORE(n, ROLLS)

#define PUT_BACK(n) d_step { \
	putBack < OLD_DISKS && holds[n] > 1 -> putBack++; holds[n] = 1; promised[n] = 0 }

#define PROMISE(n) d_step { \
	next <= RECOVERIES + 1 && !HAS(answered, n) -> \
	promised[n] = next; \
	answered = answered | BIT(n); \
	WHEN(IS_BEFORE(newest, holds[n])) newest = holds[n] END }

#ifdef FULL_DISKS
#ifdef NO_TRIAL_WRITE
#define COUNTS_UNPROMISED(n) BIT(n)
#else
#define COUNTS_UNPROMISED(n) 0
#endif
#define SHOW(n) d_step { \
	next <= RECOVERIES + 1 && !HAS(answered, n) -> \
	answered = answered | COUNTS_UNPROMISED(n); \
	WHEN(IS_BEFORE(newest, holds[n])) newest = holds[n] END }
#endif

active proctype world() {
	byte n;
	d_step {
		r[1].generation = 1;
		r[1].horizon = 1;
		r[1].former = LIST(0);
		r[1].keepers = LIST(0);
		g[1].latest = 1;
		g[1].isSettled = true;
		g[1].limit = 1;
		for (n : 0 .. N - 1) {
			holds[n] = 1 /* Every recovery has this roll, in its backup. */
		}
		n = 0
	}
	do
	FOR_RANGE(3, PUBLISH)
	:: SETTLE(1)
	:: SETTLE(2)
	FOR_ANY(STORE_ANY)
	FOR_ANY(PUT_BACK)
	FOR_ANY(PROMISE)
#ifdef FULL_DISKS
	FOR_ANY(SHOW)
#endif
	:: d_step {
		next <= RECOVERIES + 1 && SUFFICES(answered, newest) ->
		g[next].latest = newest;
		g[next].isInherited = true;
		g[next].floor = r[newest].horizon;
		/* Its limit stays 0, since it hands nothing out until it has settled a roll. */
#ifdef NO_FIRST_SETTLING
		g[next].limit = g[next].floor + (next == 2);
#endif
		/* If the roll does not name x, the operator must name the old members. */
		WHEN(next == 2 && r[newest].namesX) xHasRecovered = true END;
#ifndef CHANGES_MEMBERS
		xHasRecovered = false;
#endif
		next++;
		answered = 0;
		newest = 1;
		check()
	}
	od
}

/* `meridian init`, run on any members at any times, while a minority of the disks is wiped.

   At most one cluster may ever serve. And once the faults stop, a founding that any disk remembers
   must complete without another command. A regroup is one step, as in group.pml.

   With LATE_EVIDENCE, a member may also copy a founding log that no disk has any more. That must
   not found a second cluster, but README.md describes how it can leave a founding stuck. */

#include "sets.pml"

#define CLUSTERS 2
#define MINORITY ((N - 1) / 2)

#define EMPTY 0
#define COPIED 1   /* It has a founding log, under which nobody votes. */
#define PROMISED 2 /* It has accepted a regroup on that log, and stored the term. */
#define ADMITTED 3

byte stage[N];
byte cluster[N];
byte sawEmpty[N]; /* For an empty member, those that have been empty since it started. */
byte begun;       /* The clusters that init has named. Their random numbers come in any order. */
byte onDisks;     /* The clusters of which some member has a founding log. */
byte invited;     /* The members whose present voter IDs the last regroup lists. */
byte invitedTo;   /* The cluster of that regroup. */
byte damaged;
byte served;

bit oneCluster = true;
bit foundingCompletes = true;

byte k, best, same, set;

#define RANK(j) ((stage[j] > COPIED -> stage[j] : 0) * 4 + cluster[j])

inline setDisk(j, newStage, newCluster) {
	cluster[j] = newCluster;
	stage[j] = newStage;
	invited = invited & ~BIT(j)
}

inline wipe(j) {
	d_step {
		stage[j] != EMPTY && COUNT(damaged | BIT(j)) <= MINORITY ->
		printf("%d is wiped\n", j);
		damaged = damaged | BIT(j);
		setDisk(j, EMPTY, 0)
	}
}

inline reboot(j) {
	d_step { HAS(invited, j) -> printf("%d reboots\n", j); invited = invited & ~BIT(j) }
}

#ifdef NO_ALL_EMPTY
#define MAY_FOUND(j) (stage[j] == EMPTY)
#else
#define MAY_FOUND(j) (sawEmpty[j] == ALL)
#endif
inline found(j, c) {
	d_step {
		MAY_FOUND(j) && !HAS(begun, c) ->
		printf("init gives %d the founding log of cluster %d\n", j, c);
		begun = begun | BIT(c);
		setDisk(j, COPIED, c)
	}
}
#define foundFirst(j) found(j, 1)
#define foundSecond(j) found(j, 2)

/* Under the old rules, an empty member whose --peers listed only itself founded a cluster. */
inline foundAlone(j) {
	d_step {
		stage[j] == EMPTY && served != 0 ->
		printf("%d lists only itself, founds a cluster, and serves\n", j);
		REQUIRE(oneCluster, false)
	}
}

#ifdef LATE_EVIDENCE
#define MAY_COPY(c) HAS(begun, c)
#else
#define MAY_COPY(c) HAS(onDisks, c)
#endif
inline copy(j, c) {
	d_step {
		stage[j] <= COPIED && cluster[j] < c && MAY_COPY(c) ->
		printf("%d copies the founding log of cluster %d\n", j, c);
		setDisk(j, COPIED, c)
	}
}
#define copyFirst(j) copy(j, 1)
#define copySecond(j) copy(j, 2)

/* findBest leaves the best log's member in best, and the members of its cluster in same. */
inline findBest() {
	for (k : 0 .. N - 1) { WHEN(RANK(k) > RANK(best)) best = k END };
	for (k : 0 .. N - 1) {
		WHEN(stage[k] != EMPTY && cluster[k] == cluster[best]) same = same | BIT(k) END
	}
}

#ifdef NO_COPY_ON_ALL
#define ALL_HAVE_COPIES true
#else
#define ALL_HAVE_COPIES (same == ALL)
#endif
#define MAY_REGROUP \
	((stage[best] == COPIED && ALL_HAVE_COPIES) || (stage[best] > COPIED && IS_MAJORITY(same, ALL)))

/* The members in a set accept, and store the term if they have that founding log. Only if all
   accept is the regroup complete. */
inline regroup(acceptors) {
	findBest();
	WHEN(MAY_REGROUP)
		printf("the set %d accepts a regroup of cluster %d\n", acceptors, cluster[best]);
		for (k : 0 .. N - 1) {
			WHEN(HAS(acceptors & same, k) && stage[k] == COPIED) stage[k] = PROMISED END
		};
		invited = invited & ~acceptors;
		WHEN(acceptors == ALL)
			invited = ALL;
			invitedTo = cluster[best]
		END
	END
}
#define acceptAlone(j) d_step { regroup(BIT(j)); skip }

inline admit(j) {
	d_step {
		HAS(invited, j) ->
		printf("%d is admitted to cluster %d\n", j, invitedTo);
		setDisk(j, ADMITTED, invitedTo);
		damaged = damaged & ~BIT(j);
		for (k : 0 .. N - 1) {
			WHEN(stage[k] == ADMITTED && cluster[k] == invitedTo) set = set | BIT(k) END
		};
		WHEN(IS_MAJORITY(set, ALL))
			REQUIRE(oneCluster, served == 0 || served == invitedTo);
			served = invitedTo
		END;
		skip
	}
}

/* With no more faults, every member copies the best founding log, and then they regroup. But a log
   with a promise is not copied, so a majority must have it already. */
inline finish() {
	d_step {
		printf("the faults stop\n");
		findBest();
		REQUIRE(foundingCompletes, stage[best] <= COPIED || IS_MAJORITY(same, ALL))
	}
}

inline finishStep() {
	d_step {
		set = 0;
		onDisks = 0;
		for (k : 0 .. N - 1) {
			WHEN(stage[k] == EMPTY) set = set | BIT(k) END;
			WHEN(stage[k] == COPIED) onDisks = onDisks | BIT(cluster[k]) END
		};
		for (k : 0 .. N - 1) { sawEmpty[k] = (stage[k] == EMPTY -> sawEmpty[k] | set : 0) };
		k = 0; best = 0; same = 0; set = 0
	}
}

active proctype group() {
	finishStep();
	do
	:: atomic {
		if
		FOR_ANY(wipe)
		FOR_ANY(reboot)
		FOR_ANY(foundFirst)
		FOR_ANY(foundSecond)
#ifdef OLD_SERVE_FOUNDS
		FOR_ANY(foundAlone)
#endif
		FOR_ANY(copyFirst)
		FOR_ANY(copySecond)
		FOR_ANY(acceptAlone)
		:: d_step { regroup(ALL); skip }
		FOR_ANY(admit)
#ifndef SAFETY_ONLY
		:: finish()
#endif
		fi;
		finishStep()
	}
	od
}

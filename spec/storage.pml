/*
 * One range on N storage nodes, of which the first DAMAGED can be restarted on any disk that they
 * ever had, on either of two machines, and twice at once. storage.md maps this to the code.
 *
 * Raft is reduced to what it promises while no replica forgets and no replica is two processes:
 * a majority agrees on the newest write that any of them holds, and adds the next. The model
 * asserts that this newest write is always the last one that was acknowledged.
 */

#ifndef N
#define N 3
#endif
#ifndef DAMAGED
#define DAMAGED 1
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifndef STARTS
#define STARTS 3
#endif
#ifndef RESTORES
#define RESTORES 0
#endif
#ifdef SPLIT /* A split makes a replica as a copy does, but asks nobody. */
#define JOIN
#define NO_CONFIRM
#define NO_WAIT_FOR_VOTER_COPY
#endif
#ifndef REPLACEMENTS
#define REPLACEMENTS 0
#endif

/* Process p runs node p, and process N is a second one for node 0. */
#define CLONE N
#define PROCESSES (N + 1)
#define nodeOf(p) ((p) % N)
#define isDamaged(p) (nodeOf(p) < DAMAGED)
#define bit(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define count(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define MAJORITY (N / 2 + 1)
#define othersOf(p) ((bit(N) - 1) & ~bit(nodeOf(p)))

/* An incarnation is a generation and a number, packed so that they compare in that order. */
#define NUMBERS 16
#define generationOf(incarnation) ((incarnation) / NUMBERS)

typedef Disk {
	bool hasReplica;
	byte newest;          /* The newest write that it holds. */
	byte incarnation;     /* The last that ran on it. */
	bool wasUnverified;
	byte attestedBy;      /* The nodes that have attested since the last unverified start. */
	byte older;           /* The nodes whose replicas are older than that start, its own too. */
	byte yetToReply;      /* The voters whose last entries it has yet to ask for. */
	byte advance;         /* The nodes that have attested in advance to the last run, */
	byte advanceFor;      /* and the generation for which they did. */
	byte barrier;         /* The generation before which it meets no new process of node 0. */
	byte fence[DAMAGED];  /* The highest incarnation that it has met, of each damaged node. */
	byte stamp[DAMAGED]   /* The newest write that each damaged node has shown it. */
}

/* End says where a run ended. The coordinator and each machine's rollback marker hold one. */
typedef End {
	byte incarnation;
	byte newest
}

#define SNAPSHOT(node) (PROCESSES + (node))
#define BLANK (PROCESSES + DAMAGED)
Disk disk[BLANK + 1];
byte running;                 /* A set of processes. */
byte linked[PROCESSES];       /* The processes with which each has finished a handshake. */
bit machine[PROCESSES];
End marker[2 * DAMAGED];
#define markerOf(p) marker[2 * nodeOf(p) + machine[p]]

byte generation;
byte granted[DAMAGED];
End cleanEnd[DAMAGED];
/* The coordinator's backup holds only node 0's record. */
byte backupGranted;
End backupCleanEnd;

/* With -DJOIN, node 0 starts outside the range, and its replica is added and promoted. */
#define ABSENT 0
#define LEARNER 1
#define VOTER 2
byte role = VOTER;
#define roleOf(p) (nodeOf(p) == 0 -> role : VOTER)

byte acknowledged;
byte starts;
#define mayStartAgain (starts < STARTS)
/* To keep DAMAGED=2 small: no clones, one snapshot from before all writes, and no trusted start. */
#ifdef ROLLBACKS_ONLY
#define keepsEnds false
#else
#define keepsEnds mayStartAgain
#endif
byte restores;
byte replacements;

/* These are scratch space inside one step, and no part of the state. */
hidden byte i, j, found, trusted, inherits, allowed, writeSurvives, restartWaited;

inline copyDisk(to, from) {
	for (i : 0 .. DAMAGED - 1) {
		disk[to].fence[i] = disk[from].fence[i];
		disk[to].stamp[i] = disk[from].stamp[i]
	}
	disk[to].hasReplica = disk[from].hasReplica;
	disk[to].newest = disk[from].newest;
	disk[to].incarnation = disk[from].incarnation;
	disk[to].wasUnverified = disk[from].wasUnverified;
	disk[to].attestedBy = disk[from].attestedBy;
	disk[to].advance = disk[from].advance;
	disk[to].advanceFor = disk[from].advanceFor;
	disk[to].barrier = disk[from].barrier;
	disk[to].yetToReply = disk[from].yetToReply;
	disk[to].older = disk[from].older
}

inline stop(p) {
	for (i : 0 .. PROCESSES - 1) {
		linked[i] = linked[i] & ~bit(p)
	}
	linked[p] = 0;
	machine[p] = 0;
	running = running & ~bit(p)
}

inline moveMarker(p) {
	if
	:: isDamaged(p) && keepsEnds ->
		markerOf(p).incarnation = disk[p].incarnation;
		markerOf(p).newest = disk[p].newest
	:: else
	fi
}

/* What only a later start would read is cleared after the last one, which saves many states. */
inline forgetThePast() {
	for (j : 0 .. PROCESSES + DAMAGED - 1) {
		if
		:: j >= PROCESSES || !has(running, j) -> copyDisk(j, BLANK)
		:: else
		fi
	}
	for (j : 0 .. 2 * DAMAGED - 1) {
		marker[j].incarnation = 0;
		marker[j].newest = 0
	}
	backupCleanEnd.incarnation = 0;
	backupCleanEnd.newest = 0;
	machine[0] = 0;
	machine[CLONE] = 0
}

/* Continuity: a start is trusted if the last run ended, and did so on this very disk. */

#define twin(p) (CLONE - (p))
#define twinRunsHere(p) (nodeOf(p) == 0 && has(running, twin(p)) && machine[twin(p)] == machine[p])

#ifdef NO_LAST_WRITE_CHECK
#define endedOn(end, p) (end.incarnation == disk[p].incarnation)
#else
#define endedOn(end, p) (end.incarnation == disk[p].incarnation && end.newest == disk[p].newest)
#endif

#ifdef NO_MARKER_LOCK
#define markerIsFree(p) true
#else
#define markerIsFree(p) (!twinRunsHere(p))
#endif

#ifdef NO_LAST_RUN_CHECK
#define wasLastRun(p) true
#else
#define wasLastRun(p) (granted[nodeOf(p)] == disk[p].incarnation)
#endif

#ifdef NO_GENERATION_CHECK
#define inThisGeneration(p) true
#else
#define inThisGeneration(p) (generationOf(granted[nodeOf(p)]) == generation)
#endif

#ifdef NO_FIRST_GRANT_CHECK
#define isFirstGrant(p) true
#else
#define isFirstGrant(p) (generationOf(granted[nodeOf(p)]) != generation)
#endif

#ifdef NO_ADVANCE_GENERATION_CHECK
#define advanceIsCurrent(p) true
#else
#define advanceIsCurrent(p) (disk[p].advanceFor == generation)
#endif

inline start(p) {
	inherits = isFirstGrant(p) && advanceIsCurrent(p) &&
		(endedOn(cleanEnd[nodeOf(p)], p) || (endedOn(markerOf(p), p) && markerIsFree(p)));
	trusted = wasLastRun(p) && inThisGeneration(p) &&
		(endedOn(cleanEnd[nodeOf(p)], p) || (endedOn(markerOf(p), p) && markerIsFree(p)));
#ifdef NO_GRANT
	disk[p].incarnation++;
#else
	found = (disk[p].incarnation > granted[nodeOf(p)] -> disk[p].incarnation : granted[nodeOf(p)]);
	disk[p].incarnation = generation * NUMBERS + found % NUMBERS + 1;
#endif
	granted[nodeOf(p)] = disk[p].incarnation;
	printf("process %d starts on machine %d with write %d, as incarnation %d; trusted: %d\n",
		p, machine[p], disk[p].newest, disk[p].incarnation, trusted);
#ifndef NO_LAST_RUN_CHECK
	cleanEnd[nodeOf(p)].incarnation = 0;
	cleanEnd[nodeOf(p)].newest = 0;
#endif
	if
	:: !trusted ->
		disk[p].wasUnverified = true;
		disk[p].attestedBy = (inherits -> disk[p].advance : 0);
#if N >= 4 && !defined(NO_LOG_RECOVERY)
		disk[p].yetToReply = (roleOf(p) == ABSENT -> 0 : othersOf(p));
#ifdef NO_LATER_VOTERS /* It asks only the voters of the list that its snapshot has. */
		disk[p].yetToReply = disk[p].yetToReply & ~(replacements > 0 -> bit(N - 1) : 0);
#endif
#endif
		disk[p].older = othersOf(p) | (roleOf(p) == ABSENT -> 0 : bit(nodeOf(p)))
	:: else
	fi;
	disk[p].advance = 0;
	disk[p].advanceFor = 0;
#ifdef FORGET_UNVERIFIED_START
	disk[p].wasUnverified = disk[p].wasUnverified && disk[p].hasReplica;
#endif
	moveMarker(p);
	running = running | bit(p);
	starts++;
	if
	:: !mayStartAgain -> forgetThePast()
	:: else
	fi
}

/* The handshake: q fences all earlier incarnations, and then says what it remembers. */

#define isBehindBarrier(p, q) (nodeOf(p) == 0 && disk[p].incarnation != disk[q].fence[0] && \
	generationOf(disk[p].incarnation) < disk[q].barrier)
#ifdef NO_FENCE
#define isFenced(p, q) false
#else
#define isFenced(p, q) (disk[p].incarnation < disk[q].fence[nodeOf(p)] || isBehindBarrier(p, q))
#endif

#ifdef NO_STAMPS
#define isExposed(p, q) false
#else
#define isExposed(p, q) (disk[p].newest < disk[q].stamp[nodeOf(p)])
#endif

inline handshake(p, q) {
	printf("process %d shakes hands with process %d\n", p, q);
	disk[q].fence[nodeOf(p)] = disk[p].incarnation;
	if
	:: isExposed(p, q) -> stop(p)
	:: else ->
		linked[p] = linked[p] | bit(q);
		disk[p].attestedBy = disk[p].attestedBy | bit(nodeOf(q))
	fi
}

/* A process that has outlived its generation asks q to attest for the first start in this one. */
#define mayAskInAdvance(p, q) (nodeOf(p) == 0 && mayStartAgain && has(linked[p], q) && \
	generationOf(disk[p].incarnation) < generation)
inline attestInAdvance(p, q) {
	printf("process %d attests in advance to process %d\n", q, p);
#ifndef NO_BARRIER
	disk[q].barrier = generation;
#endif
	disk[p].advance = (disk[p].advanceFor == generation -> disk[p].advance : 0) | bit(nodeOf(q));
	disk[p].advanceFor = generation
}

#ifdef NO_FENCE_ON_OPEN_CONNECTIONS
#define isHeard(p, q) (!isDamaged(p) || has(linked[p], q))
#else
#define isHeard(p, q) (!isDamaged(p) || (has(linked[p], q) && !isFenced(p, q)))
#endif
#define areLinked(p, q) (nodeOf(p) != nodeOf(q) && isHeard(p, q) && isHeard(q, p))

/* Who must have attested the disk before a replica stops abstaining. */

#define unattestedOf(p) (othersOf(p) & ~disk[p].attestedBy)
#ifdef NO_WAIT_FOR_OLDER_REPLICAS
#define mayHaveForgotten(p) false
#else
#define mayHaveForgotten(p) ((unattestedOf(p) & disk[p].older) != 0)
#endif
#if defined(NO_WAIT_FOR_EVERY_VOTER)
#define mayHaveRival(p) false
#elif defined(A_MAJORITY_IS_ENOUGH) || N % 2 == 0
#define mayHaveRival(p) (1 + count(unattestedOf(p)) >= MAJORITY)
#else
#define mayHaveRival(p) (unattestedOf(p) != 0)
#endif
#define isOlder(p) has(disk[p].older, nodeOf(p))
#ifdef YOUNG_REPLICAS_NEVER_WAIT
#define mustAbstain(p) \
	(disk[p].wasUnverified && isOlder(p) && (mayHaveForgotten(p) || mayHaveRival(p)))
#else
#define mustAbstain(p) \
	(disk[p].wasUnverified && ((isOlder(p) && mayHaveForgotten(p)) || mayHaveRival(p)))
#endif
#define takesPart(p) (has(running, p) && disk[p].hasReplica && roleOf(p) == VOTER && \
	!mustAbstain(p) && disk[p].yetToReply == 0)

/*
 * Once it no longer abstains, a replica of a large range asks each voter for its last entry. The
 * code then refuses to help elect a shorter log, which has the effect of holding that entry.
 */
#define mayRecoverLog(p, q) \
	(has(disk[p].yetToReply, nodeOf(q)) && !mustAbstain(p) && disk[p].hasReplica)
inline recoverLog(p, q) {
	printf("process %d recovers write %d from process %d\n", p, disk[q].newest, q);
	disk[p].yetToReply = disk[p].yetToReply & ~bit(nodeOf(q));
	disk[p].newest = (disk[q].newest > disk[p].newest -> disk[q].newest : disk[p].newest);
	moveMarker(p)
}

/* A copy makes a replica where there was none. */

#define holdsGrant(p) (granted[nodeOf(p)] == disk[p].incarnation)
#ifdef NO_CONFIRM
#define isConfirmed(p) true
#else
#define isConfirmed(p) holdsGrant(p)
#endif
#ifdef NO_WAIT_FOR_VOTER_COPY
#define mayHaveVoted(p) false
#else
#define mayHaveVoted(p) (roleOf(p) == VOTER && disk[p].wasUnverified && unattestedOf(p) != 0)
#endif
#define takesCopy(p) \
	(!disk[p].hasReplica && roleOf(p) != ABSENT && isConfirmed(p) && !mayHaveVoted(p))

/* allow says whether a leader and a set of processes that includes it can commit. */
inline allow(leader, quorum) {
	allowed = has(quorum, leader) && count(quorum) == MAJORITY &&
		!(has(quorum, 0) && has(quorum, CLONE));
	for (i : 0 .. PROCESSES - 1) {
		allowed = allowed &&
			(!has(quorum, i) || (takesPart(i) && (i == leader || areLinked(i, leader))))
	}
}

inline noteStamp(from, to) {
	if
	:: isDamaged(from) && from != to -> disk[to].stamp[nodeOf(from)] = disk[from].newest
	:: else
	fi
}

/* Followers talk only to the leader, so only the leader learns their stamps. */
inline commit(leader, quorum) {
	found = 0;
	for (i : 0 .. PROCESSES - 1) {
		found = (has(quorum, i) && disk[i].newest > found -> disk[i].newest : found)
	}
	printf("process %d leads the set %d, which holds write %d\n", leader, quorum, found);
	writeSurvives = (found == acknowledged);
	assert(writeSurvives);
#ifdef PROBE_CLEAN_REBOOT
	/*
	 * This is meant to fail: node 0 serves after a reboot, though node 1 never heard from it. With
	 * RESTORES, the start must be in a later generation.
	 */
	restartWaited = !(has(quorum, 0) && disk[0].incarnation > 1 + RESTORES * (NUMBERS - 1) &&
		disk[1].fence[0] == 1);
	assert(restartWaited);
#endif
	/* Once the writes are used up this is a read, which also brings the quorum up to date. */
	acknowledged = (acknowledged < WRITES -> acknowledged + 1 : acknowledged);
	for (i : 0 .. PROCESSES - 1) {
		disk[i].newest = (has(quorum, i) -> acknowledged : disk[i].newest)
	}
	for (j : 0 .. PROCESSES - 1) {
		if
		:: has(quorum, j) ->
			noteStamp(j, leader);
			noteStamp(leader, j);
			moveMarker(j)
		:: else
		fi
	}
	skip
}

/* The last node's replica moves to a new node, which has fenced nobody and attested no disk. */
#define NEWCOMER (N - 1)
inline replace(leader) {
	printf("node %d is replaced\n", NEWCOMER);
	replacements++;
	disk[NEWCOMER].newest = acknowledged;
	for (i : 0 .. DAMAGED - 1) {
		disk[NEWCOMER].fence[i] = 0;
		disk[NEWCOMER].stamp[i] = 0
	}
	disk[NEWCOMER].barrier = 0;
	noteStamp(leader, NEWCOMER);
	for (i : 0 .. PROCESSES + DAMAGED - 1) {
		disk[i].attestedBy = disk[i].attestedBy & ~bit(NEWCOMER);
		disk[i].advance = disk[i].advance & ~bit(NEWCOMER);
		disk[i].older = disk[i].older & ~bit(NEWCOMER)
	}
	stop(NEWCOMER);
	running = running | bit(NEWCOMER)
}

#if defined(SCENE_CRASH) || defined(SCENE_SPLIT) || defined(SCENE_MOVE) || defined(SCENE_SHRINK) || \
	defined(SCENE_PROMOTION) || defined(SCENE_RECOVERY)
#include "storage-changes.pml"
#else
/* Each choice is made inside an atomic step, and is forgotten at its end. */
active proctype world() {
	byte p, q, quorum;
	d_step {
		for (i : 0 .. N - 1) {
			disk[i].hasReplica = true;
			disk[i].incarnation = 1;
			running = running | bit(i)
		}
		for (j : 0 .. DAMAGED - 1) {
			granted[j] = 1;
			linked[j] = othersOf(j);
			moveMarker(j);
			for (i : 0 .. N - 1) {
				disk[i].fence[j] = 1
			}
			/* The first snapshot is from before the node had its replica. */
			disk[SNAPSHOT(j)].incarnation = 1;
#ifdef ROLLBACKS_ONLY
			copyDisk(SNAPSHOT(j), j)
#endif
		}
#ifdef JOIN
		role = ABSENT;
		disk[0].hasReplica = false;
#endif
		backupGranted = 1
	}
	do
	:: atomic {
#ifdef ROLLBACKS_ONLY
		select (p : 0 .. N - 1);
#else
		select (p : 0 .. N);
#endif
		if
		:: /* A write or a read, which p leads. */
			takesPart(p) ->
			quorum = bit(p);
			do
			:: q == PROCESSES -> break
			:: q < PROCESSES -> q++
			:: q < PROCESSES && q != p && count(quorum) < MAJORITY ->
				quorum = quorum | bit(q);
				q++
			od;
			skip; /* A break cannot lead straight into a d_step. */
			d_step {
				allow(p, quorum);
				if
				:: allowed -> commit(p, quorum)
				:: else -> quorum = 0
				fi
			}
			if
			:: quorum != 0 && p != NEWCOMER && replacements < REPLACEMENTS -> d_step { replace(p) }
			:: skip
			fi
		:: /* A handshake, a step of log recovery, or a copy of the replica that p's disk lacks. */
			isDamaged(p) && has(running, p) ->
			select (q : 0 .. N);
			skip;
			d_step {
				if
				:: nodeOf(q) == nodeOf(p) || !has(running, q) || isFenced(p, q)
				:: else ->
					if
					:: !has(linked[p], q) -> handshake(p, q)
					:: mayRecoverLog(p, q) && areLinked(p, q) -> recoverLog(p, q)
					:: takesCopy(p) && takesPart(q) && areLinked(p, q) ->
						printf("process %d gets a copy from process %d\n", p, q);
						disk[p].hasReplica = true;
						disk[p].newest = disk[q].newest;
						moveMarker(p)
					:: else
					fi
				fi
			}
		:: /* An attestation in advance. */
			isDamaged(p) && has(running, p) && generation > 0 ->
			select (q : 1 .. N - 1);
			if
			:: mayAskInAdvance(p, q) && !isFenced(p, q) -> d_step { attestInAdvance(p, q) }
			:: else
			fi
		:: /* The range adds a learner on node 0, and promotes it once it has answered. */
			p == 0 && role == ABSENT -> role = LEARNER
		:: nodeOf(p) == 0 && role == LEARNER && disk[p].hasReplica && areLinked(p, 1) ->
			role = VOTER
		:: /* A crash. */
			isDamaged(p) && has(running, p) && mayStartAgain -> d_step { stop(p) }
		:: /* A clean shutdown, which the coordinator records unless it knows a later incarnation. */
			isDamaged(p) && has(running, p) && granted[nodeOf(p)] <= disk[p].incarnation &&
				keepsEnds ->
			d_step {
				stop(p);
				granted[nodeOf(p)] = disk[p].incarnation;
				cleanEnd[nodeOf(p)].incarnation = disk[p].incarnation;
				cleanEnd[nodeOf(p)].newest = disk[p].newest
			}
		:: /* A snapshot, of a running node or a stopped one. */
			isDamaged(p) && disk[p].incarnation != 0 && keepsEnds ->
			d_step { copyDisk(SNAPSHOT(nodeOf(p)), p) }
		:: /* A start, on its own disk or on the snapshot, on either machine, rebooted or not. */
			isDamaged(p) && !has(running, p) && mayStartAgain ->
			if
			:: disk[p].incarnation != 0
			:: d_step { copyDisk(p, SNAPSHOT(nodeOf(p))) }
			fi;
			if
			:: machine[p] = 0
			:: keepsEnds -> machine[p] = 1
			fi;
			if
			:: !twinRunsHere(p) ->
				markerOf(p).incarnation = 0;
				markerOf(p).newest = 0
#ifndef PROBE_CLEAN_REBOOT
			:: skip
#endif
			:: else
			fi;
			d_step { start(p) }
#ifdef NO_DURABLE_FENCE
		:: /* An intact node restarts, and forgets whom it has fenced. */
			!isDamaged(p) -> disk[p].fence[0] = 0
#endif
		:: /* The coordinator is backed up, or is restored or recovered from an old log. */
			p == 0 && restores < RESTORES && mayStartAgain ->
			if
			:: backupGranted = granted[0];
				backupCleanEnd.incarnation = cleanEnd[0].incarnation;
				backupCleanEnd.newest = cleanEnd[0].newest
			:: restores++;
				generation++;
				granted[0] = backupGranted;
				cleanEnd[0].incarnation = backupCleanEnd.incarnation;
				cleanEnd[0].newest = backupCleanEnd.newest
			fi
		:: skip
		fi;
		p = 0;
		q = 0;
		quorum = 0
	}
	od
}
#endif

/* `meridian range recover`, mixed with runs of `meridian restore`.

   Nodes 0 to 2 hold a range, which node 0 leads, and node 3 holds nothing. Any of the three may be
   given up while it is only cut off. The question is whether the old group can answer a request
   that arrived after a new range was made of its keys.

   Whatever only takes options from the old group is left out: nodes that die or restart, and the
   bans and seals of an attempt that is interrupted. So an attempt is one step, and a lease ends as
   late as it can, which is when that attempt has waited for it.

   The request is a write whose timestamp lies within the old lease, unless TIMESTAMPS gives it a
   later one, or none. The leader has no notaries, as at format level 1, unless NOTARIES is set. */

#define N 4
#include "sets.pml"

#define OLD_NODES 7
#define PEERS 6
#define SPARE 3

#ifndef RESTORES
#define RESTORES 1
#endif
/* The steady clocks of these nodes may stand still, so that they never see their leases end. */
#ifndef SUSPENDED
#define SUSPENDED 0
#endif
/* The operator never gives up these nodes. */
#ifndef SPARED
#define SPARED 0
#endif

/* What the members' log says of the storage nodes. */
typedef Log {
	unsigned recorded : 4;
	unsigned gone : 3;
	unsigned shutOut : 3;
	unsigned refusesUnknown : 1
};
Log log;
byte generation = 1;
byte heard, settled; /* In this generation. A settled node's bans have all taken effect. */
byte reached;        /* These answered the restore that began it. */

/* What each node has on its disk. A roll is kept as the nodes that it leaves out. */
byte bans[N], leftOut[N];
byte sealed;

/* What the old nodes have in memory. */
byte leased = OLD_NODES;         /* By the oracle's time, which is the true one. */
byte believesLeased = OLD_NODES; /* By each node's own clock. */

/* What the leader of the range has in memory. */
byte known = 1;      /* The latest generation that it has heard of. */
byte listed = PEERS; /* These count as accounted for in that generation. */
byte listedNow;      /* And these in the latest one. */
byte carried, answeredInGeneration;
bit outlasted;       /* Its lease had not ended when the latest generation began. */
byte probed;         /* These have answered a probe since the request arrived. */
bit confirmed;       /* So has the coordinator. */
bit hasArrived;

byte tookPart; /* The live nodes of the attempt that has sent its order. */
bit rebuilt;
#ifdef NOTARIES
byte orderedIn; /* The generation of that attempt. */
#endif

bit oneGroupServes = true;

byte k;

#define LIVE (log.recorded & ~log.gone)
#define LOST (OLD_NODES & ~LIVE)
#ifdef OLD_NO_ROLL
#define ACCUSED_BY(j) bans[j]
#else
#define ACCUSED_BY(j) (bans[j] | leftOut[j])
#endif
#define ARE_LINKED(i, j) (!HAS(bans[i], j) && !HAS(bans[j], i))
#define IS_LET_IN(j) (!HAS(log.gone | log.shutOut, j))

/* The coordinator and the nodes. */

inline enterGeneration() {
	WHEN(known < generation)
		if
#ifdef NO_LEASE_FOR_CARRYING
		:: true -> carried = listed | answeredInGeneration
#else
#ifdef NO_ORACLE_FOR_CARRYING
		:: HAS(believesLeased, 0) -> carried = listed | answeredInGeneration
#else
		:: HAS(believesLeased, 0) && outlasted -> carried = listed | answeredInGeneration
#endif
		:: else -> carried = 0
#endif
		fi;
		known = generation;
		listed = listedNow;
		answeredInGeneration = 0;
		outlasted = false
	END
}

inline register(j) {
	d_step {
		!HAS(log.recorded, j) && !log.refusesUnknown ->
		printf("%d registers\n", j);
		log.recorded = log.recorded | BIT(j);
		for (k : 0 .. N - 1) {
			WHEN(HAS((heard | reached) & ~log.gone, k) && HAS(ACCUSED_BY(k), j))
				log.shutOut = log.shutOut | BIT(j)
			END
		};
		skip
	}
}

inline heartbeat(j) {
	d_step {
		HAS(log.recorded, j) && IS_LET_IN(j) ->
		printf("generation %d accepts a heartbeat of %d\n", generation, j);
		WHEN(generation > 1) heard = heard | BIT(j) END;
		WHEN(j == 0) enterGeneration() END;
		leased = leased | (BIT(j) & OLD_NODES);
		believesLeased = believesLeased | leased
	}
}

inline actOnBans(j) {
	d_step {
		HAS(heard, j) && !HAS(log.gone, j) ->
		printf("the coordinator acts on the bans of %d\n", j);
#ifndef NO_SHUTTING_OUT
		log.shutOut = log.shutOut | (ACCUSED_BY(j) & log.recorded & ~heard & ~log.gone);
#endif
#if defined(NO_PENDING_BANS) || defined(NO_SHUTTING_OUT)
		settled = settled | (BIT(j) & OLD_NODES)
#else
		WHEN(COVERS(log.gone | log.shutOut, bans[j] & log.recorded))
			settled = settled | (BIT(j) & OLD_NODES)
		END
#endif
	}
}

/* A request. One that arrives before the new range is made can show nothing. */

inline arrive() {
	d_step {
		rebuilt && !hasArrived ->
		printf("a request arrives\n");
		hasArrived = true
	}
}

#ifdef NO_FRESH_EVIDENCE
#define COUNTS true
#else
#define COUNTS hasArrived
#endif
#ifdef NO_LEASE_FOR_PROBES
#define ANSWERS_PROBES(j) true
#else
#define ANSWERS_PROBES(j) HAS(believesLeased, j)
#endif
inline answerProbe(j) {
	d_step {
		j != 0 && ARE_LINKED(0, j) && ANSWERS_PROBES(j) ->
		printf("%d answers a probe\n", j);
		WHEN(COUNTS) probed = probed | BIT(j) END;
		WHEN(known > 1) answeredInGeneration = answeredInGeneration | BIT(j) END
	}
}

/* With OUTSIDER the leader knows of node 3, and needs its word too. Otherwise that is a node which
   joined after the leader's last list. */
#ifdef OUTSIDER
#define NEEDED (PEERS | BIT(SPARE))
#else
#define NEEDED PEERS
#endif
inline answerAsOutsider() {
	d_step {
		HAS(NEEDED, SPARE) && ARE_LINKED(0, SPARE) && COUNTS ->
		printf("%d answers a probe\n", SPARE);
		probed = probed | BIT(SPARE)
	}
}

inline confirm() {
	d_step {
		HAS(log.recorded, 0) && IS_LET_IN(0) ->
		printf("the coordinator confirms 0\n");
		enterGeneration();
		confirmed = COUNTS
	}
}

#ifdef OLD_ACCOUNT_FOR_ANYONE
#define TAKES_ACCOUNT true
#else
#define TAKES_ACCOUNT (HAS(log.recorded, 0) && IS_LET_IN(0))
#endif
inline listNodes() {
	d_step {
		generation > 1 ->
		listed = (TAKES_ACCOUNT -> log.recorded & PEERS : 0);
		listedNow = listed & (settled | log.gone);
		listed = (known == 1 -> PEERS : listedNow | (listed & carried));
		printf("0 fetches the list, and takes the set %d as accounted for\n", listed)
	}
}

#define FOLLOWS(j) (!HAS(sealed, j) && ARE_LINKED(0, j))
#define HAS_MAJORITY (!HAS(sealed, 0) && (FOLLOWS(1) || FOLLOWS(2)))
#ifdef OLD_NO_WITNESSES
#define ARE_ACCOUNTED_FOR true
#else
#define ARE_ACCOUNTED_FOR COVERS(listed | answeredInGeneration, PEERS)
#endif
#ifdef TIMESTAMPS
#define HOLDS_LEASE HAS(believesLeased & leased, 0)
#else
#define HOLDS_LEASE HAS(believesLeased, 0)
#endif
#ifdef NO_BAN_CHECK
#define PASSES_BAN_CHECK HOLDS_LEASE
#elif defined(NOTARIES)
/* bancheck.pml shows that the leader's notaries do not answer after a rebuild. But once it has heard
   of a later generation, that may have given it any others. */
#define HAS_ROUND (known > orderedIn)
#ifdef NO_WITNESSES_BESIDE_NOTARIES
#define PASSES_BAN_CHECK (HAS_ROUND && (confirmed -> ARE_ACCOUNTED_FOR : (HOLDS_LEASE && probed)))
#else
#define PASSES_BAN_CHECK (HAS_ROUND && ARE_ACCOUNTED_FOR && (confirmed || (HOLDS_LEASE && probed)))
#endif
#else
#define PASSES_BAN_CHECK (confirmed -> ARE_ACCOUNTED_FOR : (HOLDS_LEASE && probed == NEEDED))
#endif
inline answer() {
	d_step {
		hasArrived && HAS_MAJORITY && PASSES_BAN_CHECK ->
		printf("the old group answers\n");
		REQUIRE(oneGroupServes, false)
	}
}

/* The rebuild. */

/* This is `meridian node remove` too. Once a node has taken part in a rebuild, to give it up is to
   lose a witness, which the model assumes not to happen. */
#ifdef UNNAMED
#define MAY_BE_LOST(j) false /* Only nodes that a restore has forgotten are lost. */
#elif defined(WITNESS_GIVEN_UP)
#define MAY_BE_LOST(j) (!HAS(SPARED, j))
#else
#define MAY_BE_LOST(j) (!HAS(SPARED | tookPart, j))
#endif
inline giveUp(j) {
	d_step {
		!HAS(log.gone, j) && MAY_BE_LOST(j) ->
		printf("%d is given up\n", j);
		log.recorded = log.recorded | BIT(j);
		log.gone = log.gone | BIT(j);
		log.shutOut = log.shutOut & ~BIT(j)
	}
}

/* A live node's peers must have records, or be named as lost, which gives them one. */
#define PEERS_ARE_NAMED (COVERS(log.gone, log.recorded & OLD_NODES) || log.recorded == ALL)
#ifdef OLD_SHUT_OUT_TAKE_PART
#define NONE_IS_SHUT_OUT true
#else
#define NONE_IS_SHUT_OUT (log.shutOut == 0)
#endif
#define MAY_ATTEMPT (PEERS_ARE_NAMED && NONE_IS_SHUT_OUT)

inline banTheLost() {
#ifndef NO_GIVING_UP_UNKNOWN
	log.refusesUnknown = true;
#endif
	for (k : 0 .. N - 1) {
		WHEN(HAS(LIVE, k))
#ifndef NO_BANS
			bans[k] = bans[k] | log.gone;
#endif
			leftOut[k] = LOST
		END
	}
}

inline rebuild() {
	d_step {
		MAY_ATTEMPT && tookPart == 0 && COVERS(LIVE, SPARED) ->
		printf("the set %d takes part in a rebuild, whose order is sent\n", LIVE);
		banTheLost();
#ifndef NO_WAIT
		leased = leased & ~LOST;
		believesLeased = believesLeased & (SUSPENDED | ~LOST);
#endif
#ifndef NO_SEALS
		sealed = LIVE;
#endif
#ifdef NOTARIES
		orderedIn = generation;
#endif
		tookPart = LIVE
	}
}

inline rebuildOtherKeys() {
	d_step {
		MAY_ATTEMPT && tookPart != 0 ->
		printf("the set %d takes part in a rebuild of other keys\n", LIVE);
		banTheLost();
		skip
	}
}

/* The order may arrive after a restore. */
inline makeRange() {
	d_step {
		tookPart != 0 && !rebuilt ->
		printf("the new range is made\n");
		rebuilt = true
	}
}

/* Restores. */

/* If none of the range's own nodes took part, the restore must reach another node that did. */
#ifdef NO_WITNESS_ANSWERS
#define HAS_WITNESS(answers) true
#else
#define HAS_WITNESS(answers) ((answers) || tookPart != BIT(SPARE))
#endif

/* A backup is from before the three nodes joined, from before any was given up, or from now. The
   last is what `meridian recover` finds too. */
#define OLDEST 0
#define OLDER 1
#define CURRENT 2

/* With ANY_AGE, one more is taken at any moment, so a newer backup can follow an older one. If it
   lists a node that took part as gone, to restore it is to give up a witness. */
#define TAKEN 3
Log taken;
bit isTaken;
#ifdef WITNESS_GONE_IN_BACKUP
#define KEEPS_WITNESSES true
#else
#define KEEPS_WITNESSES ((taken.gone & tookPart) == 0)
#endif
inline copyLog(to, from) {
	to.recorded = from.recorded;
	to.gone = from.gone;
	to.shutOut = from.shutOut;
	to.refusesUnknown = from.refusesUnknown
}

inline takeBackup() {
	d_step {
		!isTaken && generation <= RESTORES ->
		printf("backup %d is taken\n", TAKEN);
		copyLog(taken, log);
		isTaken = true
	}
}

inline restore(backup, spareAnswers) {
	d_step {
		generation <= RESTORES && HAS_WITNESS(spareAnswers) &&
		(backup != TAKEN || (isTaken && KEEPS_WITNESSES)) ->
		printf("backup %d is restored (node 3 answers: %d)\n", backup, spareAnswers);
		WHEN(backup == TAKEN) copyLog(log, taken) END;
		WHEN(backup < CURRENT)
			log.recorded = (backup == OLDEST -> BIT(SPARE) : ALL);
			log.gone = 0;
			log.shutOut = 0;
			log.refusesUnknown = false
		END;
		reached = spareAnswers << SPARE;
#ifndef NO_SHUTTING_OUT_IN_RESTORE
		WHEN(spareAnswers)
			log.shutOut = log.shutOut | (ACCUSED_BY(SPARE) & log.recorded & ~log.gone)
		END;
#endif
		outlasted = HAS(leased, 0);
		generation++;
		heard = 0;
		listedNow = 0;
		settled = 0
	}
}
#define RESTORE(backup) restore(backup, false) :: restore(backup, true)

#define FOR_OLD(step) FOR_3(step)

init {
	log.recorded = ALL;
	do
	:: atomic {
		if
		FOR_OLD(register)
		FOR_ANY(heartbeat)
		FOR_ANY(actOnBans)
		:: arrive()
		FOR_OLD(answerProbe)
		:: answerAsOutsider()
		:: confirm()
		:: listNodes()
		:: answer()
		FOR_OLD(giveUp)
		:: rebuild()
		:: rebuildOtherKeys()
		:: makeRange()
		FOR_3(RESTORE)
#ifdef ANY_AGE
		:: takeBackup()
		:: RESTORE(TAKEN)
#endif
		fi;
		k = 0
	}
	od
}

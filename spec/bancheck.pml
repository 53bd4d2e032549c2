/* The ban check of a node that has notaries, while its seats change. rebuild.pml adds restores.

   Node 0 leads a range on nodes 0 to 2, and nodes 3 to 5 hold nothing. The operator gives up any set
   of nodes that has node 0, although they may only be suspended with their clocks. The question is
   whether node 0 can answer a request that arrived after a new range was made of its keys.

   A set of seats is a set of nodes, in which 0 stands for the coordinator's log. Only evidence from
   after a request's arrival counts, which rebuild.pml checks, so here a request is one step. */

#define N 6
#include "sets.pml"

#define LOG 1
#define LEADER 1
#define FOLLOWERS 6

#ifndef SEATS
#define SEATS 3
#endif
#ifndef PROPOSALS
#define PROPOSALS 2
#endif
/* The steady clocks of these nodes stand still, so that they never see their leases end. */
#ifndef SUSPENDED
#define SUSPENDED ALL
#endif

typedef Assignment {
	unsigned version : 3;
	unsigned seats : 6;
	unsigned next : 6
};
/* What the log holds, what an answer to a heartbeat carries, and what node 0 obeys. */
Assignment logged, sent, obeyed;
bit agreed;
byte consented; /* The version to which node 0 has last consented. */
byte proposals;

byte lost, switchedOff;
byte banning; /* These nodes do not answer node 0. */
bit rebuilt, hasForgotten;

bit oneGroupServes = true;

byte set;

inline copy(to, from) {
	to.version = from.version;
	to.seats = from.seats;
	to.next = from.next
}

inline chooseSet() {
	set = 0;
	if :: set = set | 1 :: skip fi;
	if :: set = set | 2 :: skip fi;
	if :: set = set | 4 :: skip fi;
	if :: set = set | 8 :: skip fi;
	if :: set = set | 16 :: skip fi;
	if :: set = set | 32 :: skip fi
}

/* A change of seats. */

#ifdef AMENDS_AGREED
#define MAY_PROPOSE true
#else
#define MAY_PROPOSE !agreed
#endif
inline propose() {
	lost == 0 && proposals < PROPOSALS && MAY_PROPOSE ->
	chooseSet();
	WHEN(COUNT(set) == SEATS)
		printf("the seats %d are proposed\n", set);
		proposals++;
		logged.version++;
		logged.next = set
	END
}

inline send() {
	lost == 0 -> copy(sent, logged)
}

/* An answer may arrive after the node has been given up. */
inline adopt() {
	sent.version > obeyed.version ->
	printf("0 adopts version %d\n", sent.version);
	copy(obeyed, sent)
}

/* While it tries its new notaries, it takes the state that the change begins from. */
inline putOff() {
	sent.next != 0 && sent.version - 1 > obeyed.version ->
	printf("0 puts off version %d\n", sent.version);
	obeyed.version = sent.version - 1;
	obeyed.seats = sent.seats;
	obeyed.next = 0
}

inline consent() {
	obeyed.next != 0 && consented != obeyed.version ->
	printf("0 consents to version %d\n", obeyed.version);
#ifdef LEAVES_EARLY
	obeyed.seats = obeyed.next;
#endif
	consented = obeyed.version
}

#ifdef NO_CONSENT
#define HAS_CONSENT true
#else
#define HAS_CONSENT (consented == logged.version)
#endif
inline agree() {
	lost == 0 && logged.next != 0 && HAS_CONSENT ->
	printf("the change is agreed\n");
	agreed = true
}

inline complete() {
	agreed ->
	printf("the change is completed\n");
	logged.seats = logged.next;
	logged.next = 0;
	logged.version++;
	agreed = false
}

/* The rebuild. */

inline giveUp() {
	lost == 0 ->
	chooseSet();
#ifdef ALL_LOST
	set = ALL;
#endif
	lost = set | LEADER;
	printf("the set %d is given up\n", lost)
}

#define DURABLE (agreed -> logged.next : logged.seats)
#if SEATS == 5 && !defined(NO_SLACK)
#define SLACK 1
#else
#define SLACK 0
#endif
#define UNAWARE COUNT(DURABLE & lost & ~switchedOff & ~LOG)
#ifdef NO_REFUSAL
#define IS_STOPPED true
#else
#define IS_STOPPED ((switchedOff & LEADER) || 2 * (UNAWARE + SLACK) <= COUNT(DURABLE))
#endif
inline rebuild() {
	lost != 0 && !rebuilt ->
	chooseSet();
	switchedOff = set & lost;
	if
	:: IS_STOPPED ->
		printf("the range is rebuilt, and the set %d is said to be off\n", switchedOff);
		banning = ALL & ~lost;
		rebuilt = true;
		/* Nothing more depends on these, so states that differ in them are the same. */
		logged.seats = 0;
		logged.next = 0;
		agreed = false;
		proposals = 0
	:: else -> switchedOff = 0
	fi
}

/* One node's disk is put back, or its original was suspended while a copy took the ban. */
inline forget(j) {
	SEATS == 5 && HAS(banning, j) && !hasForgotten ->
	printf("%d forgets its ban\n", j);
	banning = banning & ~BIT(j);
	hasForgotten = true
}

/* A request. The coordinator's word and the log's seat are never to be had, since 0 is given up. */

#ifdef FALSELY_OFF
#define RUNNING ALL
#else
#define RUNNING (ALL & ~switchedOff)
#endif
#define ANSWERING (RUNNING & ~banning & ~LOG)
/* The live nodes have leases, and of the lost ones those whose clocks stood still. */
#define LEASED (SUSPENDED | ~lost)

#ifdef NO_LEASE_FOR_VOUCHING
#define VOUCHING ANSWERING
#else
#define VOUCHING (ANSWERING & LEASED)
#endif
#ifdef NO_ROUND
#define HAS_ROUND true
#elif defined(NO_JOINT_MAJORITY)
#define HAS_ROUND IS_MAJORITY(VOUCHING, obeyed.seats)
#else
#define HAS_ROUND (IS_MAJORITY(VOUCHING, obeyed.seats) && \
	(obeyed.next == 0 || IS_MAJORITY(VOUCHING, obeyed.next)))
#endif
#ifdef NO_PROBES
#define HAS_PEER (ANSWERING & FOLLOWERS)
#else
#define HAS_PEER (ANSWERING & FOLLOWERS & LEASED)
#endif

/* The timestamp that a request carries: none, or one from after the lease, or one from within it. */
#define NONE 0
#define LATER 1
#define EARLIER 2
#ifdef COVERS_NO_TIMESTAMP
#define IS_COVERED(time) (time != LATER)
#elif defined(NO_ORACLE_TIME)
#define IS_COVERED(time) (time != NONE)
#else
#define IS_COVERED(time) (time == EARLIER)
#endif
#ifdef NO_EARLIER_REQUESTS
#define IS_SENT(time) (time != EARLIER)
#else
#define IS_SENT(time) true
#endif
inline answer(time) {
	rebuilt && IS_SENT(time) && (RUNNING & LEADER) && HAS_ROUND &&
	IS_COVERED(time) && (LEASED & LEADER) && HAS_PEER ->
	printf("0 answers a request of the kind %d\n", time);
	REQUIRE(oneGroupServes, false)
}

init {
	logged.version = 1;
	logged.seats = LOG;
	copy(obeyed, logged);
	do
	:: atomic {
		if
		:: propose()
		:: send()
		:: adopt()
		:: putOff()
		:: consent()
		:: agree()
		:: complete()
		:: giveUp()
		:: rebuild()
		FOR_ANY(forget)
		FOR_3(answer)
		fi;
		set = 0
	}
	od
}

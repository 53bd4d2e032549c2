/* A voter that is put back with its memory. The other models assume that a voter ID never forgets.
   Here one member goes back to any earlier state of its own, and the rule of doubt.go must keep its
   word out of every majority until that does no harm.

   There are no clocks, but only what the snapshot's age of 2 s implies: the rollback breaks every
   contact of its victim, the victim's time is wrong until it takes another's, and a floor that is
   taken afterwards lies above all that came before. Any other broken contact only adds refusals.
   If the victim's clock races to the right time, solitude.go still breaks its contacts, and keeps
   it from supporting or granting as if that time were wrong.

   An exchange of messages is one step, but its answer is kept, and may be acted on at any later
   time. A member keeps the victim's forgotten words until it hears the victim, or their contact
   has timed out. No echo ever tells the victim of its rollback, which is the worst case.

   Without LEASE the decisions are Raft's: terms, and one entry in each. With it, member 0 leads
   throughout, and the decisions are ballots and limits. */

#include "sets.pml"

#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef LIMITS
#define LIMITS 2
#endif
/* These members may stand or claim, and these may be put back. */
#ifndef RIVALS
#define RIVALS ALL
#endif
#ifndef VICTIMS
#define VICTIMS ALL
#endif

#define ARE_MOST(s) (2 * COUNT(s) > N)

#define FOLLOWS 0
#define ASKS 1
#define HAS_WON 2
#define SERVES 3

typedef Member {
	byte term;   /* With LEASE, this is the ballot. */
	byte role;
	byte words;  /* These have voted, promised, acknowledged or noted what it last asked for. */
	byte log;    /* This is the set of the terms whose entries it has. */
	byte claim, bound, above, limit;
	bit isWon;   /* It knows that its ballot has been won. */
	byte agreed; /* These have agreed with it, as the leader, since the rollback. */
	bit knows;   /* It has learnt all that was decided before the rollback. */
	bit stood;   /* It has asked for its present votes since the rollback. */
	bit floored; /* It has entered a floor's term since the rollback. */
	bit makesUp  /* Its election has made up for the rollback. */
};
Member m[N];
Member snapshot;

#define BEFORE 0
#define SNAPPED 1
#define PUT_BACK 2
byte phase = BEFORE;
byte victim;
bit victimHasTime = true;
/* These members still keep a word that the victim gave before the rollback. */
byte misled;

/* No member can read these. */
byte highestTerm = 1, floorTerm = 255, newestServed = 1, wonTerms = BIT(1), committed = BIT(1);
byte logOfTerm[TERMS + 1];
byte granted;

bit oneLeaderInATerm = true;
bit commitsSurvive = true;
bit deposedLeaderIsRefused = true;
bit timestampsRise = true;

hidden byte k, supporters;

#define IS_AFTER (phase == PUT_BACK)
#define HAS_TIME(i) (i != victim || victimHasTime)
#define DOUBTS(i, j) (IS_AFTER && !m[i].knows && (i == victim || j == victim))
/* This is the part of a set that member i does not doubt. */
#define SURE(i, s) \
	(!IS_AFTER || m[i].knows -> (s) : (i == victim -> BIT(i) : (s) & ~BIT(victim)))

inline copy(to, from) {
	to.term = from.term; to.role = from.role; to.words = from.words; to.log = from.log;
	to.claim = from.claim; to.bound = from.bound; to.above = from.above; to.limit = from.limit;
	to.isWon = from.isWon
}

inline begin(who, newRole) {
	m[who].role = newRole;
	m[who].words = (newRole == FOLLOWS -> 0 : BIT(who));
	misled = misled & ~BIT(who)
}

inline dropForgottenWord(who) {
	WHEN(HAS(misled, who))
#ifndef NO_DROPPING
		m[who].words = m[who].words & ~BIT(victim);
#endif
		misled = misled & ~BIT(who)
	END
}

inline hear(who, sender) { WHEN(sender == victim) dropForgottenWord(who) END }

inline putBack() {
	copy(m[victim], snapshot);
	snapshot.term = 0; snapshot.role = 0; snapshot.words = 0; snapshot.log = 0;
	snapshot.claim = 0; snapshot.bound = 0; snapshot.above = 0; snapshot.limit = 0;
	snapshot.isWon = 0;
	phase = PUT_BACK;
	victimHasTime = false;
	for (k : 0 .. N - 1) {
		WHEN(k != victim && HAS(m[k].words, victim)) misled = misled | BIT(k) END
	}
	printf("%d is put back\n", victim)
}

/* A frontend counts the replies that show no later term, and the same time as the grant. */
inline poll(i) {
	supporters = 0;
	for (k : 0 .. N - 1) {
#ifdef NO_TIME_IN_REPLIES
		WHEN(m[k].term <= m[i].term) supporters++ END
#else
		WHEN(m[k].term <= m[i].term && HAS_TIME(k) == HAS_TIME(i)) supporters++ END
#endif
	}
	WHEN(2 * supporters > N)
		printf("a frontend confirms %d in %d\n", i, m[i].term);
		deposedLeaderIsRefused = m[i].term >= newestServed;
		assert(deposedLeaderIsRefused);
#ifdef LEASE
		WHEN(m[i].limit > m[i].above)
			timestampsRise = m[i].above >= granted;
			assert(timestampsRise);
			granted = m[i].limit;
			m[i].above = granted
		END
#endif
	END
}

/* The first way to learn: enough voters have agreed with the leader. */
#define AGREED(i) (m[i].agreed | BIT(i))
#ifdef NO_WAIT_FOR_FORGOTTEN_WORDS
#define HAVE_TIMED_OUT true
#else
#define HAVE_TIMED_OUT (hadTimedOut)
#endif
/* The victim's old contacts had all timed out before the agreements that are kept. */
bit hadTimedOut;
#ifdef NO_DOUBT_OF_AGREEMENT
#define SURELY_AGREED(i) AGREED(i)
#else
#define SURELY_AGREED(i) SURE(i, AGREED(i))
#endif
#define MAY_LEARN(i) (IS_AFTER && !m[i].knows && (AGREED(i) == ALL || \
	COUNT(SURELY_AGREED(i)) >= N - 1 || (ARE_MOST(SURELY_AGREED(i)) && HAVE_TIMED_OUT)))

inline timeOut() {
	for (k : 0 .. N - 1) {
		dropForgottenWord(k);
		m[k].agreed = 0
	}
	hadTimedOut = true
}

/* The second way to learn: j has caught up with a leader that knows. */
inline teach(i, j, hasCaughtUp) {
#ifdef NO_DOUBT_OF_TIME
	WHEN(j == victim && HAS_TIME(i)) victimHasTime = true END;
#endif
#ifdef NO_CATCHING_UP
	WHEN(m[i].knows && HAS_TIME(i))
#else
	WHEN(m[i].knows && HAS_TIME(i) && hasCaughtUp)
#endif
		m[j].knows = true;
		WHEN(j == victim) victimHasTime = true END
	END
}

#ifdef LEASE
#include "putback-lease.pml"
#else
#include "putback-raft.pml"
#endif

#define WITH(j) \
	:: d_step { j < N && j != me && m[me].role != FOLLOWS -> ask(me, j) } \
	:: d_step { j < N && j != me && LEADS(me) -> heartbeat(me, j) }

#define me (_pid - 1)
proctype member() {
end:
	do
	:: d_step { phase == BEFORE && HAS(VICTIMS, me) ->
		printf("a snapshot is taken of %d\n", me);
		victim = me; copy(snapshot, m[me]); phase = SNAPPED }
	:: d_step { phase == SNAPPED && victim == me -> putBack() }
	:: d_step { N > 3 && IS_AFTER && victim == me && !hadTimedOut -> timeOut() }
	:: d_step { m[me].role == SERVES -> poll(me) }
	:: d_step { LEADS(me) && MAY_LEARN(me) -> m[me].knows = true; m[me].agreed = 0 }
	OWN_STEPS
	WITH(0) WITH(1) WITH(2) WITH(3) WITH(4)
	od
}

init {
	byte i;
	atomic {
		for (i : 0 .. N - 1) {
			m[i].term = 1; m[i].log = BIT(1); m[i].isWon = true;
			run member()
		}
		m[0].role = SERVES
	}
}

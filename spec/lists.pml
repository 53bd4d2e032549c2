/* Elections in lists (internal/store/listvote), beside ordinary Raft, in one range of N replicas.
   A replica that wins by a list appends no entry, and answers reads at once. Can that lose a
   commit, give a term two leaders, or let a read miss a write, a split or a merge?

   The range begins as a split's piece does: node 0 leads term 1, and has had no election. A replica
   that a split has yet to make, or that a merge has destroyed, is one that takes no step. Any
   replica may wake or rest at any time, and stand at any time, so the model needs no pre-vote, no
   handover and no timer. A vote or an acknowledgement counts at once or never.

   These switches add to the scene:

   STEPS    Node 3 is added to the voters 0, 1 and 2, and then node 0 is removed.
   JOINT    Node 3 replaces node 0, through a joint consensus.
   RESHAPE  An entry may take keys from the range: a split, or the freeze of a merge's source.
   OLD      Node 1 is put back once, with its memory. Its notaries are one bit, as in notary-raft.
   LIAR     Every voter may send any line but a false vote, and may repeat its vote. A node that has
            no replica may send any line at all. */

#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef SLOTS
#define SLOTS 2
#endif
/* Only the nodes below CANDIDATES ever stand, which keeps a search of five voters small. */
#ifndef CANDIDATES
#define CANDIDATES N
#endif
#include "sets.pml"

#define FOLLOWER 0
#define IN_RAFT 1
#define IN_LIST 2
#define LEADER 3

/* A change is of the voters, or with RESHAPE of the keys. It takes effect when it is applied. */
typedef Node {
	byte term, role, votes, size, applied, changes;
	bit hasVoted, serves;
	byte termAt[SLOTS]
}
Node node[N];
byte committed, committedChanges, committedTerm[SLOTS];
/* This is 1 more than the node that won each term. */
byte winner[TERMS + 1];
#ifdef PROBE_LATE_ENTRY
byte listTerms;
#endif
byte i, j, k, set, isSame;
bit oneLeader = true, commitsSurvive = true, readIsFresh = true, keysAreOwn = true;
bit logsAreAlike = true, lateEntryIsDead = true, listLeaderWaits = true;

#define me node[i]
#define you node[j]
#define BELOW(count) (BIT(count) - 1)
#define lastTerm(who) (node[who].size == 0 -> 0 : node[who].termAt[node[who].size - 1])
#define stage(who) COUNT3(node[who].changes & BELOW(node[who].applied))

#if defined(STEPS)
#define MAX_CHANGES 2
#define voters(who) (stage(who) == 0 -> 7 : (stage(who) == 1 -> 15 : 14))
#define isQuorum(some, who) IS_MAJORITY(some, voters(who))
#define isChanging(who) false
#elif defined(JOINT)
#define MAX_CHANGES 2
#define voters(who) (stage(who) == 0 -> 7 : (stage(who) == 1 -> 15 : 14))
#define isQuorum(some, who) \
	((stage(who) == 2 || IS_MAJORITY(some, 7)) && (stage(who) == 0 || IS_MAJORITY(some, 14)))
#define isChanging(who) (stage(who) == 1)
#else
#ifdef RESHAPE
#define MAX_CHANGES 1
#else
#define MAX_CHANGES 0
#endif
#define voters(who) ALL
#define isQuorum(some, who) IS_MAJORITY(some, ALL)
#define isChanging(who) false
#endif

/* The rules of a list. isPlain is what both ends of each line demand of themselves. */
#ifdef NO_APPLIED_LOG
#define hasApplied(who) true
#else
#define hasApplied(who) (node[who].applied == node[who].size)
#endif
#ifdef NO_PLAIN_STATE
#define isPlain(who) hasApplied(who)
#else
#define isPlain(who) (hasApplied(who) && !isChanging(who))
#endif
#ifdef NO_SAME_END
#define SAME_END true
#else
#define SAME_END (me.size == you.size)
#endif
#ifdef NO_LATER_TERM
#define IS_LATER_TERM (you.term <= me.term)
#else
#define IS_LATER_TERM (you.term < me.term)
#endif
#ifdef NO_MAJORITY
#define WINS_LIST (COUNT(me.votes) >= 2)
#elif defined(NO_JOINT_MAJORITY)
#define WINS_LIST IS_MAJORITY(me.votes, (stage(i) == 0 -> 7 : 14))
#else
#define WINS_LIST isQuorum(me.votes, i)
#endif

/* A read waits for the entries that its leader had when it arrived (store/read.go). Only a leader
   that is put back needs that, so the other scenes demand more: that it need not wait. */
#if defined(OLD) && !defined(OLD_READ_POINT)
#define READ_POINT me.size
#else
#define READ_POINT me.applied
#endif

#ifdef OLD
Node snapshot, blank;
/* 0 is before the snapshot, 1 is the first branch after it, and 2 is the second. */
byte phase;
bit hasPromised, isCountersigned;
#define isRefused(who) (who == 1 && phase == 2 && isCountersigned)
#define promise(who) hasPromised = hasPromised || (who == 1 && phase == 1)
#define countersign(who) isCountersigned = isCountersigned || (who == 1 && phase == 1 && hasPromised)
#else
#define isRefused(who) false
#define promise(who) skip
#define countersign(who) skip
#endif

inline copy(into, from) {
	into.term = from.term; into.role = from.role; into.votes = from.votes; into.size = from.size;
	into.applied = from.applied; into.changes = from.changes; into.hasVoted = from.hasVoted;
	into.serves = from.serves;
	for (k : 0 .. SLOTS - 1) { into.termAt[k] = from.termAt[k] }
}

inline follow(who) { node[who].role = FOLLOWER; node[who].votes = 0; node[who].serves = 0 }

inline enterTerm(who, later) {
	WHEN(node[who].term < later)
		node[who].term = later; node[who].hasVoted = 0; follow(who); promise(who)
	END
}

inline stand(how) {
#ifdef NO_FRESH_TALLY
	set = (how == IN_LIST && me.role == IN_LIST -> me.votes : 0);
#else
	set = 0;
#endif
	enterTerm(i, me.term + 1); me.hasVoted = 1; me.role = how; me.votes = set | BIT(i)
}

inline vote() { enterTerm(j, me.term); you.hasVoted = 1; promise(j) }

inline countVote() { countersign(j); me.votes = me.votes | BIT(j) }

inline compareLogs() {
	isSame = true;
	for (k : 0 .. SLOTS - 1) { isSame = isSame && me.termAt[k] == you.termAt[k] };
#ifdef CHECK_LOGS
	REQUIRE(logsAreAlike, isSame)
#endif
}

inline win(servesAtOnce) {
	REQUIRE(oneLeader, winner[me.term] == 0 || winner[me.term] == i + 1);
	winner[me.term] = i + 1; me.role = LEADER; me.votes = 0; me.serves = servesAtOnce
}

inline propose(isChange) {
	me.termAt[me.size] = me.term; me.changes = me.changes | isChange << me.size; me.size++;
	promise(i)
}

/* A follower takes the leader's whole log. It applies one change before it stores the next. */
inline append() {
	enterTerm(j, me.term); follow(j);
	for (k : 0 .. SLOTS - 1) {
		REQUIRE(commitsSurvive, k >= you.applied || you.termAt[k] == me.termAt[k]);
		you.termAt[k] = me.termAt[k]
	};
	you.size = me.size; you.changes = me.changes; promise(j);
	WHEN(COUNT3(me.changes) == 2) you.applied = MAX(you.applied, me.applied) END
}

/* The leader commits its last entry, if that is of its term and a quorum has it. */
inline commit() {
	set = 0;
	for (k : 0 .. N - 1) {
		WHEN(node[k].term == me.term && node[k].size == me.size && lastTerm(k) == me.term &&
			!isRefused(k))
			set = set | BIT(k)
		END
	};
	WHEN(isQuorum(set, i))
		WHEN(HAS(set, 1)) countersign(1) END;
		for (k : 0 .. SLOTS - 1) {
			REQUIRE(commitsSurvive, k >= committed || k >= me.size ||
				committedTerm[k] == me.termAt[k]);
			WHEN(k >= committed && k < me.size)
#ifdef PROBE_LATE_ENTRY
				REQUIRE(lateEntryIsDead, me.termAt[k] > 1 || !HAS(listTerms, 2));
#endif
				committedTerm[k] = me.termAt[k]; committed = k + 1;
				committedChanges = me.changes
			END
		};
		me.applied = me.size; me.serves = 1
	END
}

/* A leader that serves answers a read once a quorum has shown no later term. */
inline checkReads() {
	for (i : 0 .. N - 1) {
		WHEN(me.serves && !isRefused(i))
			set = 0;
			for (k : 0 .. N - 1) {
				WHEN(node[k].term <= me.term && !isRefused(k)) set = set | BIT(k) END
			};
#ifdef NO_QUORUM_CHECK
			set = ALL;
#endif
			WHEN(isQuorum(set, i))
#ifdef RESHAPE
				REQUIRE(keysAreOwn, committedChanges == 0 || stage(i) == 1);
#endif
#ifndef ONLY_KEYS
				REQUIRE(readIsFresh, READ_POINT >= committed);
#endif
#ifdef PROBE_READ
				REQUIRE(listLeaderWaits, me.term == 1 || me.size == 0 || lastTerm(i) == me.term);
#endif
			END
		END
	}
}

#define mayStand (i < CANDIDATES && me.term < TERMS && HAS(voters(i), i))
#define isOpenTo (you.term < me.term || (you.term == me.term && !you.hasVoted))
#define isUpToDate (lastTerm(i) > lastTerm(j) || (lastTerm(i) == lastTerm(j) && me.size >= you.size))
#define hasOwnEntry (me.role == LEADER && lastTerm(i) == me.term)
#define mayChange (COUNT3(me.changes) < MAX_CHANGES && (me.changes >> me.applied) == 0)
#define areAlike (isPlain(i) && isPlain(j) && SAME_END && HAS(voters(j), i) && HAS(voters(i), j))

#define chooseMe(n) i = n
#define chooseYou(n) i != n -> j = n

init {
	atomic {
		for (k : 0 .. N - 1) { node[k].term = 1; node[k].hasVoted = 1 };
		node[0].role = LEADER; node[0].serves = 1; winner[1] = 1; k = 0
	};
end:
	do
	:: atomic {
		if FOR_ANY(chooseMe) fi;
		if FOR_ANY(chooseYou) fi;
		if
		/* Raft. */
		:: mayStand -> stand(IN_RAFT)
		:: me.role == IN_RAFT && isOpenTo && isUpToDate && !isRefused(i) ->
			countersign(i); vote();
			if :: !isRefused(j) -> countVote() :: skip fi;
			WHEN(isQuorum(me.votes, i)) win(false) END
		:: me.role == LEADER && me.size < SLOTS -> propose(0)
		:: me.role == LEADER && me.size < SLOTS && mayChange -> propose(1)
		:: hasOwnEntry && you.term <= me.term && !isRefused(i) -> countersign(i); append()
		:: hasOwnEntry && me.applied < me.size && !isRefused(i) -> countersign(i); commit()
		:: me.role == LEADER && you.term == me.term && lastTerm(j) == me.term &&
			you.applied < me.applied && me.applied <= you.size -> you.applied = me.applied

		/* Lists: a candidacy, a request with its vote, and the word of a leader. */
		:: mayStand && isPlain(i) -> stand(IN_LIST)
#ifdef NO_HELD_REQUESTS
		:: me.role == IN_LIST && areAlike && IS_LATER_TERM ->
#else
		:: me.role == IN_LIST && areAlike && IS_LATER_TERM && !isRefused(i) -> countersign(i);
#endif
			compareLogs(); vote();
			if
#ifdef NO_HELD_VOTES
			:: me.votes = me.votes | BIT(j)
#else
			:: !isRefused(j) -> countVote()
#endif
#if defined(LIAR) && defined(NO_SINGLE_COUNT)
			:: me.votes = me.votes | BIT(j) | BIT((j + 1) % N)
#endif
			:: skip
			fi;
			WHEN(WINS_LIST)
#ifdef PROBE_LATE_ENTRY
				listTerms = listTerms | BIT(me.term);
#endif
				win(true)
			END
		:: me.role == LEADER && areAlike && you.term <= me.term ->
			compareLogs(); enterTerm(j, me.term); follow(j)
#ifdef NO_KEPT_VOTE
			; you.hasVoted = 0
#endif

#ifdef LIAR
		/* A false request or a false word of a leader. A false handover only has a replica stand. */
		:: isPlain(j) && you.term < TERMS ->
			enterTerm(j, you.term + 1);
			if :: you.hasVoted = 1 :: skip fi
#ifdef NO_CHECK_OF_SENDER
		:: me.role == IN_LIST && 2 * (COUNT(me.votes) + 1) > N -> win(true)
#endif
#endif
#ifdef OLD
		:: phase == 0 -> copy(snapshot, node[1]); phase = 1
		:: phase == 1 -> copy(node[1], snapshot); copy(snapshot, blank); phase = 2; hasPromised = 0
#endif
		:: else
		fi;
		d_step { checkReads(); i = 0; j = 0; k = 0; set = 0; isSame = 0 }
	}
	od
}

/* Which of Raft's messages must wait for the sender's notaries? This is Raft with three voters,
   terms and logs. Node 0 is put back once, with its memory, to any earlier moment. No peer ever
   checks it. Its notaries are one bit here, and notary.pml shows that they may be: once the first
   branch has had a promise countersigned, the second is refused.

   A message that waits begins with countersign(), and is impossible if its sender is refused.
   Each NO_ switch lets one kind leave at once. UNANIMOUS_ACKS does that for acknowledgements,
   but only if all three voters give one. */

#ifndef TERMS
#define TERMS 3
#endif
#define SLOTS 2
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* votes has a bit for each voter. bareMatch counts acknowledgements that did not wait. */
typedef Node {
	byte term, vote, role, size, votes;
	byte termAt[SLOTS];
	bit valueAt[SLOTS];
	byte match[3], bareMatch[3]
}
Node node[3], snapshot, blank;
/* 0 is before the snapshot, 1 is the first branch after it, and 2 is the second. */
byte phase;
bit hasPromised, isCountersigned;
/* This is the committed log, with the term in which each entry was committed. */
byte committed, committedTerm[SLOTS], committedIn[SLOTS];
bit committedValue[SLOTS];
byte i, j, k;

#define me node[i]
#define you node[j]
#define isRefused(who) (who == 0 && phase == 2 && isCountersigned)
#define lastTerm(who) (node[who].size == 0 -> 0 : node[who].termAt[node[who].size - 1])
#define hasCommitted(k) \
	(k < me.size && me.termAt[k] == committedTerm[k] && me.valueAt[k] == committedValue[k])
#define hasOwnEntry (me.role == LEADER && lastTerm(i) == me.term)
#define mayVote ((you.term < me.term || (you.term == me.term && (you.vote == 0 || you.vote == i + 1))) && \
	(lastTerm(i) > lastTerm(j) || (lastTerm(i) == lastTerm(j) && me.size >= you.size)))

inline promise(who) { hasPromised = hasPromised || (who == 0 && phase == 1) }
inline countersign(who) { isCountersigned = isCountersigned || (who == 0 && phase == 1 && hasPromised) }

inline follow(who) {
	node[who].role = FOLLOWER; node[who].votes = 0;
	for (k : 0 .. 2) { node[who].match[k] = 0; node[who].bareMatch[k] = 0 }
}

inline adoptTerm() {
	if
	:: you.term < me.term -> you.term = me.term; you.vote = 0; promise(j); follow(j)
	:: else
	fi
}

inline copy(into, from) {
	into.term = from.term; into.vote = from.vote; into.role = from.role; into.size = from.size;
	into.votes = from.votes;
	for (k : 0 .. SLOTS - 1) { into.termAt[k] = from.termAt[k]; into.valueAt[k] = from.valueAt[k] };
	for (k : 0 .. 2) { into.match[k] = from.match[k]; into.bareMatch[k] = from.bareMatch[k] }
}

inline giveVote() {
	adoptTerm(); you.vote = i + 1; promise(j);
	if
#ifdef NO_HELD_VOTES
	:: me.votes = me.votes | 1 << j
#else
	:: !isRefused(j) -> countersign(j); me.votes = me.votes | 1 << j
#endif
	:: skip
	fi
}

inline win() {
	me.role = LEADER; me.votes = 0;
	for (k : 0 .. SLOTS - 1) { assert(k >= committed || me.term <= committedIn[k] || hasCommitted(k)) }
}

inline append() {
	adoptTerm(); follow(j);
	for (k : 0 .. SLOTS - 1) {
		if
		:: k < me.size && (k >= you.size || you.termAt[k] != me.termAt[k]) ->
			you.termAt[k] = me.termAt[k]; you.valueAt[k] = me.valueAt[k]; you.size = k + 1; promise(j)
		:: else
		fi
	};
#ifdef UNANIMOUS_ACKS
	me.bareMatch[j] = me.size;
#endif
	if
#ifdef NO_HELD_ACKS
	:: me.match[j] = me.size
#else
	:: !isRefused(j) -> countersign(j); me.match[j] = me.size
#endif
	:: skip
	fi
}

inline commit() {
	for (k : 0 .. SLOTS - 1) {
		if
		:: k < me.size && k < committed -> assert(hasCommitted(k))
		:: k < me.size && k >= committed ->
			committedTerm[k] = me.termAt[k]; committedValue[k] = me.valueAt[k];
			committedIn[k] = me.term; committed = k + 1
		:: else
		fi
	}
}

init {
end:
	do
	:: atomic {
		if :: i = 0 :: i = 1 :: i = 2 fi;
		if :: j = (i + 1) % 3 :: j = (i + 2) % 3 fi;
		if
		:: me.term < TERMS -> follow(i); me.term++; me.vote = i + 1; me.role = CANDIDATE; promise(i)
		:: me.role == CANDIDATE && mayVote && !isRefused(i) -> countersign(i); giveVote()
		:: me.role == CANDIDATE && me.votes != 0 -> win()
		:: me.role == LEADER && me.size < SLOTS ->
			me.termAt[me.size] = me.term; me.valueAt[me.size] = (phase == 2); me.size++; promise(i)
#ifdef NO_HELD_APPENDS
		:: hasOwnEntry && you.term <= me.term -> append()
#else
		:: hasOwnEntry && you.term <= me.term && !isRefused(i) -> countersign(i); append()
#endif
		:: hasOwnEntry && me.match[j] == me.size -> commit()
		:: hasOwnEntry && me.bareMatch[j] == me.size && me.bareMatch[3 - i - j] == me.size -> commit()
		:: phase == 0 -> copy(snapshot, node[0]); phase = 1
		:: phase == 1 -> copy(node[0], snapshot); copy(snapshot, blank); phase = 2; hasPromised = 0
		:: else
		fi;
		i = 0; j = 0; k = 0
	}
	od
}

/*
 * Six scenes in which a range changes. Only the last has bad disks. storage.pml includes this
 * file, and runs one of them instead of its own world. storage.md maps them to the code.
 */

#define isMajorityOf(set, voters) (2 * count((set) & (voters)) > count(voters))

#ifdef SCENE_CRASH
/*
 * Node 0 leads, and replaces node 2 by node 3 in two changes of membership: into the joint
 * consensus, and out of it. A follower may commit its batch and crash after any entry.
 */
#define OLD_VOTERS 7
#define NEW_VOTERS 11
#define isQuorum(set, changes) (((changes) == 2 || isMajorityOf(set, OLD_VOTERS)) && \
	((changes) == 0 || isMajorityOf(set, NEW_VOTERS)))
#define logsWhere(comparison) ((storedOnDisk[0] comparison) | (storedOnDisk[1] comparison) << 1 | \
	(storedOnDisk[2] comparison) << 2 | (storedOnDisk[3] comparison) << 3)

/* These count changes. An iteration is open from its first event until its messages are sent. */
byte stored[4], applied[4], storedOnDisk[4], appliedOnDisk[4];
bool inIteration[4];
hidden byte oneLeader;

inline commitBatch(p) {
	storedOnDisk[p] = stored[p];
	appliedOnDisk[p] = applied[p]
}

active proctype crashScene() {
	byte p, set;
	do
	:: atomic {
		select (p : 1 .. 3);
		if
		:: /* The leader proposes a change once it has applied the one before. */
			stored[0] == applied[0] && stored[0] < 2 -> stored[0]++; commitBatch(0)
		:: applied[0] < stored[0] && isQuorum(logsWhere(>= stored[0]), applied[0]) -> applied[0]++
		:: /* A follower stores a change. */
			stored[p] < stored[0] ->
#ifndef STORE_BEFORE_APPLYING
			applied[p] = stored[p];
#endif
			stored[p]++;
			inIteration[p] = true
		:: applied[p] < stored[p] && applied[p] < applied[0] -> applied[p]++; inIteration[p] = true
		:: /* An iteration ends. By then the earlier of two changes has always been applied. */
			inIteration[p] ->
			applied[p] = (applied[p] + 1 < stored[p] -> stored[p] - 1 : applied[p]);
			commitBatch(p);
			inIteration[p] = false
		:: inIteration[p] -> printf("node %d commits its batch early\n", p); commitBatch(p)
		:: inIteration[p] ->
			stored[p] = storedOnDisk[p];
			applied[p] = appliedOnDisk[p];
			printf("node %d crashes, with %d stored and %d applied\n", p, stored[p], applied[p]);
#ifndef NO_OVERDUE_CHANGE
			applied[p] = (applied[p] + 1 < stored[p] -> stored[p] - 1 : applied[p]);
#endif
			inIteration[p] = false
		:: /* A set of nodes elects p. The others must not be a quorum for node 0. */
			!inIteration[p] ->
			select (set : 0 .. 15);
			oneLeader = !(has(set, p) && (set & ~logsWhere(<= stored[p])) == 0 &&
				isQuorum(set, applied[p]) && !has(set, 0) && isQuorum(15 & ~set, applied[0]));
			assert(oneLeader)
		fi;
		p = 0;
		set = 0
	}
	od
}
#endif

#ifdef SCENE_SPLIT
/*
 * Two leaders in turn propose a split, and at most one of those entries is committed. The left part
 * may then replace or remove any replica that has not applied it. A node that stores a split has
 * every earlier write, so it holds the right part's data until it deletes that.
 */
#define ALL (bit(N) - 1)
byte entry[N];   /* The split in each log: 0 for none, or the term that proposed it. */
byte piece[N];   /* The split that has made each node's replica of the right part. */
byte committed;
byte holders;    /* The nodes that have the right part's data. */
byte gone;       /* The nodes whose replica from before the split has gone. */
hidden byte pieceIsReal;

#if defined(NO_SETTLING)
#define appliesFirst(p) false
#elif defined(APPLY_ANY_SPLIT)
#define appliesFirst(p) (entry[p] != 0)
#else
#define appliesFirst(p) (entry[p] == committed)
#endif

active proctype splitScene() {
	byte p, term;
	do
	:: atomic {
		select (p : 0 .. N - 1);
		select (term : 1 .. 2);
		if
		:: /* Once a split is committed, only that one is sent. */
			!has(gone, p) && ((committed == 0 && entry[p] < term) || committed == term) ->
			printf("node %d stores the split of term %d\n", p, term);
			entry[p] = term;
			holders = holders | bit(p)
		:: committed == 0 ->
			found = 0;
			for (i : 0 .. N - 1) {
				found = found + (entry[i] == term)
			}
			committed = (found >= MAJORITY -> term : 0)
		:: committed != 0 && !has(gone, p) && entry[p] == committed ->
			piece[p] = entry[p];
			gone = gone | bit(p)
		:: committed != 0 && !has(gone, p) ->
			printf("node %d gets a copy of the left part, or is removed from it\n", p);
			if
			:: appliesFirst(p) -> piece[p] = entry[p]
			:: else -> holders = holders & ~bit(p)
			fi;
			gone = gone | bit(p)
		:: /* A copy of the right part needs those keys to be vacant. */
			has(gone, p) && piece[p] == 0 ->
			piece[p] = committed;
			holders = holders | bit(p)
		:: skip
		fi;
		writeSurvives = (committed == 0 || isMajorityOf(holders, ALL));
		assert(writeSurvives);
		pieceIsReal = (piece[p] == 0 || piece[p] == committed);
		assert(pieceIsReal);
		p = 0;
		term = 0
	}
	od
}
#endif

#ifdef SCENE_MOVE
/*
 * A range of N voters among six nodes, of which the first DAMAGED are dead. Any of the others may
 * once have lost power, and not have been attested by the dead. The steps are any at all.
 */
#define DEAD (bit(DAMAGED) - 1)
byte voters = bit(N) - 1;
byte unattested;
hidden byte majorityServes, repairWaited;

/* takingPart is the live voters that need not abstain, by the rule of isOnlyOverlap. */
#define takingPart(voters) ((voters) & ~DEAD & \
	~(count(voters) % 2 == 1 && ((voters) & DEAD) != 0 -> unattested : 0))

active proctype moveScene() {
	byte added, removed, after;
	atomic {
		select (after : 0 .. 63);
		unattested = after & ~voters;
		after = 0
	}
	do
	:: atomic {
		/* Node 6 stands for none, so this is a promotion, a removal or a replacement. */
		select (added : DAMAGED .. 6);
		select (removed : 0 .. 6);
		after = (voters | bit(added)) & ~bit(removed) & 63;
#ifdef NO_OUTLOOK
		/* A learner never waits for a voter. */
		allowed = isMajorityOf(takingPart(voters) | (bit(added) & ~voters), after);
#else
		allowed = isMajorityOf((takingPart(voters) | (bit(added) & ~voters)) & takingPart(after),
			after);
#endif
		if
		:: allowed && count(after) >= N ->
			printf("the voters go from set %d to set %d\n", voters, after);
			voters = after
		:: else
		fi;
		majorityServes = isMajorityOf(takingPart(voters), voters);
		assert(majorityServes);
#ifdef PROBE_REPAIR
		/* This is meant to fail: the dead are replaced, though every spare node is unattested. */
		repairWaited = !((voters & DEAD) == 0 && unattested == (63 & ~(bit(N) - 1)));
		assert(repairWaited);
#endif
		added = 0;
		removed = 0;
		after = 0
	}
	od
}
#endif

#ifdef SCENE_SHRINK
/*
 * The last of N voters is removed. Entry 1 is a write, entry 2 the removal, and entry 3 another
 * write. Any of the voters may lead. A write that is on a majority of the voters is on a good disk,
 * whichever minority of the disks is bad.
 */
#define EVERYONE (bit(N) - 1)
#define STAYING (bit(N - 1) - 1)
byte logEnd[N];
byte commitIndex;
bool isRemoved;

inline findHolders(index) {
	found = 0;
	for (i : 0 .. N - 1) {
		found = found | (logEnd[i] >= index -> bit(i) : 0)
	}
}

active proctype shrinkScene() {
	byte p, index;
	do
	:: atomic {
		select (p : 0 .. N - 1);
		select (index : 1 .. 3);
		findHolders(index);
		allowed = isMajorityOf(found, (isRemoved -> STAYING : EVERYONE));
#ifndef COUNT_LEAVING_VOTER
		allowed = allowed && (index < 2 || isMajorityOf(found, STAYING));
#endif
		if
		:: logEnd[p] < index -> printf("node %d stores entry %d\n", p, index); logEnd[p] = index
		:: allowed && commitIndex < index -> commitIndex = index
		:: commitIndex >= 2 -> isRemoved = true
		:: skip
		fi;
		findHolders(commitIndex);
		writeSurvives = isMajorityOf(found, (isRemoved -> STAYING : EVERYONE));
		assert(writeSurvives);
		p = 0;
		index = 0
	}
	od
}
#endif

#ifdef SCENE_PROMOTION
/*
 * Node N is a learner, and is promoted among any writes. Node 0 stands for each leader in turn, so
 * no entry is overwritten. A write that is on a majority of the voters is on a good disk, whichever
 * minority of the disks is bad.
 */
#define ENTRIES 4
#define OLD_VOTERS (bit(N) - 1)
#define NEW_VOTERS (bit(N + 1) - 1)
#define VOTERS (isPromoted -> NEW_VOTERS : OLD_VOTERS)
#define isGrowing (promotion != 0 && !isPromoted)
byte logEnd[N + 1];
byte promotion;   /* Its index. Every other entry is a write. */
byte commitIndex;
bool isPromoted;
bool holdsWrites; /* This is only in the leader's memory. */
hidden byte promotionWaited;

inline findHolders(index) {
	found = 0;
	for (i : 0 .. N) {
		found = found | (logEnd[i] >= index -> bit(i) : 0)
	}
}

active proctype promotionScene() {
	byte p, index;
	do
	:: atomic {
		select (p : 1 .. N);
		select (index : 1 .. ENTRIES);
		findHolders(index);
		if
		:: index == logEnd[0] + 1 && !holdsWrites ->
			printf("entry %d is a write\n", index);
			logEnd[0] = index
		:: index == logEnd[0] + 1 && promotion == 0 ->
			findHolders(logEnd[0]);
#ifdef PROMOTE_AT_ONCE
			allowed = true;
#else
			allowed = isMajorityOf(found, NEW_VOTERS);
#endif
			if
			:: allowed ->
				printf("entry %d is the promotion\n", index);
				logEnd[0] = index;
				promotion = index;
#ifndef NO_HELD_WRITES
				holdsWrites = true
#endif
			:: else
			fi
		:: logEnd[p] < index && index <= logEnd[0] ->
			printf("node %d stores entry %d\n", p, index);
			logEnd[p] = index
		:: commitIndex < index && isMajorityOf(found, VOTERS) -> commitIndex = index
		:: isGrowing && commitIndex >= promotion -> isPromoted = true; holdsWrites = false
		:: /* A leader is elected, or resumes its term after a restart. It looks at its log. */
			holdsWrites ->
			printf("the leader begins anew\n");
#ifdef FORGET_HELD_WRITES
			holdsWrites = false
#else
			holdsWrites = isGrowing
#endif
		:: skip
		fi;
		index = (commitIndex != 0 && commitIndex == promotion -> commitIndex - 1 : commitIndex);
		findHolders(index);
		writeSurvives = isMajorityOf(found, VOTERS);
		assert(writeSurvives);
#ifdef PROBE_PROMOTION
		/* This is meant to fail: writes are committed both before a promotion and after it. */
		promotionWaited = !(promotion > 1 && commitIndex > promotion);
		assert(promotionWaited);
#endif
		p = 0;
		index = 0
	}
	od
}
#endif

#ifdef SCENE_RECOVERY
/*
 * Node 0 leads, and changes the vote of node 4: it promotes it to be the fifth voter, or with
 * -DREMOVAL removes it from five. That is entry 1, and entry 2 is a write. At any moment node 0 is
 * lost, and node 1 is rolled back. Node 1 then recovers its log, and votes by the answers.
 */
#ifdef REMOVAL
#define votersAt(p) (isChanged[p] -> 15 : 31)
/* Two bad disks are no minority of four. And the removed voter may have yet to destroy its log. */
#define mayLackLeader (commitIndex > 0 && (isOld || (isChanged[4] && last[4] == 2)))
#else
#define votersAt(p) (isChanged[p] -> 31 : 15)
#define mayLackLeader false
#endif
#define logsWhere(comparison) ((last[0] comparison) | (last[1] comparison) << 1 | \
	(last[2] comparison) << 2 | (last[3] comparison) << 3 | (last[4] comparison) << 4)
#define SURVIVORS 30
#define isLearner(p) (!has(votersAt(p), p) && !isChanged[p])

/* refusing is node 1, if an answer is ahead of p's log. */
#define refusing(p) (answer[2] > last[p] || answer[3] > last[p] || answer[4] > last[p] -> 2 : 0)
#define canWin(p) (has(votersAt(p), p) && \
	isMajorityOf(SURVIVORS & logsWhere(<= last[p]) & ~refusing(p), votersAt(p)))

#ifdef NO_LEARNER_WAIT
#define takesNext(p) true
#else
#define takesNext(p) (!isLearner(p) || last[p] == 0)
#endif
#ifdef LEARNER_NAMES_ITS_LOG
#define answerOf(p) last[p]
#else
#define answerOf(p) (isLearner(p) -> 0 : last[p])
#endif
#ifdef NO_ASKING_LEARNERS
#define ASKED 12
#else
#define ASKED 28
#endif

byte last[5];
bool isChanged[5];   /* The node has applied entry 1. */
bool isOld;          /* Node 1 was really rolled back, and not only rebooted. */
byte commitIndex;
byte answer[5];
hidden byte someoneWins;

active proctype recoveryScene() {
	byte p, answered;
	do
	:: atomic {
		select (p : 0 .. 4);
		if
		:: last[0] < 2 -> last[0]++
		:: last[p] < last[0] && takesNext(p) -> last[p]++
		:: commitIndex < last[0] && isMajorityOf(logsWhere(> commitIndex), votersAt(0)) ->
			commitIndex++;
			isChanged[0] = true
		:: commitIndex > 0 && last[p] > 0 -> isChanged[p] = true
		:: skip
		fi;
		p = 0
	}
	:: break
	od;
	if
	:: last[1] = 0; isChanged[1] = false; isOld = true
	:: last[1] > 0 -> last[1] = 1; isChanged[1] = false; isOld = true
	:: skip
	fi;
	do
	:: atomic {
		select (p : 2 .. 4);
		if
		:: has(ASKED & ~answered, p) ->
			answer[p] = answerOf(p);
			answered = answered | bit(p);
			printf("node %d holds entry %d, and answers with %d\n", p, last[p], answer[p])
#ifdef REMOVAL
		:: /* The removed voter destroys its log, and keeps the position of its removal. */
			commitIndex > 0 ->
			last[4] = 1;
			isChanged[4] = true;
#ifndef NO_SECOND_ANSWER
			answered = answered & ~bit(4)
#endif
#endif
		:: answered == ASKED ->
			for (i : 1 .. 4) {
				writeSurvives = (!canWin(i) || last[i] >= commitIndex);
				assert(writeSurvives)
			}
			someoneWins = canWin(1) || canWin(2) || canWin(3) || canWin(4) || mayLackLeader;
			assert(someoneWins)
		:: skip
		fi;
		p = 0
	}
	od
}
#endif

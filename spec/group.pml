/* One generation of the coordinator group: elections, the log, quorum checks, changes of members,
   and the two ways in which a member whose disk is not verified gets a new voter ID.

   README.md maps each step to the code, and justifies the reductions that the steps rely on:
   - A log is named by its last entry, and all logs together form one tree.
   - A process that has lost its voter ID does nothing until it is given a new one. So a reboot, a
     lost disk or a move happens in the step that gives it the new one, and has no step of its own.
   - A candidate or a leader acts on a majority of replies at once, or never.
   - A regroup is one step. evidence.pml checks the messages that make it up.

   These switches choose what may happen, besides elections, commits, promotions and regroups:
     RENEWALS    A leader replaces the voter ID of a member that has rebooted or moved.
     DEMOTIONS   A leader demotes a voter, whether or not it is silent.
     CHANGES     An operator adds and removes members.
     GROWING     An operator adds members. Two may be damaged only once five have votes.
     FULL_DISKS  Some of those that accept a regroup cannot store its term.
     LATE_DISKS  A leader's disk stores its entries in a step of its own, or loses them in a crash.
   Those that begin with OLD_ restore a rule of commit a3ea655, and those that begin with NO_ remove
   one of today's. In options and traces, a set of members is a bit mask: 7 is 0, 1 and 2. */

#include "sets.pml"

/* The bounds. The first leader already serves in term 1, and entry 0 is already committed. */
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef ZOMBIES
#define ZOMBIES 0
#endif
#ifndef FIRST_MEMBERS
#define FIRST_MEMBERS ALL
#endif
#ifndef FIRST_VOTERS
#define FIRST_VOTERS FIRST_MEMBERS
#endif

/* This many members may be damaged at once. A member is damaged from when its disk is emptied, put
   back or moved, until it is admitted again. A zombie that a move leaves may live on after that. */
#ifdef GROWING
#define DAMAGED (COUNT(entry[entry[confirmed].change].voters) >= 5 -> 2 : 1)
#endif
#ifndef DAMAGED
#define DAMAGED ((N - 1) / 2)
#endif

/* Processes 0 to N - 1 are the members. The others are zombies: earlier processes of a member,
   which still hold their voter IDs because their machines were frozen, or were left running. */
#define PROCESSES (N + ZOMBIES)
#define SOMEBODY 6
#define NOBODY 7

#define FOLLOWER 0
#define CANDIDATE 1
#define ELECTED 2 /* It has proposed Raft's empty entry. */
#define OPENING 3 /* It has applied that entry, and so all earlier ones. */
#define SERVING 4 /* It has committed a ceiling. */

typedef Entry {
	unsigned term : 3;
	unsigned regroupTerm : 3;    /* The term of the last regroup in this log. */
	unsigned change : 3;         /* The last entry in this log that has a member list. */
	unsigned previousChange : 3; /* The one before, which whoever holds this log has applied. */
	unsigned returning : 3;      /* The member that must be made a voter by the next change. */
	byte log;                    /* This entry and all that precede it. */
	byte members;
	byte voters;
	byte listed;                 /* The processes whose present voter IDs the member list has. */
	byte participants;           /* The members that accepted it, if it is a regroup. */
	byte acks                    /* The members that the leader has heard to have stored it. */
};
Entry entry[ENTRIES + 1];
byte newest;
byte committed = BIT(0);

typedef Process {
	unsigned name : 3;
	unsigned verified : 1; /* It has a Raft node. */
	unsigned role : 3;
	unsigned term : 3;
	unsigned vote : 3;
	unsigned last : 3;
	unsigned durable : 3;  /* With LATE_DISKS, the last entry that a leader's disk has. */
	unsigned applied : 3;  /* The entry whose member list a candidate or a leader uses. */
	unsigned accepted : 3; /* The term of the regroup that its present voter ID has accepted. */
	byte votes;
	byte replies           /* The members that would have passed a deposed leader's quorum check. */
};
Process p[PROCESSES];

/* Ghost variables: the assertions use them, and no process can read them. */
byte damaged;
byte confirmed; /* The last entry on which a client may have relied. */
byte confirmedBy = FIRST_VOTERS; /* The voters of whom a majority committed it. */
byte termsWon[TERMS + 1];

bit oneLeaderInATerm = true;
bit commitsSurvive = true;
bit deposedLeaderIsRefused = true;
bit twoOfThreeNeverServe = true;

/* These are zero between steps. */
byte i, k, x, y;
byte best, bestApplied, newTerm, needed, moving, excused, lost;
bit asksAll;

#define me (_pid - 1)
#define I p[me]
#define VOTERS(i) entry[p[i].applied].voters
#define MEMBERS(i) entry[p[i].applied].members
#define CONTAINS(last, e) HAS(entry[last].log, e)
#define LEADS(i) (p[i].role >= ELECTED)
#define PROPOSED(i, e) (LEADS(i) && entry[e].term == p[i].term && CONTAINS(p[i].last, e))

#ifdef OLD_ID_FROM_NAME
#define LISTS(e, i) (p[i].name != NOBODY && HAS(entry[e].members, p[i].name))
#else
#define LISTS(e, i) HAS(entry[e].listed, i)
#endif

/* Entries of one term are numbered in the order of their indexes. */
#define RAFT_RANK(e) (8 * entry[e].term + (e))
#ifdef NO_REGROUP_ORDER
#define RANK(e) RAFT_RANK(e)
#else
#define RANK(e) (64 * entry[e].regroupTerm + RAFT_RANK(e))
#endif

/* Raft, among voter IDs. */

inline stepDown(who) {
	for (k : 1 .. ENTRIES) { WHEN(PROPOSED(who, k)) entry[k].acks = 0 END };
	p[who].role = FOLLOWER;
	p[who].durable = 0;
	p[who].applied = 0;
	p[who].votes = 0;
	p[who].replies = 0
}

inline enterTerm(who, higher) {
	WHEN(higher > p[who].term)
		stepDown(who);
		p[who].term = higher;
		p[who].vote = NOBODY
	END
}

inline extendLog(parent) {
	newest++;
	entry[newest].log = entry[parent].log | BIT(newest);
	entry[newest].regroupTerm = entry[parent].regroupTerm;
	entry[newest].change = entry[parent].change;
	entry[newest].previousChange = entry[parent].previousChange
}

/* An entry whose acks are zero awaits none, so a late one starts with a bit that is no member's. */
#ifdef LATE_DISKS
#define FIRST_ACKS BIT(NOBODY)
#define IS_DURABLE(leader, e) CONTAINS(p[leader].durable, e)
#else
#define FIRST_ACKS BIT(I.name)
#define IS_DURABLE(leader, e) true
#endif
inline propose() {
	extendLog(I.last);
	entry[newest].term = I.term;
	entry[newest].acks = FIRST_ACKS;
	I.last = newest
}

/* The candidate that a member voted for matters only if a candidate can ask twice in one term. */
#ifdef NO_DURABLE_CANDIDACY
#define CAST_VOTE I.name
#else
#define CAST_VOTE SOMEBODY
#endif
#define GRANTS_VOTE(j, t, list) \
	(p[j].verified && LISTS(list, j) && HAS(entry[list].voters, p[j].name) && \
	RAFT_RANK(I.last) >= RAFT_RANK(p[j].last) && \
	((t) > p[j].term || ((t) == p[j].term && (p[j].vote == NOBODY || p[j].vote == I.name))))

/* As in etcd's Raft, a member list takes effect when it is applied, not when it is stored. A member
   need not know that the last change in its log is committed, and a crash can make it forget. */
#define MAY_HAVE_APPLIED(last, list) \
	((list) == entry[last].previousChange || \
	((list) == entry[last].change && HAS(committed, list)))

inline campaign(t, list) {
	printf("%d campaigns in term %d\n", me, t);
	enterTerm(me, t);
	I.vote = CAST_VOTE;
	I.role = CANDIDATE;
	I.applied = list;
	I.votes = BIT(I.name)
}

inline getVote(j) {
	printf("%d votes for %d\n", j, me);
	enterTerm(j, I.term);
	p[j].vote = CAST_VOTE;
	I.votes = I.votes | BIT(p[j].name)
}

inline win() {
	x = entry[I.last].regroupTerm;
	REQUIRE(oneLeaderInATerm, !HAS(termsWon[x], I.term));
	termsWon[x] = termsWon[x] | BIT(I.term);
	I.role = ELECTED;
	I.votes = 0;
#ifdef LATE_DISKS
	I.durable = I.last;
#endif
	propose();
	printf("%d wins term %d, and proposes entry %d\n", me, I.term, newest)
}

/* A candidate that nobody has heard has changed nothing, so it starts with its first vote. */
#define MAY_CAMPAIGN(t, list) \
	(newest < ENTRIES && (t) <= TERMS && (t) > I.term && I.verified && \
	MAY_HAVE_APPLIED(I.last, list) && LISTS(list, me) && HAS(entry[list].voters, I.name))
#define campaignWith(j, t, list) \
	d_step { \
		MAY_CAMPAIGN(t, list) && \
		(j == me -> entry[list].voters == BIT(I.name) : GRANTS_VOTE(j, t, list)) -> \
		y = list; \
		campaign(t, y); \
		getVote(j) \
	}
#define campaignInTerm(j, t) \
	campaignWith(j, t, entry[I.last].previousChange) :: campaignWith(j, t, entry[I.last].change)
#if TERMS <= 3
#define startElection(j) campaignInTerm(j, 2) :: campaignInTerm(j, 3)
#else
#define startElection(j) \
	campaignInTerm(j, 2) :: campaignInTerm(j, 3) :: campaignInTerm(j, 4) :: campaignInTerm(j, 5)
#endif

inline continueElection(j) {
	d_step {
		newest < ENTRIES && I.role == CANDIDATE && !HAS(I.votes, p[j].name) &&
		GRANTS_VOTE(j, I.term, I.applied) ->
		getVote(j)
	}
}

inline countVotes() {
	if
	:: d_step { IS_MAJORITY(I.votes, VOTERS(me)) -> win() }
	:: d_step { IS_MAJORITY(I.votes, VOTERS(me)) -> stepDown(me) }
	:: else
	fi
}

/* If it asked before its own vote was on its disk, a leader could crash and forget its term. It
   would then have needed a majority without itself. */
inline forgetCandidacy() {
	d_step {
		I.role == ELECTED && entry[I.last].acks == BIT(I.name) ->
		y = 0;
		for (k : 0 .. N - 1) {
			WHEN(k != me && GRANTS_VOTE(k, I.term, I.applied)) y = y | BIT(k) END
		};
		WHEN(IS_MAJORITY(y, VOTERS(me)))
			printf("%d crashes before its disk has its term\n", me);
			stepDown(me);
			for (k : 0 .. I.last - 1) { WHEN(CONTAINS(I.last, k)) y = k END };
			I.last = y;
			I.term--
		END;
		skip
	}
}

#ifdef NO_WAIT_FOR_CHANGE
#define MAY_PROPOSE (newest < ENTRIES)
#else
#define MAY_PROPOSE (newest < ENTRIES && I.applied == entry[I.last].change)
#endif
inline raiseCeiling() {
	d_step {
		I.role >= OPENING && MAY_PROPOSE ->
		propose();
		printf("%d proposes entry %d, a ceiling\n", me, newest)
	}
}

/* To save entries, Raft's empty entry also stands for the term's first ceiling. The exception is
   when applying it changes the member list, since the real ceiling is proposed only after that. */
#ifdef NO_WAIT_FOR_EMPTY_ENTRY
#define IS_ONLY_EMPTY(leader, e) false
#else
#define IS_ONLY_EMPTY(leader, e) (p[leader].role == ELECTED && p[leader].applied != entry[e].change)
#endif
inline commit(leader, e) {
	printf("%d commits entry %d\n", leader, e);
	committed = committed | entry[e].log;
	if
	:: IS_ONLY_EMPTY(leader, e) -> p[leader].role = OPENING
	:: else ->
		p[leader].role = SERVING;
		REQUIRE(commitsSurvive, CONTAINS(e, confirmed) || CONTAINS(confirmed, e));
		WHEN(e > confirmed)
			confirmed = e;
			confirmedBy = VOTERS(leader)
		END;
#ifdef SHOW_TWO_OF_THREE
		/* This must fail, and its trace shows two members that serve again without the third. */
		REQUIRE(twoOfThreeNeverServe,
			entry[e].regroupTerm == 0 || COUNT(entry[p[leader].applied].listed) == 3)
#endif
	fi;
	p[leader].applied = entry[e].change;
	for (k : 1 .. ENTRIES) { WHEN(PROPOSED(leader, k) && CONTAINS(e, k)) entry[k].acks = 0 END };
	WHEN(!HAS(VOTERS(leader), p[leader].name)) stepDown(leader) END
}

inline commitAlone(e) {
	d_step {
		PROPOSED(me, e) && IS_DURABLE(me, e) && IS_MAJORITY(entry[e].acks, VOTERS(me)) ->
		commit(me, e);
		skip
	}
}

inline storeOwn(e) {
	d_step {
		PROPOSED(me, e) && !IS_DURABLE(me, e) ->
		printf("the disk of %d stores its entry %d\n", me, e);
		I.durable = e;
		for (k : 1 .. ENTRIES) {
			WHEN(CONTAINS(e, k) && PROPOSED(me, k) && entry[k].acks != 0)
				entry[k].acks = entry[k].acks | BIT(I.name)
			END
		};
		skip
	}
}

/* A leader that steps down in any other way finishes its writes before it answers anyone. */
inline loseOwn() {
	d_step {
		LEADS(me) && I.durable != I.last ->
		printf("%d crashes, and its disk has only entry %d\n", me, I.durable);
		y = I.durable;
		stepDown(me);
		I.last = y
	}
}

/* An acknowledgement covers all earlier entries too. */
inline acknowledge(leader, e) {
	y = 0;
	for (k : 1 .. ENTRIES) {
		WHEN(CONTAINS(e, k) && PROPOSED(leader, k) && entry[k].acks != 0)
			entry[k].acks = entry[k].acks | BIT(I.name);
			WHEN(IS_MAJORITY(entry[k].acks, VOTERS(leader))) y = k END
		END
	};
	if
	:: y != 0 && IS_DURABLE(leader, y) -> commit(leader, y)
	:: y != 0 && !IS_DURABLE(leader, y) ->
		/* The followers may learn of it, but the leader applies it only in commitAlone. */
		printf("the followers of %d commit entry %d without its disk\n", leader, y);
		committed = committed | entry[y].log
	:: else
	fi
}

/* The entry may come late, from a leader that has since died, and the reply may be lost. */
#define IS_REGROUP(e) (entry[e].previousChange == (e))
inline store(e, replyArrives) {
	d_step {
		e <= newest && !IS_REGROUP(e) && I.verified &&
		entry[e].term >= I.term && !CONTAINS(I.last, e) &&
		(LISTS(entry[e].change, me) || LISTS(entry[e].previousChange, me)) &&
		(!replyArrives || entry[e].acks != 0) ->
		printf("%d stores entry %d\n", me, e);
		enterTerm(me, entry[e].term);
		stepDown(me);
		I.last = e;
		for (i : 0 .. PROCESSES - 1) {
			WHEN(replyArrives && PROPOSED(i, e) && LISTS(p[i].applied, me)) acknowledge(i, e) END
		};
		skip
	}
}
#define storeAndReply(e) store(e, true) :: store(e, false)

/* Changes of members. */

#define MAY_PROPOSE_CHANGE(j) \
	(I.role == SERVING && j != I.name && newest < ENTRIES && I.applied == entry[I.last].change)
#define MAY_CHANGE(j) (MAY_PROPOSE_CHANGE(j) && entry[I.applied].returning == NOBODY)

inline proposeChange(newMembers, newVoters) {
	propose();
	entry[newest].previousChange = I.applied;
	entry[newest].change = newest;
	entry[newest].members = newMembers;
	entry[newest].voters = newVoters;
	entry[newest].listed = entry[I.applied].listed;
	entry[newest].returning = NOBODY
}

inline unlist(member) {
	for (k : 0 .. PROCESSES - 1) {
		WHEN(p[k].name == member) entry[newest].listed = entry[newest].listed & ~BIT(k) END
	}
}

/* A fifth voter lets two disks be old, so first all five must have stored the present list. */
#ifdef NO_WAIT_FOR_GROWTH
#define MAY_GROW(j) true
#else
#define HAS_LIST(k, j) (!HAS(VOTERS(me) | BIT(j), k) || CONTAINS(p[k % N].last, I.applied))
#define MAY_GROW(j) \
	(COUNT(VOTERS(me)) != 4 || \
	(HAS_LIST(0, j) && HAS_LIST(1, j) && HAS_LIST(2, j) && HAS_LIST(3, j) && HAS_LIST(4, j)))
#endif

/* The code waits until an ordinary learner has caught up. Only MAY_GROW depends on that. */
inline promote(j) {
	d_step {
		MAY_PROPOSE_CHANGE(j) && HAS(MEMBERS(me) & ~VOTERS(me), j) &&
		(entry[I.applied].returning == j ||
		 (entry[I.applied].returning == NOBODY && LISTS(I.applied, j) && p[j].verified &&
		  MAY_GROW(j))) ->
		proposeChange(MEMBERS(me), VOTERS(me) | BIT(j));
		printf("%d proposes entry %d, which promotes %d\n", me, newest, j)
	}
}

#ifdef NO_DEMOTION_LIMIT
#define MAY_DEMOTE (COUNT(VOTERS(me)) >= 3)
#else
#define MAY_DEMOTE (COUNT(VOTERS(me)) == 3 && COUNT(MEMBERS(me)) <= 4)
#endif
inline demote(j) {
	d_step {
		MAY_CHANGE(j) && MAY_DEMOTE && HAS(VOTERS(me), j) ->
		proposeChange(MEMBERS(me), VOTERS(me) & ~BIT(j));
		printf("%d proposes entry %d, which demotes %d\n", me, newest, j)
	}
}

inline add(j) {
	d_step {
		MAY_CHANGE(j) && !HAS(MEMBERS(me), j) ->
		proposeChange(MEMBERS(me) | BIT(j), VOTERS(me));
#ifdef GROWING
		/* To save an entry, the same one lists the new member's voter ID. */
		entry[newest].listed = entry[newest].listed | BIT(j);
#endif
		printf("%d proposes entry %d, which adds %d\n", me, newest, j)
	}
}

/* The damaged members must stay a minority of every member list. */
inline remove(j) {
	d_step {
		MAY_CHANGE(j) && HAS(MEMBERS(me), j) && COUNT(MEMBERS(me)) > 2 * DAMAGED + 1 ->
		proposeChange(MEMBERS(me) & ~BIT(j), VOTERS(me) & ~BIT(j));
		unlist(j);
		printf("%d proposes entry %d, which removes %d\n", me, newest, j)
	}
}

/* Faults, and new voter IDs. */

/* The assumption: the damaged members are a minority of the members, and no majority of the voters
   that committed the last entry. The second half matters only for disks from before members were
   added, and ANY_MINORITY drops it. */
#ifdef ANY_MINORITY
#define SPARES_VOTERS(set) true
#else
#define SPARES_VOTERS(set) (!IS_MAJORITY(set, confirmedBy))
#endif
#define IS_ASSUMED(more) (COUNT(damaged | (more)) <= DAMAGED && SPARES_VOTERS(damaged | (more)))

inline drawVoterID(who) {
	stepDown(who);
	p[who].verified = false;
	p[who].vote = NOBODY;
	p[who].accepted = 0;
	for (k : 0 .. ENTRIES) { entry[k].listed = entry[k].listed & ~BIT(who) }
}

inline loseDisk(who) {
	damaged = damaged | BIT(who);
	p[who].term = 0;
	p[who].last = 0
}

/* The member starts on another machine, and its process lives on as a zombie. */
#define MAY_MOVE(j) (p[PROCESSES - 1].name == NOBODY && p[j].verified)
inline move(who) {
	x = (p[N].name == NOBODY -> N : PROCESSES - 1);
	printf("%d starts on another machine, and its old process goes on as %d\n", who, x);
	p[x].name = who;
	p[x].verified = true;
	p[x].role = p[who].role;
	p[x].term = p[who].term;
	p[x].vote = p[who].vote;
	p[x].last = p[who].last;
	p[x].durable = p[who].durable;
	p[x].applied = p[who].applied;
	p[x].votes = p[who].votes;
	p[x].replies = p[who].replies;
	for (k : 0 .. ENTRIES) { entry[k].listed = entry[k].listed | HAS(entry[k].listed, who) << x };
	p[who].role = FOLLOWER;
#ifdef OLD_ID_FROM_NAME
	drawVoterID(x);
	p[x].vote = p[who].vote;
#endif
	drawVoterID(who);
	loseDisk(who)
}

/* Under the old rules no two processes need run at once. The first is stopped for the move, and
   started again when the move is undone. Its machine still has the marker. */
inline moveBack() {
	d_step {
		me >= N && I.name != NOBODY && !I.verified && p[I.name].verified ->
		printf("%d is stopped, and %d starts again in its place\n", I.name, me);
		x = I.name;
		drawVoterID(x);
		I.verified = true
	}
}

/* A leader lists a member's new voter ID. A voter becomes a learner until the next change. */
#define MAY_RENEW(j) \
	(MAY_CHANGE(j) && HAS(MEMBERS(me), j) && (!HAS(VOTERS(me), j) || COUNT(VOTERS(me)) >= 3))

inline proposeNewID(j) {
#ifdef NO_TWO_STEPS
	proposeChange(MEMBERS(me), VOTERS(me));
#else
	proposeChange(MEMBERS(me), VOTERS(me) & ~BIT(j));
	WHEN(HAS(VOTERS(me), j)) entry[newest].returning = j END;
#endif
	unlist(j);
	entry[newest].listed = entry[newest].listed | BIT(j);
	printf("%d proposes entry %d, which lists the new voter ID of %d\n", me, newest, j)
}

inline renewAfterReboot(j) {
	d_step { MAY_RENEW(j) -> drawVoterID(j); proposeNewID(j) }
}

inline renewAfterMove(j) {
	d_step {
		MAY_RENEW(j) && MAY_MOVE(j) && IS_ASSUMED(BIT(j)) ->
		move(j);
		proposeNewID(j)
	}
}

/* The leader may also list an ID that a regroup or another leader has listed. */
inline renewWaiting(j) {
	d_step { MAY_RENEW(j) && !p[j].verified && !LISTS(I.applied, j) -> proposeNewID(j) }
}

#ifdef NO_ADMISSION_FLOOR
#define ADMISSION_FLOOR 0
#else
#define ADMISSION_FLOOR I.accepted
#endif
inline acceptAdmission(e) {
	d_step {
		!I.verified && HAS(committed, e) && HAS(entry[e].listed, me) &&
		entry[e].returning != me && entry[e].term >= ADMISSION_FLOOR ->
		printf("%d is admitted with entry %d\n", me, e);
		I.verified = true;
		I.term = entry[e].term;
		I.last = e;
		I.accepted = 0;
		damaged = damaged & ~BIT(me)
	}
}

/* A regroup. The proposer may have seen any log that ever existed, since a damaged disk or a
   member that is not needed can show it. Each needed member whose own log or term is above the
   proposal must have lost its disk, or the proposer would have seen that too. */

#define BEST_LIST entry[entry[best].change]
#ifdef NO_SMALLER_LIST
#define NEW_VOTERS BEST_LIST.voters
#else
#define NEW_VOTERS (BEST_LIST.voters & entry[bestApplied].voters)
#endif
#define OLDER_LIST entry[bestApplied]
#define EVERYONE (BEST_LIST.members | OLDER_LIST.members)
#define FEWEST_VOTERS COUNT(BEST_LIST.voters & OLDER_LIST.voters)

inline findNeeded() {
#if defined(NO_LAST_VOTERS)
	needed = OLDER_LIST.voters;
#elif defined(NO_COMMITTED_VOTERS)
	needed = BEST_LIST.voters;
#else
	needed = BEST_LIST.voters | OLDER_LIST.voters;
#endif
#ifndef NO_EARLIER_PARTICIPANTS
	needed = needed | entry[best].participants;
#endif
	WHEN(asksAll) needed = needed | EVERYONE END;
#ifndef OLD_ASK_ONLY_VOTERS
	WHEN(2 * (FEWEST_VOTERS / 2 + 1) < COUNT(EVERYONE)) needed = needed | EVERYONE END;
#endif
	skip
}

/* There is no regroup on a list in which a majority of the voters is a minority of the members. */
#define HAS_FEW_VOTERS(list) (2 * (COUNT(list.voters) / 2 + 1) < COUNT(list.members))
#if defined(NO_FEW_VOTERS_RULE) || defined(OLD_ASK_ONLY_VOTERS)
#define ARE_FEW_VOTERS false
#else
#define ARE_FEW_VOTERS (HAS_FEW_VOTERS(BEST_LIST) || HAS_FEW_VOTERS(OLDER_LIST))
#endif

/* Fewer than three voters regroup only if one that is in both lists was verified until it resigned,
   or if there are two, and at least one more member takes part. Any member that is not damaged may
   have been verified. So may one of two whose zombie has come back to its address. */
#define LASTING_VOTERS (BEST_LIST.voters & OLDER_LIST.voters)
#define IS_SMALL (COUNT(BEST_LIST.voters | OLDER_LIST.voters) < 3)
#ifdef NO_PAIRS
#define HAS_VERIFIED false
#else
#define HAS_VERIFIED \
	((LASTING_VOTERS & ~(damaged | lost)) != 0 || \
	(FEWEST_VOTERS == 2 && (BEST_LIST.listed & ~ALL) != 0))
#endif
#define HAS_THIRD (asksAll && FEWEST_VOTERS == 2 && COUNT(EVERYONE) >= 3)
#if defined(NO_SMALL_LIST_RULE) || defined(OLD_ASK_ONLY_VOTERS)
#define IS_REFUSED ARE_FEW_VOTERS
#else
#define IS_REFUSED (ARE_FEW_VOTERS || (IS_SMALL && !HAS_VERIFIED && !HAS_THIRD))
#endif

#if defined(NO_HIGHEST_TERM)
#define SHOWN_TERM(j) 0
#elif defined(NO_SINGLE_ACCEPTANCE)
/* Its evidence may be from before it accepted the other proposal. */
#define SHOWN_TERM(j) (p[j].accepted == 0 -> p[j].term : 0)
#else
#define SHOWN_TERM(j) p[j].term
#endif
#define ABOVE_PROPOSAL(j) (RANK(p[j].last) > RANK(best) || SHOWN_TERM(j) >= newTerm)

inline acceptRegroup(who) {
#if defined(NO_RESIGNING)
	WHEN(!p[who].verified) drawVoterID(who) END;
#elif defined(NO_SINGLE_ACCEPTANCE)
	WHEN(p[who].verified) drawVoterID(who) END;
#else
	WHEN(p[who].verified || p[who].accepted != 0) drawVoterID(who) END;
#endif
	WHEN(HAS(lost, who))
		printf("%d has an old or empty disk\n", who);
		loseDisk(who)
	END;
	p[who].accepted = newTerm;
#ifndef NO_PROMISE
	WHEN(!HAS(damaged | excused, who)) p[who].term = newTerm END
#endif
}

inline recordRegroup() {
	extendLog(best);
	printf("the regroup is entry %d\n", newest);
	entry[newest].term = newTerm;
	entry[newest].regroupTerm = newTerm;
	entry[newest].change = newest;
	entry[newest].previousChange = newest;
	entry[newest].members = BEST_LIST.members;
	entry[newest].voters = NEW_VOTERS;
	entry[newest].listed = needed & BEST_LIST.members;
	entry[newest].participants = needed;
	/* A member stays returning unless its promotion is known to be committed. */
	entry[newest].returning =
		(BEST_LIST.returning != NOBODY -> BEST_LIST.returning : OLDER_LIST.returning);
	committed = committed | BIT(newest)
}

inline findLost() {
	lost = moving;
	for (k : 0 .. N - 1) { WHEN(HAS(needed, k) && ABOVE_PROPOSAL(k)) lost = lost | BIT(k) END }
}

inline completeRegroup() {
	findLost();
	WHEN(IS_ASSUMED(lost) && !IS_REFUSED)
		printf("the set %d regroups from entry %d in term %d\n", needed, best, newTerm);
		for (i : 0 .. N - 1) {
			WHEN(HAS(moving, i)) move(i) END;
			WHEN(HAS(needed, i)) acceptRegroup(i) END
		};
		recordRegroup()
	END
}

#define ROOM_FOR_ZOMBIES (p[N].name == NOBODY -> ZOMBIES : ZOMBIES - 1)
#define mayMove(j) \
	(HAS(needed, j) && BIT(j) > moving && MAY_MOVE(j) && COUNT(moving) < ROOM_FOR_ZOMBIES) -> \
	moving = moving | BIT(j)
/* A minority of the new voters need not store the term, since their disks may be full. */
#define mayExcuse(j) \
	(HAS(needed, j) && BIT(j) > excused && IS_MAJORITY(~(excused | BIT(j)), NEW_VOTERS)) -> \
	excused = excused | BIT(j)

inline regroup() {
	newest < ENTRIES;
	select (best : 0 .. newest);
	if
	:: bestApplied = entry[best].previousChange
	:: !IS_REGROUP(entry[best].change) && HAS(committed, entry[best].change) ->
		bestApplied = entry[best].change
	fi;
	if
	:: IS_SMALL -> asksAll = true
	:: skip
	fi;
	d_step { findNeeded() };
	WHEN(entry[best].term < TERMS)
		select (newTerm : entry[best].term + 1 .. TERMS);
#if ZOMBIES > 0
		do FOR_ANY(mayMove) :: break od;
#endif
#ifdef FULL_DISKS
		do FOR_ANY(mayExcuse) :: break od;
#endif
		skip;
		d_step { completeRegroup() }
	END
}

/* A rule that was proposed, and is not in the code: a verified voter of two regroups with the
   demoted member, if that is verified too. The other voter then no longer has every commit. */
inline regroupWithDemoted(j) {
	d_step {
		newest < ENTRIES && I.term < TERMS && I.verified && p[j].verified && p[j].term <= I.term &&
		HAS(committed, entry[I.last].change) && COUNT(entry[entry[I.last].change].voters) == 2 &&
		HAS(entry[entry[I.last].change].voters, me) && LISTS(entry[I.last].change, me) &&
		!HAS(entry[entry[I.last].change].voters, j) && LISTS(entry[I.last].change, j) &&
		RANK(p[j].last) <= RANK(I.last) ->
		best = I.last;
		bestApplied = entry[best].change;
		newTerm = I.term + 1;
		needed = BIT(me) | BIT(j);
		printf("%d regroups with the demoted member %d\n", me, j);
		acceptRegroup(me);
		acceptRegroup(j);
		recordRegroup();
		entry[newest].voters = needed
	}
}

/* In no state may a regroup be possible that would drop a confirmed entry. This last regroup needs
   no room within the bounds. */
inline tryEveryRegroup() {
	newTerm = TERMS + 1;
	moving = 0;
	for (best : 0 .. newest) {
		for (i : 0 .. 3) {
			bestApplied = (i % 2 == 0 -> entry[best].previousChange : entry[best].change);
			asksAll = i / 2;
			WHEN(!CONTAINS(best, confirmed) && MAY_HAVE_APPLIED(best, bestApplied) &&
				(i % 2 == 0 || !IS_REGROUP(bestApplied)) && (!asksAll || IS_SMALL))
				findNeeded();
				findLost();
				WHEN(IS_ASSUMED(lost) && !IS_REFUSED)
					printf("the set %d regroups from entry %d, with old disks in the set %d\n",
						needed, best, damaged | lost);
					REQUIRE(commitsSurvive, false)
				END
			END
		}
	}
}

/* A quorum check that begins after a later leader has served must fail. Replies are collected
   over time, and a member that is yet to be admitted may still reply. */
#define DEPOSED(i) (p[i].role != FOLLOWER && !CONTAINS(p[i].last, confirmed))
/* While a change is not applied, a grant names whichever list has an even number of voters. */
#ifdef NO_BOTH_LISTS
#define NAMED(i) p[i].applied
#else
#define NAMED(i) (COUNT(VOTERS(i)) % 2 == 1 -> entry[p[i].last].change : p[i].applied)
#endif
#ifdef NO_IDS_IN_CHECKS
#define COUNTS_FOR(i, k) (p[k].name != NOBODY)
#else
#define COUNTS_FOR(i, k) LISTS(NAMED(i), k)
#endif
#ifdef NO_ADMISSION_FLOOR
#define REPLY_TERM(k) (p[k].verified -> p[k].term : 0)
#else
#define REPLY_TERM(k) (p[k].verified -> p[k].term : p[k].accepted)
#endif
inline runQuorumChecks() {
	for (i : 0 .. PROCESSES - 1) {
		WHEN(LEADS(i) && DEPOSED(i))
			for (k : 0 .. PROCESSES - 1) {
				WHEN(COUNTS_FOR(i, k) && REPLY_TERM(k) <= p[i].term)
					p[i].replies = p[i].replies | BIT(p[k].name)
				END
			};
#ifdef NO_QUORUM_CHECK
			p[i].replies = ALL;
#endif
			REQUIRE(deposedLeaderIsRefused,
				p[i].role != SERVING || !IS_MAJORITY(p[i].replies, entry[NAMED(i)].voters))
		END
	}
}

#include "group-symmetry.pml"

inline finishStep() {
	d_step {
		runQuorumChecks();
		tryEveryRegroup();
		sortMembers();
		i = 0; k = 0; x = 0; y = 0; best = 0; bestApplied = 0;
		newTerm = 0; needed = 0; moving = 0; excused = 0; lost = 0; asksAll = false
	}
}

#define FOR_ANY_ENTRY(step) FOR_RANGE(ENTRIES, step) :: step(ENTRIES)
#if ZOMBIES == 0
#define FOR_ANY_PROCESS(step) FOR_ANY(step)
#elif ZOMBIES == 1
#define FOR_ANY_PROCESS(step) FOR_ANY(step) :: step(N)
#else
#define FOR_ANY_PROCESS(step) FOR_ANY(step) :: step(N) :: step((N + 1))
#endif

proctype process() {
	do
	:: atomic {
		if
		:: if FOR_ANY_PROCESS(startElection) FOR_ANY_PROCESS(continueElection) fi;
			countVotes()
#ifdef NO_DURABLE_CANDIDACY
		:: forgetCandidacy()
#endif
		:: raiseCeiling()
		FOR_ANY_ENTRY(storeAndReply)
		FOR_ANY_ENTRY(commitAlone)
#ifdef LATE_DISKS
		FOR_ANY_ENTRY(storeOwn)
		:: loseOwn()
#endif
		FOR_ANY(promote)
#ifdef DEMOTIONS
		FOR_ANY(demote)
#endif
#ifdef CHANGES
		FOR_ANY(add)
		FOR_ANY(remove)
#endif
#ifdef GROWING
		FOR_ANY(add)
#endif
#ifdef WITH_DEMOTED
		FOR_ANY(regroupWithDemoted)
#endif
#ifdef RENEWALS
		FOR_ANY(renewAfterReboot)
		FOR_ANY(renewWaiting)
#if ZOMBIES > 0
		FOR_ANY(renewAfterMove)
#endif
#endif
#ifdef OLD_ID_FROM_NAME
		:: moveBack()
#endif
		FOR_ANY_ENTRY(acceptAdmission)
		:: me == 0 -> regroup()
		fi;
		finishStep()
	}
	od
}

init {
	atomic {
		entry[0].term = 1;
		entry[0].log = BIT(0);
		entry[0].members = FIRST_MEMBERS;
		entry[0].voters = FIRST_VOTERS;
		entry[0].listed = FIRST_MEMBERS;
		entry[0].returning = NOBODY;
		for (k : 0 .. PROCESSES - 1) {
			p[k].name = (k < N -> k : NOBODY);
			p[k].verified = HAS(FIRST_MEMBERS, k);
			p[k].term = HAS(FIRST_MEMBERS, k);
			p[k].vote = NOBODY;
			run process()
		};
		p[0].role = SERVING;
		k = 0
	}
}

/* Can two branches of one storage node both be heard? The rules are those of package notary.

   Branch 0 is the original. At any moment its disk is copied, and that copy is branch 1, which
   may begin to run at any later time. The original may have died, which is an old disk, or may
   go on, which is a clone. With MEMORY the copy has the process's memory too, and makes no start.

   SEATS is 3, 5 or 6. With CHANGE there are three, of which one is replaced. With OLD_NOTARY the
   disk of notary 0 is put back once. A probe, its sync and its answer are one step, and the
   answer may be lost. A probe may be late, and so lack the last mark. With LETTERS, one probe
   also goes through the coordinator. It and its answer take any time, no fence stops them, and
   the answer goes to whichever branch sends the next heartbeat. */

#ifndef SEATS
#define SEATS 5
#endif
#ifndef MARKS
#define MARKS 2
#endif
#ifdef CHANGE
#define NOTARIES 4
#define FIRST 7
#define NEXT 14
#define MAJORITY 2
#else
#define NOTARIES SEATS
#define FIRST ((1 << SEATS) - 1)
#define NEXT FIRST
#define MAJORITY (SEATS / 2 + 1)
#endif

#define has(set, n) ((set) >> (n) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + \
	has(set, 5))

typedef Branch {
	bit exists, isUnverified;
	/* These are serials of marks. changedAt is the first that covers the joint assignment. */
	byte last, countersigned, changedAt;
	/* 0 is the first seats, 1 is joint, and 2 is the next seats. */
	byte phase;
	byte synced[NOTARIES];
	/* The notaries that have accepted a probe since the start, the doubt or the read began. */
	byte accepted;
	/* knowsEra: it has the present era of notary 0. doubts: it has heard one that is new. */
	bit knowsEra, doubts;
	bit isReading
}
Branch b[2];

/* Each notary holds a serial, and the branch that made it. fenced has those that no longer hear
   the original's process, since they have met a later incarnation. */
byte held[NOTARIES], fenced;
bit heldOf[NOTARIES];
/* fork is the serial of the last mark that the branches share. */
byte fork;
bit isGranted;
byte oldPhase, oldHeld;
bit oldHeldOf, oldFenced;
byte i, n, upTo, set;
/* The letter is unsent (0), a probe (1), an answer (2) or gone (3). */
byte letter, letterTo, letterUpTo, letterCountersigned;
bit letterOf;

#define me b[i]
#define hasGoneOn(j) (b[1].exists && b[j].countersigned > fork)
#define oneHistory (!(hasGoneOn(0) && hasGoneOn(1)))

#ifdef NO_DIGEST
#define isOwn(n) (held[n] <= upTo)
#else
#define isOwn(n) (held[n] <= upTo && (heldOf[n] == i || held[n] <= fork))
#endif
#ifdef NO_JOINT_PHASE
#define isQuorum(s) (count((s) & (me.phase == 0 -> FIRST : NEXT)) >= MAJORITY)
#else
#define isQuorum(s) ((me.phase == 2 || count((s) & FIRST) >= MAJORITY) && \
	(me.phase == 0 || count((s) & NEXT) >= MAJORITY))
#endif
#if SEATS >= 5 && !defined(CHANGE) && !defined(NO_SPARE_NOTARY)
#define spare (has(me.accepted, 0) && !me.knowsEra)
#else
#define spare 0
#endif
#define verifies (count(me.accepted & (me.phase == 2 -> NEXT : FIRST)) >= \
	MAJORITY - (NOTARIES == 6) + spare)
#define trusted(s) (me.doubts -> (s) & 62 : (s))

inline probe() {
	select (n : 0 .. NOTARIES - 1);
	if
	:: upTo = me.last
	:: me.last > me.countersigned + 1 -> upTo = me.last - 1
	fi;
	if
	:: i == 0 && has(fenced, n)
#ifdef LOST_ZONE
	:: i == 1 && n >= NOTARIES - 2 /* The copy never reaches two notaries. */
#endif
	:: else ->
#if !defined(MEMORY) && !defined(NO_FENCE)
		fenced = fenced | i << n;
#endif
		if
		:: held[n] <= me.countersigned || isOwn(n) ->
			if
			:: upTo > me.countersigned -> held[n] = upTo; heldOf[n] = (i && upTo > fork)
			:: else
			fi;
			if
			:: skip /* The answer is lost. */
			:: true ->
#ifndef NO_DOUBT
				if
				:: n == 0 && !me.knowsEra && !me.isUnverified && !me.doubts ->
					me.doubts = 1; me.accepted = 0
				:: else
				fi;
#endif
				me.synced[n] = (upTo > me.synced[n] -> upTo : me.synced[n]);
				if
				:: me.isUnverified || me.doubts || me.isReading ->
					me.accepted = me.accepted | 1 << n
				:: else
				fi
			fi
		:: else
		fi
	fi
}

inline countersign() {
	select (upTo : me.countersigned + 1 .. me.last);
	for (n : 0 .. NOTARIES - 1) { set = set | (me.synced[n] >= upTo) << n };
	if
	:: isQuorum(trusted(set)) ->
		me.countersigned = upTo;
		for (n : 0 .. NOTARIES - 1) { me.synced[n] = (me.synced[n] > upTo -> me.synced[n] : 0) };
		assert(oneHistory)
	:: else
	fi
}

inline takeLetter() {
	i = letterOf; n = letterTo; upTo = letterUpTo;
	if
	:: held[n] <= letterCountersigned || isOwn(n) || (!b[1].exists && held[n] <= upTo) ->
		letter = 2;
		if
		:: upTo > letterCountersigned -> held[n] = upTo; heldOf[n] = (i && upTo > fork)
		:: else
		fi
	:: else -> letter = 3
	fi
}

/* Only a branch that has the memory of the other also has its probes' numbers. */
inline hearLetter() {
	n = letterTo; upTo = letterUpTo; letter = 3;
	if
	:: upTo > me.synced[n] && (i == letterOf || upTo <= fork) -> me.synced[n] = upTo
	:: else
	fi;
#ifdef OLD_LETTERS_FOR_READS
	me.accepted = me.accepted | me.isReading << n;
#endif
	letterTo = 0; letterUpTo = 0; letterCountersigned = 0; letterOf = 0
}

inline copyDisk() {
	fork = b[0].last;
	b[1].exists = 1; b[1].last = fork; b[1].countersigned = b[0].countersigned;
	b[1].phase = b[0].phase; b[1].changedAt = b[0].changedAt; b[1].knowsEra = b[0].knowsEra;
#ifdef MEMORY
	for (n : 0 .. NOTARIES - 1) { b[1].synced[n] = b[0].synced[n] };
	b[1].doubts = b[0].doubts; b[1].accepted = b[0].accepted
#else
	b[1].isUnverified = 1
#endif
}

#ifdef MEMORY
#define runs (me.exists)
#define isHolder 1
#else
#define runs (me.exists && (i == 0 || isGranted))
#define isHolder (i == isGranted)
#endif
#define takesPart (runs && !me.isUnverified)

init {
	b[0].exists = 1; b[0].knowsEra = 1;
end:
	do
	:: atomic {
		if :: i = 0 :: i = 1 fi;
		if
		:: runs -> probe()
		:: takesPart && me.last < MARKS -> me.last++
		:: takesPart && me.last > me.countersigned -> countersign()
		:: i == 0 && !b[1].exists -> copyDisk()
#ifndef MEMORY
		:: i == 1 && me.exists && !isGranted -> isGranted = 1
#endif
		/* A start, or a doubt of a notary's new era, ends by the stricter count. A doubt also
		   ends when the coordinator says that no later incarnation has been granted. */
		:: runs && (me.isUnverified || me.doubts) && (verifies || (me.doubts && isHolder)) ->
			me.knowsEra = me.knowsEra || has(me.accepted, 0);
			me.isUnverified = 0; me.doubts = 0; me.accepted = 0
#ifdef READS
		/* Only a read that arrives after the other branch has gone on can be stale. */
		:: takesPart && !me.isReading && !me.doubts && hasGoneOn(1 - i) ->
			me.isReading = 1; me.accepted = 0
#ifdef NO_ROUND_FOR_READS
		:: me.isReading -> assert(!me.isReading)
#else
		:: me.isReading && isQuorum(trusted(me.accepted)) -> assert(!me.isReading)
#endif
#endif
#ifdef CHANGE
		:: takesPart && me.phase == 0 && me.last < MARKS ->
			me.phase = 1; me.last++; me.changedAt = me.last
		:: me.phase == 1 && me.countersigned >= me.changedAt -> me.phase = 2
#endif
#ifdef LETTERS
		:: takesPart && isHolder && me.phase == 1 && letter == 0 ->
			select (letterTo : 0 .. 1);
			letter = 1; letterOf = i; letterUpTo = me.last; letterCountersigned = me.countersigned
		:: letter == 1 -> takeLetter()
		:: letter == 2 && takesPart && isHolder -> hearLetter()
#endif
#ifdef OLD_NOTARY
		:: oldPhase == 0 ->
			oldPhase = 1; oldHeld = held[0]; oldHeldOf = heldOf[0]; oldFenced = has(fenced, 0)
		:: oldPhase == 1 ->
			oldPhase = 2; held[0] = oldHeld; heldOf[0] = oldHeldOf; fenced = fenced & 62 | oldFenced;
			oldHeld = 0; oldHeldOf = 0; oldFenced = 0; b[0].knowsEra = 0; b[1].knowsEra = 0
#endif
		:: else
		fi;
		i = 0; n = 0; upTo = 0; set = 0
	}
	od
}

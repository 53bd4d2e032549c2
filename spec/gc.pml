/* Locks before versions (internal/gc/doc.go). One transaction writes a primary key and some
   others, while the safe point is raised, searched for and collected at, again and again. Its
   client may stop for good at any step, and its prewrites may arrive at any time, any number of
   times. Each key stands for whichever range holds it at that moment, and for that range's
   committed state, which storage.pml shows to outlast splits, merges, moves and elections. */

#ifndef KEYS
#define KEYS 2
#endif
#define LAST_TIME 6
#define PRIMARY 0

byte time;
byte startTS, commitTS;
/* The commit timestamp of a later write of the primary key, which makes the record garbage. */
byte overwrittenAt;

bit locked[KEYS], hasVersion[KEYS], hasRollback[KEYS];
byte horizon[KEYS];
/* The keys whose prewrite the client has seen succeed. */
byte acknowledged;
#define ALL ((1 << KEYS) - 1)

byte safePoint, searching, cleared;
/* The keys that the coordinator has counted in the present search. */
byte counted;
/* The safe point below which a read has found no lock on a key. Its report may come late. */
byte foundClear[KEYS];
/* What a resolver that has met a key's lock has learned at the primary. It may act on it late. */
mtype = { undecided, commit, rollback };
mtype verdict[KEYS] = undecided;
bit hasMetLock[KEYS];

/* No process can read these. */
bit isCommitted;
bit isAtomic = true;

#define IS_CLEAR(k) (!locked[k] || startTS >= searching)

inline rollBack(k) {
	isAtomic = !(isCommitted && locked[k]);
	assert(isAtomic);
	locked[k] = false;
	hasRollback[k] = true
}

inline commitLock(k) {
	isAtomic = isCommitted;
	assert(isAtomic);
	locked[k] = false;
	hasVersion[k] = true
}

active [KEYS] proctype Key() {
	byte k = _pid;
end:
	do
	/* A prewrite, perhaps repeated or late. */
#ifdef NO_HORIZON
	:: d_step { startTS && !hasVersion[k] && !hasRollback[k] ->
#else
	:: d_step { startTS && !hasVersion[k] && !hasRollback[k] && startTS >= horizon[k] ->
#endif
		locked[k] = true; acknowledged = acknowledged | 1 << k }

	/* The primary key decides. It may roll an undecided transaction back at any time. */
	:: d_step { k == PRIMARY && commitTS && locked[k] -> isCommitted = true; commitLock(k) }
	:: d_step { k == PRIMARY && startTS && !hasVersion[k] -> rollBack(k) }

	/* A reader or the collector resolves another lock, in three steps. A transaction that is
	   forgotten at its primary key counts as rolled back. */
	:: d_step { k != PRIMARY && locked[k] -> hasMetLock[k] = true }
	:: d_step { hasMetLock[k] && hasVersion[PRIMARY] -> verdict[k] = commit }
	:: d_step { hasMetLock[k] && !hasVersion[PRIMARY] && !locked[PRIMARY] &&
		(hasRollback[PRIMARY] || startTS < horizon[PRIMARY]) -> verdict[k] = rollback }
	:: d_step { locked[k] && verdict[k] == commit -> commitLock(k) }
	:: d_step { locked[k] && verdict[k] == rollback -> rollBack(k) }
#ifdef NO_QUESTION
	:: d_step { locked[k] && startTS < searching -> rollBack(k) }
#endif

	/* The search, and its report. */
#if defined(RESOLVING_CLEARS)
	:: d_step { searching && (IS_CLEAR(k) || verdict[k] != undecided) -> foundClear[k] = searching }
#elif defined(STALE_READ)
	:: d_step { searching && (IS_CLEAR(k) || k != PRIMARY) -> foundClear[k] = searching }
#else
	:: d_step { searching && IS_CLEAR(k) -> foundClear[k] = searching }
#endif
#ifdef OLD_REPORTS
	:: d_step { searching && foundClear[k] -> counted = counted | 1 << k }
#else
	:: d_step { searching && foundClear[k] == searching -> counted = counted | 1 << k }
#endif

	/* A collection. A merge can also bring a key the horizon of its neighbour. */
	:: d_step { cleared > 0 ->
		horizon[k] = (cleared > horizon[k] -> cleared : horizon[k]);
		hasRollback[k] = hasRollback[k] && startTS >= cleared;
		hasVersion[k] = hasVersion[k] &&
			!(k == PRIMARY && overwrittenAt && overwrittenAt < cleared) }
	:: d_step { horizon[(k + 1) % KEYS] > horizon[k] -> horizon[k] = horizon[(k + 1) % KEYS] }
	od
}

active proctype Clients() {
end:
	do
	:: d_step { time < LAST_TIME && !startTS -> time++; startTS = time }
	:: d_step { time < LAST_TIME && !commitTS && acknowledged == ALL -> time++; commitTS = time }
	:: d_step { time < LAST_TIME && isCommitted && !overwrittenAt -> time++; overwrittenAt = time }
	od
}

active proctype Coordinator() {
end:
	do
	/* No hold counts here, since any can lapse. */
	:: d_step { time < LAST_TIME && safePoint <= time -> time++; safePoint = time }
#ifdef FUTURE_SAFE_POINT
	:: d_step { safePoint = LAST_TIME }
#endif
	:: d_step { !searching && safePoint > cleared -> searching = safePoint; counted = 0 }
#ifdef SKIPS_DEAD_RANGE
	:: d_step { searching && (counted | 2) == ALL -> cleared = searching; searching = 0 }
#else
	:: d_step { searching && counted == ALL -> cleared = searching; searching = 0 }
#endif
	/* A new leader has no search, and after a recovery it has cleared nothing either. */
	:: d_step { searching = 0; counted = 0 }
	:: d_step { searching = 0; counted = 0; cleared = 0 }
	od
}

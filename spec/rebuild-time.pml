/*
 * One transaction beside one run of `meridian range recover`. Its secondary key is in the range
 * that is rebuilt, and its primary key is in a range that loses nothing. The question is whether
 * the primary key can commit without the secondary, after an audit has found both unchanged.
 *
 * The lost nodes may only be cut off, and then acknowledge prewrites that their lease covers, at
 * any time. That they serve nothing else is what rebuild.pml shows.
 */

#define NODES 3          /* The primary key's range. The last node joins at any time. */
#define NEWCOMER (NODES - 1)

mtype = { NONE, LOCKED, COMMITTED, ROLLED_BACK };

byte oracle = 1;
byte leaseEnd = 255;     /* The lost nodes serve only timestamps below this. */
byte logged;             /* The time of the rebuild in the coordinator's log. */
byte stored[NODES];      /* The same, on each node's disk. */
bool joined[NODES];
byte leader;

bool rebuilt;
bool lostLock;           /* Only lost nodes have the secondary key's lock. */
mtype primary = NONE;
bool commitInLog;        /* A commit has been proposed, and is yet to be applied. */
bool audited;

inline take(into) { d_step { into = oracle; oracle++ } }

/* A reader that meets the primary lock goes through the log, behind any commit there. */
inline applyLog() {
	if
	:: commitInLog && primary == LOCKED -> primary = COMMITTED
	:: else
	fi;
	commitInLog = false
}

active proctype transaction() {
	byte start;
	take(start);
	primary = LOCKED;
	atomic {
		if
		:: start < leaseEnd -> lostLock = true
		:: rebuilt
		fi
	}
	atomic {
		if
#ifndef OLD_REBUILT_RANGES_ONLY
		:: start < stored[leader] ->
			if
			:: primary == LOCKED -> primary = ROLLED_BACK
			:: else
			fi
#endif
		:: else -> commitInLog = true
		fi
	}
	atomic {
		applyLog();
		bool noHalfAppearsLater = !(audited && lostLock && primary == COMMITTED);
		assert(noHalfAppearsLater)
	}
}

active proctype recover() {
	byte time, node;
	bool listed[NODES];
	atomic { joined[0] = true; joined[1] = true }
#ifdef NO_WAIT_BEFORE_THE_TIME
	take(time);
#endif
	leaseEnd = oracle;
#ifndef NO_WAIT_BEFORE_THE_TIME
	take(time);
#endif
#ifndef NO_LOGGED_TIME
	logged = time;
#endif
	d_step { for (node : 0 .. NODES - 1) { listed[node] = joined[node] } }
	for (node : 0 .. NODES - 1) {
		if
		:: listed[node] -> stored[node] = time
		:: else
		fi
	}
	rebuilt = true;

	/* The audit reads the primary key. It may leave a live lock alone, by reading below it. */
	atomic {
		applyLog();
		audited = (primary != COMMITTED)
	}
}

active proctype newcomer() {
	atomic { stored[NEWCOMER] = logged; joined[NEWCOMER] = true }
}

active proctype elections() {
	do
	:: leader = 0
	:: leader = 1
	:: joined[NEWCOMER] -> leader = NEWCOMER
	od
}

/* Pinned routes, as in internal/placement/pins.

   A range's route names a thief and an honest holder, and may come to name neither. The holder may
   miss any change. A gateway has a route from when it named both, and makes one request. It must
   not believe the thief, unless the range map still named it when that request began.

   To lose the thief also stands for a split or a merge, which follow the same rule. The holder's
   disk is sound, since notary.pml covers that, and timestamps keep their order. */

#include "sets.pml"

#define DELEGATION 1
#ifndef END_OF_TIME
#define END_OF_TIME 3
#endif
#define LAST_EPOCH 2
#define LAST_NUMBER 3
#define UNKNOWN 255

/* The oracle and the log, with the range map. */
byte oracle = 1;
bit isLogged, isSecondTerm;
byte loggedLimit;
byte epoch;
bit namesThief = true, namesHolder = true;

/* The leader's table. A time of 0 is none. Numbers of all terms differ, as fences see to. */
byte now, lastNumber, number, ends, closedUntil, recalledUntil, departedUntil, limit;

/* The holder, and its one call. Its replica is at heldEpoch. */
mtype = { IDLE, GRANTED, CONFIRMED, BEGUN, STAMPED, AGREED };
byte heldEpoch, heldNumber, heldEnds;
bit isPinned;
mtype call = IDLE;
byte callNumber, callEnds;
bit callPins;

/* The gateway. */
mtype request = IDLE;
byte route, stamp;
bit thiefWasNamed;

bit onlyANamedNodeIsBelieved = true;

inline recall() {
	lastNumber++;
	number = lastNumber
}

inline change() {
	epoch++;
	recalledUntil = 0
}

inline noteTime() {
	now = oracle;
	WHEN(closedUntil == UNKNOWN) closedUntil = now + DELEGATION END
}

#define UNAWARE (namesHolder && number != 0 && heldEpoch <= epoch)
#ifdef NO_DEPARTURES
#define OPEN (epoch < LAST_EPOCH && closedUntil == 0)
#else
#define OPEN (epoch < LAST_EPOCH && closedUntil == 0 && departedUntil == 0)
#endif
#ifdef NO_WAIT
#define HAS_WAITED (recalledUntil != 0)
#else
#define HAS_WAITED (recalledUntil != 0 && recalledUntil < now)
#endif

active proctype world() {
	select(route : 0 .. 1);
	do
	:: d_step { oracle < END_OF_TIME -> oracle++ }

	/* The leader. */
	:: d_step {
		noteTime();
		WHEN(closedUntil < now) closedUntil = 0 END;
		WHEN(departedUntil < now) departedUntil = 0 END;
		WHEN(ends < now) number = 0; ends = 0 END
	}
	:: d_step { HAS_WAITED && recalledUntil < now -> recalledUntil = 0 }
	:: d_step {
		closedUntil + number + recalledUntil + departedUntil + limit == 0 ->
		isLogged = false; loggedLimit = 0
	}
	/* The first leader may log a limit at any time, and either may lift it. */
	:: d_step {
		!isSecondTerm && isLogged && limit == 0 ->
		noteTime(); limit = now + DELEGATION; loggedLimit = limit
	}
	:: d_step { limit = 0 }
	:: d_step {
		!isSecondTerm ->
		isSecondTerm = true;
		now = 0; number = 0; ends = 0; recalledUntil = 0; departedUntil = 0;
#ifndef NO_INHERITANCE
		closedUntil = (isLogged -> (loggedLimit != 0 -> loggedLimit : UNKNOWN) : 0);
#endif
		limit = loggedLimit;
		WHEN(call == GRANTED) call = IDLE END
	}

	/* Changes of the route. The first takes no node out of it. */
	:: d_step { epoch < LAST_EPOCH -> change() }
	:: d_step { namesHolder && heldEpoch <= epoch -> heldEpoch++ }
	:: d_step {
		OPEN && namesThief && epoch >= route && (!UNAWARE || HAS_WAITED) ->
		namesThief = false;
		change()
	}
	:: d_step {
		OPEN && UNAWARE && recalledUntil == 0 && lastNumber < LAST_NUMBER ->
#ifndef NO_NEW_NUMBER
		recall();
#endif
		recalledUntil = ends
	}
	:: d_step {
		OPEN && namesHolder && lastNumber < LAST_NUMBER ->
		WHEN(UNAWARE) recall(); departedUntil = ends END;
		namesHolder = false;
		change()
	}

	/* The holder's call, with its quorum check. The answer may be late or lost. */
	:: d_step {
		call == IDLE && (number != 0 || lastNumber < LAST_NUMBER) ->
		isLogged = true;
		noteTime();
		WHEN(number == 0) recall() END;
		ends = now + DELEGATION;
#ifndef NO_LIMIT
		WHEN(limit != 0 && limit < ends) ends = limit END;
#endif
#ifndef NO_LOGGED_LIFT
		loggedLimit = limit;
#endif
		call = GRANTED; callNumber = number; callEnds = ends;
		callPins = namesHolder && epoch == route;
#ifndef NO_UNPINNING
		callPins = callPins && recalledUntil == 0
#endif
	}
	:: d_step { call == GRANTED -> call = CONFIRMED }
	:: d_step { call = IDLE; callNumber = 0; callEnds = 0; callPins = false }
	:: d_step {
		call == CONFIRMED ->
		isPinned = callPins || (isPinned && heldNumber == callNumber);
		heldNumber = callNumber; heldEnds = callEnds
	}

	/* The request. */
	:: d_step { request == IDLE -> request = BEGUN; thiefWasNamed = namesThief }
	:: d_step {
		request == BEGUN ->
		request = STAMPED;
#ifndef NO_NEW_TIMESTAMP
		stamp = oracle
#endif
	}
	:: d_step { request == STAMPED && heldEpoch == route -> request = AGREED }
	:: d_step {
		request == AGREED && isPinned && stamp <= heldEnds ->
		onlyANamedNodeIsBelieved = thiefWasNamed;
		assert(onlyANamedNodeIsBelieved)
	}
	od
}

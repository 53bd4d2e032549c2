/* The times from which generations begin, when each may be lost at once, and leave no trace.

   recovery.pml shows that a generation starts above what its survivors have stored. Here the
   survivors know nothing. A recovery has only the roll's horizon, or else only wall clocks, which
   are up to SLOW ticks behind the old group's clock. The old group has stopped when it begins.

   A generation has one voter, which may restart with a wall clock that is ahead.

   With ORACLE_LEAD, the first generation is founded above another oracle that was so far ahead. */

#include "sets.pml"

/* These stand for the 3 s by which a ceiling leads the clock, and the margin of 10 s. */
#define WINDOW 2
#define MARGIN 5
#define END_OF_TIME 24
#ifndef SLOW
#define SLOW (MARGIN - 1)
#endif
#ifdef WITHOUT_ROLL
#define HAS_ROLL false
#else
#define HAS_ROLL true
#endif

#ifdef ORACLE_LEAD
#define ORACLE_HIGHEST (MARGIN + ORACLE_LEAD)
#else
#define ORACLE_LEAD 0
#define ORACLE_HIGHEST 0
#endif
#ifdef NO_LOGGED_LEAD
#define LOGGED_LEAD 0
#else
#define LOGGED_LEAD ORACLE_LEAD
#endif

mtype = { SERVING, DOWN, WAITING };
mtype phase = SERVING;

byte now = MARGIN;
byte clock = MARGIN;  /* The group's, as if somebody had kept it. */
byte logged = MARGIN; /* The last reading in the log. */
byte floor, highest, horizon, wait, estimate;

bit floorCoversEveryTimestamp = true;
bit beginsAboveOldOracle = true;
bit clockIsNotAhead = true;
bit clockCountsTheWait = true;

/* The clock starts in the old oracle's last tick, so only the ceiling is above that oracle. */
inline found() {
	d_step {
		highest = ORACLE_HIGHEST;
		horizon = highest + 1;
		clock = now + ORACLE_LEAD;
		logged = clock;
#ifndef NO_FOUNDING_FLOOR
		floor = highest + 1;
#endif
		skip
	}
}

inline tick() {
	d_step {
		now < END_OF_TIME ->
		now++;
		clock++;
		WHEN(wait > 0) wait-- END;
		skip
	}
}

/* A change of leader can put timestamps a window ahead at any time. */
inline serve() {
	d_step {
		phase == SERVING ->
		logged = clock;
		highest = MAX(highest, MAX(floor, clock + WINDOW));
		horizon = MAX(horizon, highest + 1);
		printf("at %d, the timestamp %d is given\n", now, highest);
		REQUIRE(beginsAboveOldOracle, MAX(floor, clock) > ORACLE_HIGHEST);
		REQUIRE(clockIsNotAhead, clock <= now + ORACLE_LEAD)
	}
}

#ifdef OLD_ROLL_AHEAD
#define LEAD MARGIN
#else
#define LEAD WINDOW
#endif

/* A keeper that has restarted makes the plan wait for longer than the horizon calls for. */
inline planByRoll(leastWait) {
	wait = MAX(horizon - LEAD - estimate, leastWait);
#ifdef OLD_WAIT_LEFT_OUT
	logged = MAX(estimate, horizon - LEAD);
#else
	logged = estimate + wait;
#endif
	floor = logged + LEAD
}

inline planByClocks() {
#if defined(OLD_MARGIN_AHEAD)
	logged = estimate;
	floor = logged + MARGIN
#else
	logged = estimate + MARGIN;
#ifdef NO_WINDOW
	floor = logged;
#else
	floor = logged + WINDOW;
#endif
	wait = MARGIN
#endif
}

inline recover(slow, byRoll, leastWait) {
	d_step {
		phase == DOWN && (HAS_ROLL || !byRoll) && clock >= slow + ORACLE_LEAD ->
		estimate = clock - ORACLE_LEAD - slow + LOGGED_LEAD;
		if
		:: byRoll -> planByRoll(leastWait)
		:: else -> planByClocks()
		fi;
		printf("at %d, a plan has the floor %d (by the roll: %d)\n", now, floor, byRoll);
		REQUIRE(clockCountsTheWait, logged >= estimate + wait);
		phase = WAITING;
		estimate = 0
	}
}

inline beginGeneration() {
	d_step {
		phase == WAITING && wait == 0 ->
		REQUIRE(floorCoversEveryTimestamp, floor > highest);
		clock = logged;
		phase = SERVING
	}
}

/* The keepers' clocks are right. */
inline restart(ahead) {
	d_step {
		phase == DOWN && HAS_ROLL ->
#ifdef OLD_LONE_CLOCK
		clock = MAX(logged, now + ahead);
#else
		clock = MAX(logged, now + LOGGED_LEAD);
#endif
		printf("at %d, the only voter restarts, and takes the time to be %d\n", now, clock);
		phase = SERVING
	}
}

active proctype cluster() {
#if ORACLE_HIGHEST
	found();
#endif
	do
	:: tick()
	:: serve()
	:: d_step { phase == SERVING -> phase = DOWN }
	:: recover(0, true, 0)
	:: recover(0, true, MARGIN)
	:: recover(SLOW, true, 0)
	:: recover(0, false, 0)
	:: recover(SLOW, false, 0)
	:: beginGeneration()
	:: restart(0)
	:: restart(MARGIN)
	:: now == END_OF_TIME -> break
	od
}

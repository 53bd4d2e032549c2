/* The group's clock may be ahead of the true time (internal/consensus/leadership/lead.go). Do the
   floors still cover every timestamp if all disks are put back, the keepers' too?

   Three members have a wall clock each, and the keepers have one between them. Any may be set to a
   wrong time at any moment. A restart of the whole group believes most members' clocks, which is how
   a lead comes about. The limit on a lead, its fading and the margins are left out. */

#include "sets.pml"

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define END_OF_TIME 3
#define ERROR 4
#define KEEPERS 3 /* The index of their clock. */
#define WALL(m) (now + off[m])
#define MEDIAN MAX(MIN(WALL(0), WALL(1)), MIN(MAX(WALL(0), WALL(1)), WALL(2)))
#define LATEST MAX(MAX(WALL(0), WALL(1)), WALL(2))
#define RIGHT ((off[0] == 0) + (off[1] == 0) + (off[2] == 0))

short now, off[4];
short clock;             /* The group's. Every timestamp up to it has been given. */
short lead, keepersLead; /* As logged. */
short next;

/* These are of the saved disks. */
bit isSaved;
short savedKeepersOff, savedClock, savedLead, savedKeepersLead;

bit floorCoversEveryTimestamp = true;
bit keepersAloneMoveNoTime = true;

/* A leader hears two members. The lead moves only into the span that their clocks allow. */
inline measure(a, b) {
	d_step {
#if defined(OLD_OWN_CLOCK)
		lead = MIN(lead, MAX(clock - WALL(a), 0));
#else
		lead = MAX(lead, clock - MAX(WALL(a), WALL(b)));
		lead = MAX(MIN(lead, clock - MIN(WALL(a), WALL(b))), 0);
#endif
		skip
	}
}

/* The leader has had time to hear every clock, and most members' are right. */
inline save() {
	d_step {
		!isSaved && RIGHT >= 2 ->
#ifdef OLD_OWN_CLOCK
		lead = MIN(lead, MAX(clock - WALL(0), 0));
#else
		lead = MAX(clock - MEDIAN, 0);
#endif
#ifndef NO_KEEPERS_LEAD
		keepersLead = MAX(clock - WALL(KEEPERS), 0);
#endif
		isSaved = true;
		savedKeepersOff = off[KEEPERS];
		savedClock = clock;
		savedLead = lead;
		savedKeepersLead = keepersLead
	}
}

#ifdef WITHOUT_ROLL
#define LEAD savedLead
#define IS_PROMISED (RIGHT >= 2)
#else
#define LEAD MIN(savedLead, savedKeepersLead)
#define KEEPERS_ARE_STEADY (off[KEEPERS] == savedKeepersOff)
#define IS_PROMISED ((RIGHT >= 2 && (savedKeepersOff <= 0 || KEEPERS_ARE_STEADY)) || \
	(RIGHT >= 1 && KEEPERS_ARE_STEADY))
#endif

#if defined(OLD_HORIZON_ONLY) || defined(WITHOUT_ROLL)
#define BELIEVED 0
#elif defined(NO_CONFIRMATION)
#define BELIEVED (WALL(KEEPERS) + savedKeepersLead)
#else
#define BELIEVED MIN(WALL(KEEPERS) + savedKeepersLead, LATEST + savedLead)
#endif

inline putBack() {
	d_step {
		isSaved ->
		next = MAX(MAX(savedClock, MEDIAN + LEAD), BELIEVED);
		REQUIRE(floorCoversEveryTimestamp, next >= clock || !IS_PROMISED);
		REQUIRE(keepersAloneMoveNoTime, RIGHT < 3 || next <= MAX(clock, now));
		next = 0
	}
}

#ifdef LEAPS_AFTER_SAVING
#define MAY_LEAP true
#else
#define MAY_LEAP (!isSaved)
#endif
#define SET(m) off[m] = 0 :: off[m] = ERROR :: off[m] = 0 - ERROR

active proctype cluster() {
	do
	:: d_step { now < END_OF_TIME -> now++; clock++ }
	FOR_RANGE(4, SET)
	:: measure(0, 1)
	:: measure(0, 2)
	:: measure(1, 2)
	:: d_step { MAY_LEAP && clock <= now + ERROR -> clock = MAX(clock, MEDIAN + lead) }
	:: save()
	:: putBack()
	od
}

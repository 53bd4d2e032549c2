/* Resuming (internal/roll/proof.go, internal/recovery/unattended.go): can a group that has stopped
   serve again without a confirmed change, although no operator has agreed to that?

   It may resume by regrouping, by an election among voters in doubt, or by recovering unattended.
   Any number of the members' disks may be put back, whether their rollback markers show it or not.
   The keepers' disks are sound, and their list is fixed: roll.pml varies both.

   One loss is excused, since nothing in reach shows it: that of a change which was confirmed
   because every member had it, before any roll did, if an old disk that passes for sound takes
   part. Time is not modelled. */

#define N 3
#include "sets.pml"

#ifndef KEEPERS
#define KEEPERS 3
#endif
#ifndef ROLLS
#define ROLLS 2
#endif
#ifndef STOPS
#define STOPS 2
#endif
#define HALF ((KEEPERS + 1) / 2)

/* There is one change to lose. Logs are compared by their terms first, as in the code. */
#define LOG(term, roll, change) ((term) << 4 | (roll) << 1 | (change))
#define TERM(log) ((log) >> 4)
#define ROLL(log) ((log) >> 1 & 7)
#define CHANGE(log) ((log) & 1)

byte disk[N];
byte snapshot;       /* An earlier log, to which any disk may be put back. */
byte knownOld;       /* The members whose markers have exposed their disks. */
byte secretlyOld;
byte holds[KEEPERS]; /* Each keeper's roll, as the log that published it. */

byte leader;         /* The leader's log. */
bit leads = true;
bit isUnproven;
bit mayPublish = true;
byte published;
byte stops;

bit isConfirmed;
bit wasRolled;
bit isExcused;
bit nothingConfirmedIsLost = true;
bit soundLogsAreKept = true;
bit neverResumes = true;

/* These are zero between steps. among is the set of members that take part in one. */
byte i, count, best, newest, among;

inline finish() {
	REQUIRE(nothingConfirmedIsLost,
		!leads || isUnproven || !isConfirmed || CHANGE(leader) || isExcused);
#ifdef SHOWS_RESUMING
	REQUIRE(neverResumes, !leads || isUnproven || !isConfirmed || stops < STOPS);
#endif
	i = 0; count = 0; best = 0; newest = 0; among = 0
}

#ifdef OLD_ADOPTION
#define KEEPS_LOG(m) false
#else
#define KEEPS_LOG(m) (isUnproven && ROLL(disk[m]) > ROLL(leader))
#endif
#define IS_SOUNDER(log) (CHANGE(log) && !CHANGE(leader) && ROLL(log) > ROLL(leader))

/* A majority stores the leader's log. Those members are sound from then on. One that keeps its own
   log would stop the commit, but safety does not rest on that. */
inline commit() {
	for (i : 0 .. N - 1) {
		WHEN(KEEPS_LOG(i)) among = among & ~BIT(i) END;
		WHEN(HAS(among, i))
			REQUIRE(soundLogsAreKept, !isUnproven || !IS_SOUNDER(disk[i]));
			disk[i] = leader
		END
	}
	knownOld = knownOld & ~(among);
	secretlyOld = secretlyOld & ~(among);
	WHEN(!isUnproven && CHANGE(disk[0] & disk[1] & disk[2])) isConfirmed = true END
}

inline findBest() {
	for (i : 0 .. N - 1) { WHEN(HAS(among, i)) best = MAX(best, disk[i]) END }
	skip
}

/* Unlike an election, a regrouping or a recovery passes over a log that lacks another's roll. */
inline findSoundest() {
	findBest();
	for (i : 0 .. N - 1) { WHEN(HAS(among, i) && ROLL(disk[i]) > ROLL(best)) best = disk[i] END }
	for (i : 0 .. N - 1) {
		WHEN(HAS(among, i) && ROLL(disk[i]) == ROLL(best)) best = MAX(best, disk[i]) END
	}
	skip
}

/* The keepers are alike, so those that answer are the first count. */
inline findNewest() {
	for (i : 0 .. count - 1) { newest = MAX(newest, holds[i]) }
	skip
}

inline resume() {
	WHEN(isConfirmed && !wasRolled && (secretlyOld & (among)) != 0) isExcused = true END;
	leader = LOG(stops, ROLL(best), CHANGE(best));
	leads = true;
	mayPublish = !isUnproven;
	commit()
}

#define MAJORITY(n) ((n) == N -> ALL : ALL & ~BIT(n))
#ifdef NO_OVERLAP
#define ANSWERS HALF
#else
#define ANSWERS (KEEPERS - HALF + 1)
#endif
#ifdef OLD_REGROUP
#define REGROUP_IS_UNPROVEN false
#else
#define REGROUP_IS_UNPROVEN true
#endif
#ifdef OLD_ELECTION
#define ELECTION_IS_UNPROVEN isUnproven
#else
#define ELECTION_IS_UNPROVEN true
#endif
#ifdef OLD_ANY_SURVIVORS
#define HAS_SOUND_DISK(among) true
#else
#define HAS_SOUND_DISK(among) (((among) & ~knownOld) != 0)
#endif
#define LACKS_CHANGE(log) (ROLL(newest) > ROLL(log) && CHANGE(newest) != CHANGE(log))
/* An old log passes the roll's position as soon as it has had another term. */
#ifdef OLD_POSITION
#define IS_BEHIND(log) ((log) < newest)
#else
#define IS_BEHIND(log) ((log) < newest || LACKS_CHANGE(log))
#endif
#ifdef NO_ASKING_FIRST
#define MAY_PUBLISH true
#else
#define MAY_PUBLISH mayPublish
#endif

#define DECIDE(n) d_step { leads && !isUnproven && stops == 0 -> \
	leader = leader | 1; among = MAJORITY(n); commit(); finish() }

#define PUBLISH(n) d_step { leads && MAY_PUBLISH && published < ROLLS -> \
	published++; \
	leader = LOG(TERM(leader), published, CHANGE(leader)); \
	offered = leader; \
	among = MAJORITY(n); commit(); \
	finish() }

#define STORE(k) d_step { holds[k] < offered -> holds[k] = offered }

#define PUT_BACK(m) \
	d_step { !leads && disk[m] > snapshot -> disk[m] = snapshot; knownOld = knownOld | BIT(m) } \
	:: d_step { !leads && disk[m] > snapshot -> \
		disk[m] = snapshot; knownOld = knownOld & ~BIT(m); secretlyOld = secretlyOld | BIT(m) }

#define ELECT(n) d_step { !leads && (MAJORITY(n) & knownOld) == 0 -> \
	among = MAJORITY(n); findBest(); isUnproven = ELECTION_IS_UNPROVEN; resume(); finish() }

#define RECOVER(n) d_step { !leads && HAS_SOUND_DISK(MAJORITY(n)) -> \
	among = MAJORITY(n); findSoundest(); \
	count = KEEPERS; findNewest(); \
	WHEN(!IS_BEHIND(best)) isUnproven = false; resume() END; \
	finish() }

active proctype world() {
	byte offered;
	do
	FOR_RANGE(4, DECIDE)
	FOR_RANGE(4, PUBLISH)
	FOR_RANGE(KEEPERS, STORE)
	:: d_step { /* The latest roll is settled. */
		leads && offered != 0 && TERM(offered) == TERM(leader) ->
		for (i : 0 .. KEEPERS - 1) { count = count + (holds[i] == offered) }
		WHEN(count >= HALF)
			isUnproven = false;
			WHEN(CHANGE(offered)) isConfirmed = true; wasRolled = true END
		END;
		finish()
	}
	:: d_step { leads && snapshot == 0 -> snapshot = leader }
	:: d_step { leads && stops < STOPS -> leads = false; leader = 0; stops++ }
	FOR_ANY(PUT_BACK)
	:: d_step { /* The members regroup. */
		!leads && !IS_MAJORITY(knownOld, ALL) ->
		among = ALL; findSoundest(); isUnproven = REGROUP_IS_UNPROVEN; resume(); finish()
	}
	FOR_RANGE(4, ELECT)
	FOR_RANGE(4, RECOVER)
	:: d_step { /* The leader asks the keepers. */
		leads && !mayPublish ->
		count = ANSWERS; findNewest(); mayPublish = !LACKS_CHANGE(leader); finish()
	}
	od
}

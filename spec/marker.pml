/* The rollback marker. group.pml assumes that a voter ID never forgets, and never runs twice. This
   model checks the rule that makes it so, for one member on two machines. Either machine can be
   rebooted, and can start the member on any version of its disk that has ever been written. */

#include "sets.pml"

#ifndef WRITES
#define WRITES 4
#endif

/* Stamps and voter IDs are random in the code, and never repeat. Here a version's number is its
   stamp, and a voter ID is the number of the first version that has it. Version 0 is empty. */
typedef Version {
	byte previous;
	byte voter
};
Version disk[WRITES + 1];
byte written;

byte marker[2];
/* No process can read this. It is the last version that each voter ID has acted on. */
byte actedOn[WRITES + 1];

bit running[2];
byte version[2];
byte voter[2];
/* The process started on the version that the marker names, or on the one after it. */
bit intact[2];

bit nothingIsForgotten = true;
bit oneProcessForAnID = true;
bit intactDiskIsNotStale = true;

#define me _pid
#define CHANGES_VOTER(v) (disk[v].voter != disk[disk[v].previous].voter)
#if defined(NO_MARKER)
#define MATCHES(v) true
#elif defined(NO_CHECK_OF_NEW_VOTER)
#define MATCHES(v) (marker[me] != 0 && (marker[me] == v || marker[me] == disk[v].previous))
#else
#define MATCHES(v) \
	(marker[me] != 0 && (marker[me] == v || (marker[me] == disk[v].previous && !CHANGES_VOTER(v))))
#endif

inline moveMarker() {
	marker[me] = version[me];
	WHEN(voter[me] != 0) actedOn[voter[me]] = version[me] END
}

inline start(v) {
	d_step {
		!running[me] && v <= written ->
		running[me] = true;
		version[me] = v;
		voter[me] = (MATCHES(v) -> disk[v].voter : 0);
		printf("machine %d starts on version %d with voter ID %d\n", me, v, voter[me]);
		WHEN(voter[me] != 0)
			REQUIRE(nothingIsForgotten,
				actedOn[voter[me]] == v || actedOn[voter[me]] == disk[v].previous ||
				actedOn[voter[me]] == 0);
			REQUIRE(oneProcessForAnID, voter[1 - me] != voter[me]);
			moveMarker()
		END;
		intact[me] = (marker[me] != 0 && (marker[me] == v || marker[me] == disk[v].previous));
#ifndef NO_RESUMING
		/* The first write follows on from the marker, even if that is one version behind. */
		WHEN(intact[me]) version[me] = marker[me] END;
#endif
		skip
	}
}

inline stop() {
	running[me] = false;
	intact[me] = false;
	version[me] = 0;
	voter[me] = 0
}

/* A write keeps the voter ID, gives it up, or stores a fresh one. A crash can follow before the
   marker has moved, and then nothing was done on the strength of that write. */
inline write(id, crashes) {
	d_step {
		running[me] && written < WRITES ->
		voter[me] = id;
		written++;
		disk[written].previous = version[me];
		disk[written].voter = voter[me];
		version[me] = written;
		printf("machine %d writes version %d with voter ID %d (crashes: %d)\n",
			me, written, voter[me], crashes);
		REQUIRE(intactDiskIsNotStale, !intact[me] || marker[me] == disk[written].previous);
		if
		:: crashes -> stop()
		:: else -> moveMarker()
		fi
	}
}

active [2] proctype machine() {
	do
	FOR_RANGE(WRITES, start)
	:: start(WRITES)
	:: write(voter[me], false)
	:: write(voter[me], true)
	:: write(0, false)
	:: write(0, true)
	:: write(written + 1, false)
	:: write(written + 1, true)
	:: d_step { running[me] -> stop() }
	:: d_step { printf("machine %d reboots\n", me); stop(); marker[me] = 0 }
	od
}

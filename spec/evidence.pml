/* The messages of a regroup, one at a time, with no bound on the number of faults.

   group.pml takes a regroup as one step, in which the proposer sees every log as it is at that
   moment. In truth the answers come one by one, and disks are lost and members admitted in between.
   Answers that were never true together could then add up to a log that lacks a committed entry.

   This model follows one committed entry, in a group whose members do not change. Member 0 collects
   evidence step by step. The others are admitted in one step, by a leader or by a correct regroup,
   so the first wrong regroup would be that of member 0. Names do not matter, so it stands for all.
   */

#include "sets.pml"

#define MINORITY ((N - 1) / 2)

byte holders = BIT(MINORITY + 1) - 1; /* The members whose disks have the entry. */
byte damaged;                         /* Those whose disks are old or empty. */
byte stale;                           /* Those of them whose disk state is Stale. */
byte rejoining;                       /* Those whose disks are not verified. */

/* What member 0 has collected under its present voter ID. */
byte answered;    /* The members whose logs it has. */
byte sawEntry;    /* Those of them that had the entry. */
byte sawStale;    /* Those of them that said that their disks are stale. */
byte sameID;      /* Those of them that still have the fresh voter ID that they answered with. */
bit proposed;
byte accepted;

bit commitsSurvive = true;

#define WITH(set, i) set = (set) | BIT(i)
#define WITHOUT(set, i) set = (set) & ~BIT(i)

/* Answers are addressed to a voter ID. Without that, those meant for an earlier one would count. */
#ifdef NO_ADDRESSING
#define KEPT (ALL & ~BIT(0))
#else
#define KEPT 0
#endif
inline forgetEvidence() {
	answered = answered & KEPT;
	sawEntry = sawEntry & KEPT;
	sawStale = sawStale & KEPT;
	sameID = sameID & KEPT;
	proposed = false;
	accepted = 0
}

inline changeID(i) {
	if
	:: i == 0 -> forgetEvidence()
	:: else -> WITHOUT(sameID, i)
	fi
}

/* To resign, or to withdraw from a proposal, has the same effect as a reboot. */
inline reboot(i) {
	d_step {
		printf("%d reboots\n", i);
		WITH(rejoining, i);
		changeID(i)
	}
}

inline loseDisk(i, known) {
	d_step {
		COUNT(damaged | BIT(i)) <= MINORITY ->
		printf("%d starts with an old disk (known to be stale: %d)\n", i, known);
		WITHOUT(holders, i);
		WITH(damaged, i);
		WITH(rejoining, i);
		stale = (stale & ~BIT(i)) | known << i;
		changeID(i)
	}
}
#define wipe(i) loseDisk(i, 1)
#define rollBack(i) loseDisk(i, 0)

inline admit(i) {
	d_step {
		HAS(rejoining, i) ->
		printf("%d gets the entry, and is verified\n", i);
		WITH(holders, i);
		WITHOUT(damaged, i);
		WITHOUT(stale, i);
		WITHOUT(rejoining, i);
		changeID(i)
	}
}

/* An answer replaces the last one. It may come late, since its sender can change in the next step.
   Member 0 need never hear of that change. */
inline ask(i) {
	d_step {
		HAS(rejoining, 0) && !proposed ->
		printf("0 asks %d (has the entry: %d)\n", i, HAS(holders, i));
		WITH(answered, i);
		sawEntry = (sawEntry & ~BIT(i)) | (holders & BIT(i));
		sawStale = (sawStale & ~BIT(i)) | (stale & BIT(i));
		sameID = (sameID & ~BIT(i)) | (rejoining & BIT(i))
	}
}

/* Member 0 hears of a new voter ID, and drops the evidence that came with the old one. */
inline hearNewID(i) {
	d_step {
		HAS(answered & ~sameID & rejoining, i) && !proposed ->
		printf("0 hears that %d has a new voter ID\n", i);
#ifdef NO_DROPPING_EVIDENCE
		WITH(sameID, i)
#else
		WITHOUT(answered, i);
		WITHOUT(sawEntry, i);
		WITHOUT(sawStale, i)
#endif
	}
}

inline propose() {
	d_step {
		answered == ALL && !proposed && !IS_MAJORITY(sawStale, ALL) ->
		printf("0 proposes the best of those logs\n");
		proposed = true
	}
}

inline accept(i) {
	d_step {
		proposed && HAS(sameID & ~accepted, i) ->
		printf("%d accepts\n", i);
		WITH(accepted, i)
	}
}

#if defined(OLD_NO_ACCEPTANCE)
#define AGREED true
#elif defined(NO_UNANIMITY)
#define AGREED IS_MAJORITY(accepted, ALL)
#else
#define AGREED (accepted == ALL)
#endif

inline conclude() {
	d_step {
		proposed && AGREED ->
		printf("0 adopts that log\n");
#ifdef OLD_NO_ACCEPTANCE
		/* The log was then adopted by this member alone, and a majority had to lack the entry. */
		holders = holders | (sawEntry != 0);
		WITHOUT(damaged, 0);
		WITHOUT(stale, 0);
		WITHOUT(rejoining, 0);
		REQUIRE(commitsSurvive, !IS_MAJORITY(~holders & ~damaged, ALL));
#else
		REQUIRE(commitsSurvive, sawEntry != 0);
#endif
		forgetEvidence()
	}
}

/* Member 0 may or may not be among those that stored the entry. */
active proctype group() {
	if
	:: skip
	:: holders = holders << 1
	fi;
	do
	FOR_ANY(reboot)
	FOR_ANY(wipe)
	FOR_ANY(rollBack)
	FOR_ANY(admit)
	FOR_ANY(ask)
	FOR_ANY(hearNewID)
	:: propose()
	FOR_ANY(accept)
	:: conclude()
	od
}

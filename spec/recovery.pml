/* `meridian recover`, run on any members at any times, and interrupted at any step.

   Each generation is a correct Raft group here, which group.pml justifies: it serves while a
   majority of its voters hold their voter IDs. The question is whether two generations can serve
   side by side, or whether a new one can start below a ceiling that a survivor has stored.

   Nothing can fence members that a recovery does not reach. So the model assumes that those which
   are silent, and not gone for good, are no majority of any generation and are not recovering. It
   leaves out the refusal to recover a group that is alive, to show that safety does not need it. */

#include "sets.pml"

#ifndef RECOVERIES
#define RECOVERIES 2
#endif
#define GENERATIONS (RECOVERIES + 1)
/* The members from SURVIVORS upwards are gone for good. */
#ifndef SURVIVORS
#define SURVIVORS N
#endif
#define GONE (ALL & ~(BIT(SURVIVORS) - 1))

/* A rule that protects both the floors and the fence can be tried on the fence alone. */
#ifdef FENCE_ONLY
#define CHECKS_FLOORS false
#else
#define CHECKS_FLOORS true
#endif

#define IDLE 0
#define SURVEYING 1
#define PROMISED 2

typedef Member {
	unsigned generation : 3; /* That of its log. */
	unsigned promised : 3;   /* The latest that it has heard of. */
	unsigned stored : 3;     /* The latest that its disk has. */
	unsigned ceiling : 1;
	unsigned holdsID : 1;

	/* The recovery that runs on this member. */
	unsigned phase : 2;
	unsigned surveyed : 3;   /* What the member itself had promised when it was surveyed. */
	unsigned chosen : 3;     /* The latest generation heard of, and then the new one. */
	unsigned floor : 1;
	byte survivors;
	byte answered
};
Member m[N];

byte voters[GENERATIONS + 1];
byte chosenBefore = BIT(1);
byte recoveries;
bit ceilingRaised; /* One ceiling is enough, since it can be raised at any time. */
byte lastServed = 1;

bit oneLeaderInAGeneration = true;
bit oldGenerationIsFenced = true;
bit floorCoversSurvivors = true;

byte k, assumed, holders;

#define me (_pid - 1)
#define I m[me]

inline endRecovery() {
	I.phase = IDLE;
	I.surveyed = 0;
	I.chosen = 0;
	I.floor = 0;
	I.survivors = 0;
	I.answered = 0
}

/* A generation at work. */

#define HOLDS(j, gen) (m[j].holdsID && m[j].generation == (gen) && m[j].promised == (gen))

inline findHolders() {
	for (k : 0 .. N - 1) { WHEN(HOLDS(k, I.generation)) holders = holders | BIT(k) END }
}

inline serve() {
	d_step {
		HOLDS(me, I.generation) ->
		findHolders();
		WHEN(IS_MAJORITY(holders, voters[I.generation]))
			printf("generation %d serves\n", I.generation);
			REQUIRE(oldGenerationIsFenced, I.generation >= lastServed);
			lastServed = I.generation;
			WHEN(!ceilingRaised && CHECKS_FLOORS)
				ceilingRaised = true;
				for (k : 0 .. N - 1) { WHEN(HAS(holders, k)) m[k].ceiling = 1 END }
			END
		END;
		skip
	}
}

inline admitAndPromote(j) {
	d_step {
		j < SURVIVORS && HOLDS(me, I.generation) &&
		!HOLDS(j, I.generation) && m[j].promised <= I.generation ->
		findHolders();
		WHEN(IS_MAJORITY(holders, voters[I.generation]))
			printf("%d becomes a voter of generation %d\n", j, I.generation);
			voters[I.generation] = voters[I.generation] | BIT(j);
			m[j].generation = I.generation;
			m[j].promised = I.generation;
			m[j].stored = I.generation;
			m[j].ceiling = I.ceiling;
			m[j].holdsID = true
		END;
		skip
	}
}

#ifdef NO_PROMISE_IN_REGROUP
#define MAY_REGROUP(j) (j < SURVIVORS && m[j].generation <= I.generation)
#else
#define MAY_REGROUP(j) (j < SURVIVORS && m[j].promised <= I.generation)
#endif
inline regroup() {
	d_step {
		!I.holdsID ->
		for (k : 0 .. N - 1) { WHEN(MAY_REGROUP(k)) holders = holders | BIT(k) END };
		WHEN(COVERS(holders, voters[I.generation]))
			printf("generation %d regroups\n", I.generation);
			for (k : 0 .. N - 1) {
				WHEN(HAS(voters[I.generation], k))
					m[k].generation = I.generation;
					m[k].promised = I.generation;
					m[k].stored = I.generation;
					m[k].holdsID = true
				END
			}
		END;
		skip
	}
}

/* Promises, and faults. */

inline hear(j) {
	d_step {
		m[j].promised > I.promised ->
		I.promised = m[j].promised;
		printf("%d hears of generation %d\n", me, I.promised)
	}
}

inline storePromise() {
	d_step {
		I.stored < I.promised ->
		I.stored = I.promised;
		I.holdsID = false;
		printf("%d stores its promise\n", me)
	}
}

/* A promise that was not stored is forgotten, and the rollback marker gives the voter ID back. */
inline restart(keepsMarker) {
	d_step {
		printf("%d restarts (with its marker: %d)\n", me, keepsMarker);
		I.promised = I.stored;
		I.holdsID = I.holdsID && keepsMarker;
		endRecovery()
	}
}

/* The command. */

/* Names do not matter, so the first run is on member 0, the second on 0 or 1, and so on. */
inline beginRecovery() {
	d_step {
		I.phase == IDLE && recoveries < RECOVERIES && me <= recoveries ->
		printf("recover is run on %d\n", me);
		recoveries++;
		I.phase = SURVEYING;
		I.surveyed = I.promised;
		I.chosen = I.promised;
		I.floor = I.ceiling;
		I.survivors = BIT(me)
	}
}

inline survey(j) {
	d_step {
		I.phase == SURVEYING && !HAS(I.survivors | GONE, j) ->
		printf("%d surveys %d\n", me, j);
		I.survivors = I.survivors | BIT(j);
		I.chosen = MAX(I.chosen, m[j].promised);
		I.floor = MAX(I.floor, m[j].ceiling)
	}
}

#define SILENT (ALL & ~GONE & ~I.survivors)
inline checkAssumption() {
	assumed = true;
	for (k : 1 .. GENERATIONS) { WHEN(IS_MAJORITY(SILENT, voters[k])) assumed = false END };
	for (k : 0 .. N - 1) { WHEN(HAS(SILENT, k) && m[k].phase != IDLE) assumed = false END }
}

/* A random number makes each generation unique, but they come in any order. */
#if defined(OLD_GENERATION_FROM_TIME) || defined(NO_UNIQUE_GENERATION)
#define MAY_CHOOSE(gen) ((gen) == I.chosen + 1)
#else
#define MAY_CHOOSE(gen) ((gen) > I.chosen && !HAS(chosenBefore, gen))
#endif
#ifdef NO_CHECK_OF_SURVEYED
#define UNCHANGED(gen) ((gen) > I.promised)
#else
#define UNCHANGED(gen) (I.promised == I.surveyed)
#endif

inline promise(gen) {
	d_step {
		I.phase == SURVEYING && gen <= GENERATIONS && MAY_CHOOSE(gen) && UNCHANGED(gen) ->
		checkAssumption();
		WHEN(assumed)
			printf("%d promises generation %d\n", me, gen);
			chosenBefore = chosenBefore | BIT(gen);
			I.phase = PROMISED;
			I.surveyed = 0;
			I.chosen = gen;
			I.promised = gen
		END;
		skip
	}
}

#ifdef NO_STORED_PROMISE
#define SHOWS_PROMISE(j) (m[j].promised == I.chosen)
#else
#define SHOWS_PROMISE(j) (m[j].promised == I.chosen && m[j].stored == I.chosen)
#endif
inline surveyAgain(j) {
	d_step {
		I.phase == PROMISED && HAS(I.survivors & ~I.answered, j) && SHOWS_PROMISE(j) ->
		printf("%d sees the promise of %d\n", me, j);
#ifndef NO_SECOND_FLOORS
		I.floor = MAX(I.floor, m[j].ceiling);
#endif
		I.answered = I.answered | BIT(j)
	}
}

/* A survivor that falls silent, or cannot write, is from then on like any silent member. */
inline giveUpOn(j) {
	d_step {
		I.phase == PROMISED && j != me && HAS(I.survivors & ~I.answered, j) ->
		printf("%d goes on without %d\n", me, j);
		I.survivors = I.survivors & ~BIT(j)
	}
}

#if defined(OLD_GENERATION_FROM_TIME) || defined(NO_PROMISES)
#define ALL_PROMISED true
#else
#define ALL_PROMISED (I.answered == I.survivors)
#endif
#ifdef NO_LAST_CHECK
#define STILL_PROMISED true
#else
#define STILL_PROMISED (I.promised == I.chosen)
#endif

inline adoptPlan() {
	printf("%d begins generation %d\n", me, I.chosen);
	REQUIRE(oneLeaderInAGeneration, voters[I.chosen] == 0);
	for (k : 0 .. N - 1) {
		WHEN(HAS(I.survivors, k) && m[k].generation < I.chosen)
			REQUIRE(floorCoversSurvivors, I.floor >= m[k].ceiling)
		END
	};
	voters[I.chosen] = BIT(me);
	I.generation = I.chosen;
	I.promised = I.chosen;
	I.stored = I.chosen;
	I.ceiling = I.floor;
	I.holdsID = true;
	endRecovery()
}

/* The assumption must still be true, since another recovery may have given the silent members
   votes in a generation of its own. */
inline beginGeneration() {
	d_step {
		I.phase == PROMISED && ALL_PROMISED && STILL_PROMISED ->
		checkAssumption();
		WHEN(assumed) adoptPlan() END;
		skip
	}
}

proctype member() {
	do
	:: atomic {
		if
		:: serve()
		FOR_ANY(admitAndPromote)
		:: regroup()
		FOR_ANY(hear)
		:: storePromise()
		:: restart(true)
		:: restart(false)
		:: beginRecovery()
		FOR_ANY(survey)
		:: promise(2)
		:: promise(3)
		:: promise(4)
		FOR_ANY(surveyAgain)
		FOR_ANY(giveUpOn)
		:: beginGeneration()
		fi;
		d_step { k = 0; assumed = 0; holders = 0 }
	}
	od
}

init {
	atomic {
		voters[1] = ALL;
		for (k : 0 .. SURVIVORS - 1) {
			m[k].generation = 1;
			m[k].promised = 1;
			m[k].stored = 1;
			m[k].holdsID = true;
			run member()
		};
		k = 0
	}
}

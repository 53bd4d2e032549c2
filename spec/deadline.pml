/* The deadline of a roll (leadership/deadline.go).

   Two members are a majority that a recovery replaces unseen. They pause, restart and take turns to
   lead, and their wall clocks deny every pause. One keeper stands for those that both settle a roll
   and answer the recovery, which roll.pml shows to exist. All monotonic clocks run at one rate. */

#include "sets.pml"

#define VALIDITY 2
#define END_OF_TIME 7
#define NONE 0

byte now = 1;
bit leader;
byte deadline[2];

/* The leader's latest roll, and whether the keeper has stored it. */
byte publishedAt;
bit isStored;

byte storedAt = 1;
bit hasPromised, isReplaced;

/* The message from a leader that is on its way, and when its recipient sent what it answers. */
bit recipient;
byte echo, left;

bit replacedGroupIsSilent = true;
bit newRollServes = true;

/* The time that a member's copy of the group's clock has left out, and has yet to drop. */
byte skipped[2];
#ifdef OLD_CHARGES_PAUSES
#define SERVES (now + skipped[leader] < deadline[leader])
#else
#define SERVES (now < deadline[leader])
#endif

inline pause(m) {
	d_step {
		now < END_OF_TIME ->
		now++;
#if defined(OLD_DROPS_PAUSES)
		WHEN(deadline[m] != NONE) deadline[m]++ END;
#elif defined(OLD_CHARGES_PAUSES)
		skipped[m]++;
#endif
		skip
	}
}

inline endTerm() {
	publishedAt = NONE;
	isStored = false
}

inline restart(m) {
	d_step {
#ifdef OLD_RESTART
		deadline[m] = now + VALIDITY;
#else
		deadline[m] = NONE;
#endif
		WHEN(m == recipient) left = 0 END;
		WHEN(m == leader) endTerm() END;
		skip
	}
}

inline settle() {
	d_step {
		isStored ->
#ifdef FROM_SETTLING
		deadline[leader] = now + VALIDITY;
#else
		deadline[leader] = publishedAt + VALIDITY;
#endif
		REQUIRE(newRollServes, publishedAt < now || SERVES)
	}
}

inline tell() {
	d_step {
		deadline[leader] > now ->
		recipient = 1 - leader;
		echo = now;
		left = deadline[leader] - now
	}
}

inline inherit() {
	d_step {
		left > 0 ->
#ifdef FROM_ARRIVAL
		echo = now;
#endif
		deadline[recipient] = MAX(deadline[recipient], echo + left)
	}
}

active proctype cluster() {
	do
	:: d_step { now < END_OF_TIME -> now++ }
	FOR_2(pause)
	FOR_2(restart)
	:: d_step { leader = 1 - leader; endTerm() }
	:: d_step { publishedAt = now; isStored = false }
	:: d_step { publishedAt != NONE && !isStored && !hasPromised -> isStored = true; storedAt = now }
	:: settle()
	:: tell()
	:: inherit()
	:: hasPromised = true
	:: d_step { hasPromised && now >= storedAt + VALIDITY -> isReplaced = true }
	:: d_step { SERVES -> REQUIRE(replacedGroupIsSilent, !isReplaced) }
	:: now == END_OF_TIME -> break
	od
}

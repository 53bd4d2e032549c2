/* No rule of group.pml depends on a member's name, so states that differ only in the names have
   the same future. Spin does not know that. Sorting the members after each step makes most such
   states equal, and saves up to a factor of 6 with three members, or 120 with five.

   Any order is sound, provided that a swap renames the two members everywhere. A trace would be
   hard to follow with names that change, so `check trace` does not sort. */

#ifdef TRACE
inline sortMembers() { skip }
#else

hidden int keys[N];
hidden int saved;

#define SWAP(a, b) saved = a; a = b; b = saved
#define SWAP_FIELD(field) SWAP(p[x].field, p[x + 1].field)
#define SWAP_IN_SET(set) set = set ^ (HAS(set, x) ^ HAS(set, x + 1)) * (3 << x)
#define SWAP_NAME(who) who = (who == x -> x + 1 : (who == x + 1 -> x : who))

inline swapWithNext() {
	SWAP(keys[x], keys[x + 1]);
	SWAP_FIELD(name);
	SWAP_FIELD(verified);
	SWAP_FIELD(role);
	SWAP_FIELD(term);
	SWAP_FIELD(vote);
	SWAP_FIELD(last);
	SWAP_FIELD(durable);
	SWAP_FIELD(applied);
	SWAP_FIELD(accepted);
	SWAP_FIELD(votes);
	SWAP_FIELD(replies);
	for (k : 0 .. PROCESSES - 1) {
		SWAP_NAME(p[k].name);
		SWAP_NAME(p[k].vote);
		SWAP_IN_SET(p[k].votes);
		SWAP_IN_SET(p[k].replies)
	};
	for (k : 0 .. ENTRIES) {
		WHEN(entry[k].members != 0) SWAP_NAME(entry[k].returning) END;
		SWAP_IN_SET(entry[k].members);
		SWAP_IN_SET(entry[k].voters);
		SWAP_IN_SET(entry[k].listed);
		SWAP_IN_SET(entry[k].participants);
		SWAP_IN_SET(entry[k].acks)
	};
	SWAP_IN_SET(confirmedBy);
	SWAP_IN_SET(damaged)
}

#define MIX(value) keys[x] = (keys[x] * 11 + (value)) % 100000007
inline computeKey() {
	keys[x] = p[x].role;
	MIX(p[x].term);
	MIX(p[x].last);
	MIX(p[x].applied);
	MIX(p[x].accepted);
	MIX(p[x].verified + 2 * HAS(damaged, x));
	MIX(p[x].vote == NOBODY);
	y = 0;
	for (k : 0 .. PROCESSES - 1) {
		y = y + HAS(p[k].votes, x) * p[k].term + (k >= N && p[k].name == x)
	};
	MIX(y);
	for (k : 0 .. ENTRIES) {
		MIX(HAS(entry[k].members, x) + HAS(entry[k].voters, x) + 3 * HAS(entry[k].listed, x) +
			6 * HAS(entry[k].acks, x))
	}
}

inline sortMembers() {
	for (x : 0 .. N - 1) { computeKey() };
	x = 0;
	do
	:: x == N - 1 -> break
	:: x < N - 1 && keys[x] >= keys[x + 1] -> x++
	:: else ->
		swapWithNext();
		x = (x > 0 -> x - 1 : 0)
	od
}

#endif

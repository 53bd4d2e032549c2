/* The part of putback.pml in which the decisions are the lease's. A holder grants everything from
   "above" to "limit" in one step. */

#define LEADS(i) (i == 0)

inline enter(who, ballot) {
	WHEN(ballot > m[who].term)
		m[who].term = ballot;
		m[who].isWon = false;
		WHEN(m[who].role == SERVES || m[who].claim <= ballot)
			m[who].claim = 0; m[who].above = 0; m[who].limit = 0;
			begin(who, FOLLOWS)
		END
	END
}

/* Every message has a report, from which the ballots that were won and their bounds are copied. */
inline report(from, to) {
	hear(to, from);
	WHEN(m[from].isWon && m[from].term >= m[to].term)
		enter(to, m[from].term);
		m[to].isWon = true;
		WHEN(m[from].bound > m[to].bound)
			m[to].bound = m[from].bound;
			WHEN(m[to].role == SERVES) begin(to, SERVES) END
		END
	END
}

#ifdef NO_DOUBT_OF_PROMISES
#define COUNTS_PROMISE(i, j) true
#else
#define COUNTS_PROMISE(i, j) !DOUBTS(i, j)
#endif
#ifdef NO_DOUBT_OF_BOUNDS
#define COUNTS_BOUND(i, j) true
#else
#define COUNTS_BOUND(i, j) !DOUBTS(i, j)
#endif

inline ask(i, j) {
	report(i, j);
	hear(i, j);
	if
	:: m[i].role == ASKS && m[j].term < m[i].claim ->
		printf("%d promises ballot %d to %d\n", j, m[i].claim, i);
		enter(j, m[i].claim);
		WHEN(COUNTS_PROMISE(i, j))
			m[i].words = m[i].words | BIT(j);
			m[i].above = MAX(m[i].above, m[j].bound)
		END
	:: m[i].role == SERVES && m[j].term == m[i].term && m[i].limit < m[i].bound &&
			COUNTS_BOUND(i, j) ->
		printf("%d notes the bound %d of %d\n", j, m[i].bound, i);
		m[i].words = m[i].words | BIT(j)
	:: else
	fi
}

#ifdef NO_CLAIMS_IN_REPORTS
#define CLAIM(j) 0
#else
#define CLAIM(j) m[j].claim
#endif
#define LACKS_NOTHING(i, j) (m[j].term <= m[i].term && CLAIM(j) <= m[i].term && m[i].isWon)
#ifdef NO_LOSS_OF_THE_LEASE
#define HOLDS(j) false
#else
#define HOLDS(j) (m[j].role == SERVES)
#endif

inline heartbeat(i, j) {
	report(i, j);
	teach(i, j, (LACKS_NOTHING(j, i) && !HOLDS(j)));
	report(j, i);
	WHEN(IS_AFTER && !m[i].knows && HAS_TIME(i) && LACKS_NOTHING(i, j))
		printf("%d agrees with %d\n", j, i);
		m[i].agreed = m[i].agreed | BIT(j)
	END
}

inline win(i) {
	printf("%d holds the lease in ballot %d\n", i, m[i].claim);
	m[i].term = m[i].claim;
	m[i].claim = 0;
	m[i].isWon = true;
	m[i].bound = MAX(m[i].bound, m[i].above);
	m[i].above = m[i].bound;
	m[i].limit = m[i].bound;
	WHEN(HAS_TIME(i)) newestServed = MAX(newestServed, m[i].term) END;
	begin(i, SERVES)
}

#define OWN_STEPS \
	:: d_step { HAS(RIVALS, me) && m[me].role == FOLLOWS && m[me].term < TERMS -> \
		m[me].claim = m[me].term + 1; begin(me, ASKS) } \
	:: d_step { m[me].role == ASKS && ARE_MOST(m[me].words) -> win(me) } \
	:: d_step { m[me].role == SERVES && m[me].bound < LIMITS -> m[me].bound++; begin(me, SERVES) } \
	:: d_step { m[me].role == SERVES && ARE_MOST(m[me].words) -> \
		m[me].limit = m[me].bound; begin(me, SERVES) }

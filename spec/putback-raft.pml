/* The part of putback.pml in which the decisions are Raft's.
   A higher set of terms is a better log. */

#define LEADS(i) (m[i].role == SERVES)

byte winnerOf[TERMS + 1];
hidden byte nextTerm;

inline enter(i, newTerm) {
	WHEN(newTerm > m[i].term)
		m[i].term = newTerm;
		m[i].agreed = 0;
		m[i].makesUp = false;
		m[i].stood = false;
		begin(i, FOLLOWS);
		highestTerm = MAX(highestTerm, m[i].term)
	END
}

/* Each leader has what was committed in earlier terms, unless it starts above floors. */
inline checkLogs() {
	for (k : 2 .. TERMS) {
		WHEN(HAS(wonTerms, k) && k < floorTerm)
			commitsSurvive = (committed & (BIT(k) - 1) & ~logOfTerm[k]) == 0;
			assert(commitsSurvive)
		END
	}
	skip
}

inline ask(i, j) {
	hear(i, j);
	hear(j, i);
	if
	:: m[i].role == ASKS && m[j].term < m[i].term ->
		enter(j, m[i].term);
		WHEN(m[i].log >= m[j].log)
			printf("%d votes for %d in term %d\n", j, i, m[i].term);
			m[i].words = m[i].words | BIT(j)
		END
	:: m[i].role >= HAS_WON && m[j].term <= m[i].term ->
		enter(j, m[i].term);
		printf("%d takes the log of %d\n", j, i);
		begin(j, FOLLOWS);
		m[j].log = m[i].log;
#ifdef NO_DOUBT_OF_ACKS
		WHEN(m[i].role == HAS_WON)
#else
		WHEN(m[i].role == HAS_WON && (m[i].makesUp || !DOUBTS(i, j)))
#endif
			m[i].words = m[i].words | BIT(j)
		END
	:: else
	fi
}

inline heartbeat(i, j) {
	hear(j, i);
	WHEN(IS_AFTER && !m[i].knows && HAS_TIME(i) && m[j].term == m[i].term)
		m[i].agreed = m[i].agreed | BIT(j)
	END;
	teach(i, j, (m[j].term == m[i].term && m[j].log == m[i].log))
}

/* The third way to learn. An election makes up for the rollback. */
#ifdef NO_CONTACT_BEFORE_ASKING
#define MAKES_UP(i) (IS_AFTER && (m[i].words == ALL || m[i].floored))
#else
#define MAKES_UP(i) (m[i].stood && (m[i].words == ALL || m[i].floored))
#endif
#ifdef OLD_EVERY_VOTE_COUNTS
#define IS_ELECTED(i) ARE_MOST(m[i].words)
#else
#define IS_ELECTED(i) (ARE_MOST(m[i].words) && \
	(HAS(misled, i) || MAKES_UP(i) || ARE_MOST(SURE(i, m[i].words))))
#endif

inline win(i) {
	printf("%d is elected in term %d\n", i, m[i].term);
	oneLeaderInATerm = !HAS(wonTerms, m[i].term) || winnerOf[m[i].term] == i;
	assert(oneLeaderInATerm);
	m[i].makesUp = MAKES_UP(i);
	m[i].log = m[i].log | BIT(m[i].term);
	wonTerms = wonTerms | BIT(m[i].term);
	winnerOf[m[i].term] = i;
	logOfTerm[m[i].term] = m[i].log;
	begin(i, HAS_WON);
	checkLogs()
}

inline commit(i) {
	printf("%d commits, and serves in term %d\n", i, m[i].term);
	committed = committed | BIT(m[i].term);
	newestServed = MAX(newestServed, m[i].term);
	m[i].knows = m[i].knows || m[i].makesUp;
	begin(i, SERVES);
	checkLogs()
}

/* The victim first takes the time of the voters that dispute its own. */
inline standInFloorTerm(i) {
	nextTerm = highestTerm + 1;
	enter(i, nextTerm);
	printf("%d stands in term %d, a floor\n", i, m[i].term);
	floorTerm = (floorTerm < m[i].term -> floorTerm : m[i].term);
	m[i].floored = true;
	m[i].stood = true;
	WHEN(i == victim) victimHasTime = true END;
	begin(i, ASKS)
}

inline stand(i) {
	nextTerm = m[i].term + 1;
	enter(i, nextTerm);
	m[i].stood = IS_AFTER;
	begin(i, ASKS)
}

#define OWN_STEPS \
	:: d_step { HAS(RIVALS, me) && m[me].term < TERMS -> stand(me) } \
	:: d_step { HAS(RIVALS, me) && IS_AFTER && highestTerm < TERMS -> standInFloorTerm(me) } \
	:: d_step { m[me].role == ASKS && IS_ELECTED(me) -> win(me) } \
	:: d_step { m[me].role == HAS_WON && ARE_MOST(m[me].words) -> commit(me) }

/* The opening of a session by a ticket (internal/tso/ticketed). Two copies of one gateway share the
   ticket, and each may start again with it. An attacker keeps every datagram, and delivers it at
   any time, any number of times, and from any address. It cannot make one without the secret.

   A key is the pair of the gateway's and the frontend's nonces. Each session sends one Ask, whose
   serial is therefore the same in all of them. */

#include "sets.pml"

#ifndef OPENS
#define OPENS 2
#endif
#ifndef ACCEPTS
#define ACCEPTS 3
#endif

#ifdef NO_GATEWAY_NONCE
#define GATEWAYS(g) 0
#else
#define GATEWAYS(g) (g)
#endif
#ifdef NO_FRONTEND_NONCE
#define FRONTENDS(f) 0
#else
#define FRONTENDS(f) (f)
#endif
#define KEY(g, f) (GATEWAYS(g) * ACCEPTS + FRONTENDS(f))

/* The attacker's record. An Open's nonce is below opens. The others are by key, and an Answer is
   its timestamp. */
byte opens;
bit opened[OPENS * ACCEPTS];
bit asked[OPENS * ACCEPTS];
byte answered[OPENS * ACCEPTS];

/* The frontend's sessions are by its nonce. Only the gateway's address receives an Opened. */
#define NONE 0
#define PENDING 1
#define PROVED 2
byte accepts;
byte state[ACCEPTS];
byte keyOf[ACCEPTS];
bit isAtGateway[ACCEPTS];
bit hasAnswered[ACCEPTS];
bit isRevoked;
byte granted;

/* A copy of the gateway. floor is the highest timestamp that anyone had when its Ask was sent. */
#define IDLE 0
#define OPENING 1
#define ASKING 2
byte phase[2];
byte nonce[2];
byte key[2];
byte floor[2];
byte received;

bit timestampsRise = true;
bit oneAnswerForANonce = true;
bit addressIsProved = true;
bit revokedIsRefused = true;

#define me _pid

inline finish(f) {
	d_step {
		phase[me] == OPENING && opened[KEY(nonce[me], f)] ->
		printf("copy %d takes the Opened with nonce %d, and asks\n", me, f);
		phase[me] = ASKING;
		key[me] = KEY(nonce[me], f);
		asked[key[me]] = true;
		floor[me] = received
	}
}

active [2] proctype gateway() {
	do
	:: d_step {
		opens < OPENS ->
		printf("copy %d sends an Open with nonce %d\n", me, opens);
		phase[me] = OPENING;
		nonce[me] = opens;
		opens++
	}
	FOR_RANGE(ACCEPTS, finish)
	:: d_step {
		phase[me] == ASKING && answered[key[me]] != 0 ->
		printf("copy %d takes timestamp %d\n", me, answered[key[me]]);
		REQUIRE(timestampsRise, answered[key[me]] > floor[me]);
		received = MAX(received, answered[key[me]]);
		phase[me] = IDLE
	}
	od
}

#ifdef NO_CHECK_AT_OPEN
#define MAY_OPEN true
#else
#define MAY_OPEN !isRevoked
#endif

/* The attacker passes each Opened on to the gateway, wherever it was sent. */
inline accept(g, fromGateway) {
	d_step {
		g < opens && accepts < ACCEPTS && MAY_OPEN ->
		printf("session %d is for Open %d (from the gateway: %d)\n", accepts, g, fromGateway);
		state[accepts] = PENDING;
		keyOf[accepts] = KEY(g, accepts);
		isAtGateway[accepts] = fromGateway;
		opened[keyOf[accepts]] = true;
		accepts++
	}
}
#define acceptAtGateway(g) accept(g, true)
#define acceptElsewhere(g) accept(g, false)

/* The Ask comes only from the gateway's address. The attacker could also send it from the address
   at which it has replayed the Open. But for such an Ask to exist it must have read the Opened
   there, so it harms only an address whose traffic it sees. The model leaves that out. */
#ifdef NO_ADDRESS
#define IS_FROM_ITS_ADDRESS(s) true
#else
#define IS_FROM_ITS_ADDRESS(s) isAtGateway[s]
#endif

inline answer(s) {
	d_step {
		state[s] != NONE && asked[keyOf[s]] && !hasAnswered[s] && IS_FROM_ITS_ADDRESS(s) ->
		state[s] = PROVED;
		hasAnswered[s] = true;
		granted++;
		printf("session %d answers with timestamp %d\n", s, granted);
		REQUIRE(oneAnswerForANonce, answered[keyOf[s]] == 0);
		REQUIRE(addressIsProved, isAtGateway[s]);
		REQUIRE(revokedIsRefused, !isRevoked);
		answered[keyOf[s]] = granted
	}
}

/* This is the ring, idleness, a Goodbye or a restart. */
inline end(s) {
	d_step { state[s] != NONE -> printf("session %d ends\n", s); state[s] = NONE }
}

byte i;

active proctype frontend() {
	do
	FOR_RANGE(OPENS, acceptAtGateway)
	FOR_RANGE(OPENS, acceptElsewhere)
	FOR_RANGE(ACCEPTS, answer)
	FOR_RANGE(ACCEPTS, end)
	:: d_step {
		!isRevoked ->
		printf("the certificate is revoked\n");
		isRevoked = true;
#ifndef NO_REVIEW
		for (i : 0 .. ACCEPTS - 1) { state[i] = NONE };
#endif
		i = 0
	}
	od
}

/*
 * Does a merge end beside one cut link, and can its source serve keys that the target has taken?
 *
 * Each range's log is reduced to the last stage that it has committed. Each of three nodes has
 * applied some of each log, and learns more only from that range's leader. The leaders are any two
 * nodes, or one. The link between nodes 0 and 1 may be cut at any moment, for good. A run ends when
 * nothing more can happen. See internal/store/merge.go.
 */

#define EXPECTING 0
#define ABANDONED 1
#define RELEASED  2
#define ABSORBED  3

#define SERVING 0
#define FROZEN  1
#define THAWED  2

byte target, source, targetAt[3], sourceAt[3];
byte targetLeader, sourceLeader;
bool isCut, toldFrozen[3], toldAbandoned, toldThawed;

#define reaches(n) (!isCut || me + n != 1)

#ifdef THAW_ON_A_TIMER
#define mayThaw true
#else
#define mayThaw toldAbandoned
#endif

#ifdef NO_WORD_OF_ABANDON
#define tellsSource (me == sourceLeader)
#else
#define tellsSource reaches(sourceLeader)
#endif

#ifdef NO_WORD_OF_THAW
#define tellsTarget (me == targetLeader)
#else
#define tellsTarget reaches(targetLeader)
#endif

bool keysHaveOneRange, mergeEnds;

proctype node(byte me) {
end:
	do
	:: d_step { targetAt[me] != target && reaches(targetLeader) -> targetAt[me] = target }
	:: d_step { sourceAt[me] != source && reaches(sourceLeader) -> sourceAt[me] = source }
	:: d_step {
		!toldFrozen[me] && sourceAt[me] == FROZEN && reaches(targetLeader) -> toldFrozen[me] = true
	}
	:: d_step { !toldAbandoned && targetAt[me] == ABANDONED && tellsSource -> toldAbandoned = true }
	:: d_step {
		!toldThawed && targetAt[me] == ABANDONED && sourceAt[me] == THAWED && tellsTarget ->
		toldThawed = true
	}
	:: d_step {
		me == sourceLeader && source == SERVING && targetAt[me] == EXPECTING -> source = FROZEN
	}
	:: d_step { me == sourceLeader && source != THAWED && mayThaw -> source = THAWED }
	:: d_step {
		me == targetLeader && target == EXPECTING &&
		toldFrozen[0] && toldFrozen[1] && toldFrozen[2] -> target = ABSORBED
	}
	:: d_step { me == targetLeader && target == EXPECTING -> target = ABANDONED }
	:: d_step { me == targetLeader && target == ABANDONED && toldThawed -> target = RELEASED }
	:: d_step { !isCut -> isCut = true }
	od
}

init {
	select(targetLeader : 0 .. 2);
	select(sourceLeader : 0 .. 2);
	atomic { run node(0); run node(1); run node(2) }
	timeout;
	keysHaveOneRange = (target != ABSORBED || source == FROZEN);
	mergeEnds = (target == ABSORBED || (target == RELEASED && source == THAWED));
	assert(keysHaveOneRange);
	assert(mergeEnds)
}

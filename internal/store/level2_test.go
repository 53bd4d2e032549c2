package store

import (
	"strings"
	"testing"
)

// These scenes were written for the guards of format level 1. They judge only what clients see, or
// what both levels keep, so the notaries must pass them too.
func TestScenesOfLevel1PassAtLevel2(t *testing.T) {
	for name, scene := range map[string]func(*testing.T){
		"an old disk":              TestOldDiskIsExposedByTheMarker,
		"an empty disk":            TestEmptyDiskDoesNotLayItselfOutAgain,
		"a move and back":          TestNodeThatMovedAndMovedBackWaitsForThePeerThatExposesIt,
		"a power cut":              TestWholeClusterComesBackFromAPowerCut,
		"a power cut of five":      TestFiveReplicasComeBackFromAPowerCutAndThenFromACleanReboot,
		"a recovery":               TestRecoveryVoidsACleanShutdown,
		"old memory":               TestANodeThatIsPutBackWithItsMemoryElectsNoStaleLeader,
		"a removed voter":          TestARemovedVoterStillNamesACommittedEntry,
		"a fifth voter":            TestAFifthVoterTakesNoWriteBeforeItKnowsOfItsVote,
		"an uncommitted promotion": TestALearnersUncommittedPromotionWithholdsNoVote,
		"two dead voters":          TestTwoDeadVotersOfFiveAreReplacedByNodesThatOnceLostPower,
		"no coordinator":           TestAWholeRangeElectsALeaderWithoutTheCoordinator,
		"a cut beside a death":     TestANodeThatIsCutOffIsElectedBesideADeadOne,
		"a lost peer":              TestARunningNodeLearnsThatALostPeerWasTakenBack,
		"a banned node":            TestABannedNodeStaysGoneWhateverTheListSays,
		"huge bounds":              TestRangesWithHugeBoundsGetRoutesAndCanBeRepaired,
	} {
		t.Run(name, scene)
	}
}

func isReplayAtLevel2(t *testing.T) bool {
	return strings.HasPrefix(t.Name(), "TestScenesOfLevel1PassAtLevel2/")
}

package fastlane

// FeatureDetours says that a member takes Detour and Report frames. A detour is how a frontend that
// cannot reach the leader, or a majority, gets timestamps through a member that can. Every member
// takes them.
const FeatureDetours Features = 1 << 1

// FeatureLeaderClock says that each PollReply ends with a reading of the leader's clock. A member
// offers it only if the Hello's serial has this bit too.
const FeatureLeaderClock Features = 1 << 4

// The body of a Detour is one word, like that of a Poll: the count in its low bits, above that the
// number of hops that remain, and in its top bit whether the sender's requests are late already.
const (
	hopsShift = 24
	lateBit   = 1 << 31
)

// DetourWord encodes the body of a Detour.
func DetourWord(count uint32, hops uint8, late bool) uint32 {
	word := count | uint32(hops)<<hopsShift
	if late {
		word |= lateBit
	}
	return word
}

// SplitDetourWord is the inverse of DetourWord.
func SplitDetourWord(word uint32) (count uint32, hops uint8, late bool) {
	return word % (1 << hopsShift), uint8((word &^ lateBit) >> hopsShift), word&lateBit != 0
}

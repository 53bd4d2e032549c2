package fastlane

// FeatureForecasts is offered by a member, if the Hello's serial has this bit too.
const FeatureForecasts Features = 1 << 20

// Forecast precedes an Answer whose quorum check is slow. It has the same body, but nothing has
// confirmed it. In both, the holder's clock at the grant (8) then takes the place of the proof.
const Forecast Kind = 70

// HolderClock reads that from a member's reply. It is zero if there is none.
func (r Reply) HolderClock() uint64 {
	if len(r.Proof) != 8 {
		return 0
	}
	return le.Uint64(r.Proof)
}

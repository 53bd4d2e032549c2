package upgrade_test

import (
	"encoding/binary"
	"testing"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// A gateway got its pass after a revocation. A member is then rolled back to release 0.1.0, which
// knows only the first secret, and has a part in each answer that comes through a relay.
func TestARelayedAnswerIsTakenAfterARollback(t *testing.T) {
	knownbug.Expect(t, "rollback-stops-relayed-gateways", "an honest answer was refused")
	rolledBack := proof.NewIssuer(make([]byte, proof.SecretSize), 1, 1)
	upgraded := rolledBack
	upgraded.Renewals = rolledBack.Renewals.Next()
	issued := upgraded.IssueRenewed(upgraded.Renewals, [proof.HolderSize]byte{1})
	pass := proof.ParseRenewedPass(issued)

	claim := pass.Claim([proof.NonceSize]byte{9, 9, 9}, 1)
	var grant []byte
	for _, n := range []uint64{1, 1, 1, 1, 1000, 1} {
		grant = binary.LittleEndian.AppendUint64(grant, n)
	}
	verify := func(member proof.Issuer) error {
		granted, tag := proof.SplitTags(member.AppendTags(grant, proof.Polled, claim[:]))
		return pass.Verify(&claim, 1000, proof.AppendStatement(nil, proof.Polled, granted, tag))
	}
	if err := verify(upgraded); err != nil {
		t.Fatalf("before the rollback: %v", err)
	}
	if err := verify(rolledBack); err != nil {
		t.Fatalf("an honest answer was refused: %v", err)
	}
}

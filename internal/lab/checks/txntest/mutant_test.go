package txntest

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestMutantsOfTheClientAreCaught(t *testing.T) {
	const foreign = "TestEveryKindOfReplyIsCheckedForForeignKeys"
	const piece = "TestANodeIsNotBelievedAboutAPiece"
	for name, m := range map[string]struct{ run, file, old, new, says string }{
		"a commit is confirmed at its primary": {"TestAReaderFinishes.*/TLS",
			"client/txn/commit.go", "c.db.certs == nil", "true", "with keys still locked"},
		"a lost commit counts as failed": {"TestLateAndRepeated", "client/txn/commit.go",
			"mayHaveCommitted || isLost(err)", "false", "may still arrive"},
		"a reader raises no lock above itself": {"TestAReaderDoesNotWait.*/plain",
			"client/txn/locks.go", "CallerStartTs: uint64(readTS)", "CallerStartTs: 1",
			`the snapshot has "new"`},
		"a former replica is believed": {"TestANodeDecidesNothing", "client/txn/formerreplica.go",
			"t.db.certs == nil", "true", "a former replica was believed"},
		"a node keeps all pieces of a split": {piece, "client/txn/formerreplica.go",
			"!bytes.Equal(now.End, t.route.End)", "!bytes.Equal(nil, nil)", "scan was believed"},
		"a former replica can fail a request": {piece, "client/txn/send.go",
			" || refused.isFinal())", ")", "refusal was believed"},
		"a false lock names any key": {"TestAFalseLock", "client/txn/snapshot.go",
			"!bytes.Equal(lock.Key, pair.Key)", "false", "of another range was taken"},
		"a read takes any key": {foreign, "client/txn/snapshot.go",
			"!isAmong(pair.Key, keys)", "false", "taken by a read"},
		"a scan takes any key": {foreign, "client/txn/scan.go",
			" || !holds(to.route, pair.Key)", "", "taken by a scan"},
		"a prewrite takes any lock": {foreign, "client/txn/commit.go",
			"!isAmong(lock.Key, keys)", "false", "has led to"},
		"GC takes any lock": {foreign, "client/txn/gc.go",
			" || !holds(to.route, lock.Key)", "", "of another range was taken"},
	} {
		t.Run(name, func(t *testing.T) {
			mutant.Caught(t, "./internal/lab/checks/txntest", m.run, m.says,
				mutant.Edit{File: m.file, Old: m.old, New: m.new})
		})
	}
}

func TestMutantsOfTheRouteCheckerAreCaught(t *testing.T) {
	for name, m := range map[string]struct{ file, old, new, says string }{
		"one replica is enough": {"checker.go",
			"(len(route.Replicas) + 1) / 2", "1", `"objects late"], the route`},
		"names do not count": {"check.go", "v.name != answeredBy", "true", `"thief"], the route`},
		"a node counts twice": {"check.go",
			"Contains(c.agreed, v.from.id)", "Contains(c.agreed, 0)", `"objects late"], the`},
		"a pin needs no timestamp": {"check.go", " && v.from.wantsPins", "", "pins unasked"},
	} {
		t.Run(name, func(t *testing.T) {
			edit := mutant.Edit{File: "client/routecheck/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "github.com/ledgerline/meridian/client/routecheck",
				"TestARouteHoldsOnly", m.says, edit)
		})
	}
}

// serversVariable names an environment variable, which holds the path of a mutant of the servers.
const serversVariable = "MERIDIAN_TXNTEST_SERVERS"

// servers is the program for a test that must catch such a mutant.
func servers(t *testing.T) string {
	if binary := os.Getenv(serversVariable); binary != "" {
		return binary
	}
	return labtest.Binary(t)
}

func TestMutantsOfTheServersAreCaught(t *testing.T) {
	const (
		refused = "TestClientGoIsRefusedByDefault"
		noNode  = "TestUnderTLSAGatewayIsToldOfNoStorageNode"
		oneLink = "TestOneCutLinkStopsNoPaymentAndNoRead"
	)
	for name, m := range map[string]struct{ run, file, old, new, says string }{
		"nodes serve client-go": {refused, "internal/store/kvapi/admission.go",
			"admission == Admitted ||", "true ||", "a commit is not refused"},
		"etcd's API is on": {refused, "internal/api/pdapi/admission.go",
			"err == nil && refuses", "err == nil && refuses && false", "etcd's Put is not refused"},
		"gateways are told of nodes": {noNode, "internal/api/pdapi/admission.go",
			"caller.Role != trust.Gateway && ", "", "has told a gateway"},
		"relays tell gateways of nodes": {noNode, "internal/api/pdapi/admission.go",
			" && caller.Role != trust.Relay", "", "has told a gateway"},
		"client-go is refused before finalizing": {
			"TestAnUpgradedClusterAdmitsClientGoUntilItIsFinalized",
			"internal/placement/admission.go", "l.FormatLevel() >= refusalLevel && ", "", remedy},
		"finalizing leaves the unwrapped client served": {"TestFinalizingEndsAnAdmission",
			"internal/api/adminserver/finalize.go", "if !endsUnwrapped {",
			"if !endsUnwrapped || true {", "does not say \"no longer served"},
		"finalizing overlooks a use": {"TestFinalizingWaitsForAChoice/a_member",
			"internal/placement/admission.go", "case last != nil &&",
			"case false && last != nil &&", "does not say \"seems to have used"},
		"finalizing guesses at a choice": {"TestFinalizingAsksAbout",
			"internal/placement/admission.go", "case stored.Settings.AdmitUnwrappedPD &&",
			"case false &&", "does not say \"does not say whether"},
		"no question goes round a cut link": {oneLink + "/TLS",
			"internal/store/primary/thirdnode.go",
			"if leader == a.Self {", "if true {", "the cut has stopped"},
	} {
		t.Run(name, func(t *testing.T) {
			binary := mutant.Binary(t, mutant.Edit{File: m.file, Old: m.old, New: m.new})
			test := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+m.run)
			test.Env = append(os.Environ(), serversVariable+"="+binary)
			output, err := test.CombinedOutput()
			if err == nil || !strings.Contains(string(output), m.says) {
				t.Errorf("%s does not fail with %q:\n%s", m.run, m.says, output)
			}
		})
	}
}

package client

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/proof"
)

// An honest relay is refused once after each recovery, so those refusals must not add up.
func TestARecoveryForgivesOnlyTheRelaysThatToldOfIt(t *testing.T) {
	v := newVerifier()
	v.takePass(&proof.Pass{Generation: 1})
	v.bans["honest"] = ban{length: time.Minute, outdated: v.pass}
	v.bans["forger"] = ban{length: time.Minute}
	v.takePass(&proof.Pass{Generation: 1})
	if v.bans["honest"].length != time.Minute {
		t.Error("a relay that claims a recovery is forgiven, although there has been none")
	}
	v.takePass(&proof.Pass{Generation: 2})
	if v.bans["honest"].length != 0 || v.bans["forger"].length != time.Minute {
		t.Errorf("after a recovery, the bans are %+v", v.bans)
	}
}

package upgrade

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestLevel2IsUpgradedRolledBackAndFinalizedUnderLoad(t *testing.T) {
	r := startRolloutFrom(t, labtest.Release020.Binary(t), labtest.Binary(t))
	for _, binary := range []string{r.next, r.old} {
		r.rollInOrder(binary)
		r.expectStatus("use format level 2")
	}
	labtest.Must(t, r.roll(r.next, r.Members...))
	r.expectRefusal("cannot read format level 3", r.next, "upgrade", "finalize", "--yes")
	labtest.Must(t, r.roll(r.next, r.Stores...))
	r.operate(r.next, "upgrade", "finalize", "--yes")
	r.expectStatus("use format level 3")
	labtest.Must(t, r.await(r.load.progressed()))
	r.expectOldStoreRefused(r.Stores[0])
	r.expectOldMemberRefused(r.Members[2])
	r.load.finish(t)
}

package health

import (
	"strings"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
)

// admittingUnwrappedPD supplies Status.AdmitsUnwrappedPD. A member without a log knows no setting.
func admittingUnwrappedPD(state leadership.State) []string {
	if state.Index == 0 {
		return nil
	}
	return placement.SettingsAdmittingUnwrappedPD(state.Records)
}

// noteUnwrappedPD gives the step by which a cluster that an earlier release founded becomes as safe
// as a new one.
func (o *Overview) noteUnwrappedPD(leader *Status) {
	if leader == nil || len(leader.AdmitsUnwrappedPD) == 0 {
		return
	}
	o.Notes = append(o.Notes, "PD's unwrapped Go client is served, and can return a wrong "+
		"timestamp after a cancelled call. Once every program opens it with stockclient.Dial, and "+
		"none uses client-go, run `meridian settings set "+
		strings.Join(leader.AdmitsUnwrappedPD, "=false ")+"=false`.")
}

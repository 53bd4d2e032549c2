package agenttest

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A gRPC server speaks first, so a caller that is let in reads a byte.
func TestTheAgentsCommandGuardsPDsPort(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can play other users")
	}
	c := labtest.Start(t, cluster.Config{Members: 1})
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	defer reservation.Close()
	startAgent(t, c, "--pd-listen", addr).welcome()
	const stranger = 61003
	for user, isAdmitted := range map[uint32]bool{0: true, stranger: false} {
		read := "head -c 1 </dev/tcp/" + strings.Replace(addr, ":", "/", 1)
		cmd := exec.CommandContext(labtest.Context(t), "bash", "-c", read)
		cmd.Dir = "/"
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Credential: &syscall.Credential{Uid: user, Gid: user},
		}
		said, err := cmd.Output()
		labtest.Must(t, err)
		if (len(said) > 0) != isAdmitted {
			t.Errorf("the user %d has read %d bytes at PD's port", user, len(said))
		}
	}
}

package conform

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Placeholders tells users how a node learns who it is. Each value is in a variable of its
// environment, and also replaces a word in braces in its arguments.
const Placeholders = `    {addr}    MERIDIAN_ADDR         the members: host:port,host:port,...
    {listen}  MERIDIAN_NODE_LISTEN  the address to listen at and to register
    {dir}     MERIDIAN_NODE_DIR     an empty directory, which outlasts a restart
    {labels}  MERIDIAN_NODE_LABELS  the labels to register: host=h1,rack=r1
    {index}   MERIDIAN_NODE_NUMBER  0, 1, 2 or 3`

// tailBytes is how much of a node's output is shown.
const tailBytes = 1000

// machine runs one copy of the node under test.
type machine struct {
	name, addr, dir string
	args, env       []string
	// id is the one with which it first registered.
	id rangemap.NodeID

	// group is that of the running process, or 0. exited is closed once exit is set.
	group  int
	exited chan struct{}
	exit   error
}

func checkCommand(command []string) error {
	if len(command) == 0 {
		return errors.New("name the command that starts your node, as in " +
			"`meridian-lab conform -- ./my-node --listen {listen}`")
	}
	_, err := exec.LookPath(command[0])
	switch {
	case err == nil:
		return nil
	case strings.Contains(command[0], " "):
		return fmt.Errorf("cannot run %q: take away the quotes, or begin with `sh -c`", command[0])
	}
	return fmt.Errorf("cannot run the node (%w): build it, and give its path, as in ./my-node", err)
}

func newMachine(config Config, index int, addr, members string) (*machine, error) {
	m := &machine{name: fmt.Sprint("node", index), addr: addr}
	m.dir = filepath.Join(config.Dir, m.name)
	data := filepath.Join(m.dir, "data")
	// The reference node takes these from the environment, where the user may have their own.
	m.env = append(os.Environ(), "MERIDIAN_CERTS=", "MERIDIAN_TRUST_BOOT_DIR=1",
		"MERIDIAN_BOOT_DIR="+filepath.Join(m.dir, "boot"))
	var pairs []string
	for _, each := range [][3]string{
		{"{addr}", "MERIDIAN_ADDR", members},
		{"{listen}", "MERIDIAN_NODE_LISTEN", addr},
		{"{dir}", "MERIDIAN_NODE_DIR", data},
		{"{labels}", "MERIDIAN_NODE_LABELS", fmt.Sprintf("host=h%d,rack=r%[1]d", index+1)},
		{"{index}", "MERIDIAN_NODE_NUMBER", fmt.Sprint(index)},
	} {
		pairs = append(pairs, each[0], each[2])
		m.env = append(m.env, each[1]+"="+each[2])
	}
	for _, arg := range config.Command {
		m.args = append(m.args, strings.NewReplacer(pairs...).Replace(arg))
	}
	return m, os.MkdirAll(data, 0o700)
}

func (m *machine) logPath() string { return filepath.Join(m.dir, "log") }

// start does nothing if the node runs. The node gets a process group of its own, so that kill also
// reaches whatever a script or `go run` has started.
func (m *machine) start() error {
	if m.group != 0 {
		return nil
	}
	log, err := os.OpenFile(m.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(m.args[0], m.args[1:]...)
	cmd.Env = m.env
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	m.exited = make(chan struct{})
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The child is killed when this thread ends.
		err := cmd.Start()
		started <- err
		if err == nil {
			m.exit = cmd.Wait()
			close(m.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("cannot run the node: %w", err)
	}
	m.group = cmd.Process.Pid
	return nil
}

func (m *machine) kill() {
	if m.group != 0 {
		_ = syscall.Kill(-m.group, syscall.SIGKILL) // It fails if they have all ended.
		<-m.exited
		m.group = 0
	}
}

// crash returns an error if the node has ended by itself.
func (m *machine) crash() error {
	if m.group == 0 {
		return nil
	}
	select {
	case <-m.exited:
		how := "with status 0, but must stay in the foreground"
		if m.exit != nil {
			how = "with " + m.exit.Error()
		}
		return fmt.Errorf("%s has ended %s. %s", m.name, how, m.lastWords())
	default:
		return nil
	}
}

func (m *machine) lastWords() string {
	log, err := os.Open(m.logPath())
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-tailBytes, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(io.LimitReader(log, tailBytes))
	if text := strings.TrimSpace(string(tail)); text != "" {
		return "Its output ends:\n" + text
	}
	return "It has printed nothing."
}

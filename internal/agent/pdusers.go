package agent

// A port has no permissions, so the agent asks the kernel which user has made each connection, and
// applies its Unix socket's owner, group and mode.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// OnlyUsersOf returns a listener that closes each connection of a user who may not write to the
// socket at a path. The listener must be one for TCP on loopback.
func OnlyUsersOf(socket string, listener net.Listener) net.Listener {
	return &guardedListener{
		Listener: listener, socket: socket,
		logging:   rate.Sometimes{First: 10, Every: 1000},
		vainScans: map[uint32]*rate.Limiter{},
	}
}

type guardedListener struct {
	net.Listener
	socket  string
	logging rate.Sometimes
	// vainScans allows each refused user one scan of /proc a second. Other callers wait during one.
	vainScans map[uint32]*rate.Limiter
}

func (l *guardedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		refusal := l.check(conn)
		if refusal == nil {
			return conn, nil
		}
		conn.Close()
		l.logging.Do(func() { slog.Warn("refused a caller of PD's port", "err", refusal) })
	}
}

func (l *guardedListener) check(conn net.Conn) error {
	caller, err := userAt(conn)
	if err != nil {
		return fmt.Errorf("cannot tell which user has connected: %w", err)
	}
	if caller == 0 || int(caller) == os.Getuid() {
		return nil
	}
	path, err := filepath.Abs(l.socket)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	// The socket must be writable, and each directory above it searchable.
	for needed := uint32(unix.W_OK); err == nil && path != "/"; needed = unix.X_OK {
		var file unix.Stat_t
		err = unix.Stat(path, &file)
		if err == nil && !l.hasRight(caller, &file, needed) {
			err = fmt.Errorf("the user %d may not open %s: put it in the group %d",
				caller, path, file.Gid)
		}
		path = filepath.Dir(path)
	}
	return err
}

// hasRight takes one of the three bits that a mode has for each class of users.
func (l *guardedListener) hasRight(uid uint32, file *unix.Stat_t, right uint32) bool {
	ofGroup := file.Mode>>3&right != 0
	ofOthers := file.Mode&right != 0
	switch {
	case uid == file.Uid:
		return file.Mode>>6&right != 0
	case ofGroup != ofOthers && (isListedIn(uid, file.Gid) || l.runsIn(uid, file.Gid)):
		return ofGroup
	}
	return ofOthers
}

// isListedIn says whether /etc/passwd or /etc/group puts a user in a group.
func isListedIn(uid, gid uint32) bool {
	listed, err := user.LookupId(fmt.Sprint(uid))
	if err != nil {
		return false
	}
	groups, _ := listed.GroupIds() // If they cannot be read, there are none.
	return slices.Contains(groups, fmt.Sprint(gid))
}

// runsIn says whether some process of a user is in a group. systemd, LDAP and containers give
// groups that those files do not show, and the kernel does not say which process has a socket.
func (l *guardedListener) runsIn(uid, gid uint32) bool {
	if l.vainScans[uid] == nil {
		l.vainScans[uid] = rate.NewLimiter(1, 10)
	}
	if l.vainScans[uid].Tokens() < 1 {
		return false
	}
	paths, _ := filepath.Glob("/proc/[0-9]*/status") // The pattern is well-formed.
	for _, path := range paths {
		status, _ := os.ReadFile(path) // The process may have ended.
		ids := statusIDs.FindStringSubmatch(string(status))
		isUsers := ids != nil && ids[1] == fmt.Sprint(uid)
		if isUsers && slices.Contains(strings.Fields(ids[2]+" "+ids[3]), fmt.Sprint(gid)) {
			return true
		}
	}
	l.vainScans[uid].Allow()
	return false
}

// statusIDs finds the user, the group and the further groups by which a process opens files.
var statusIDs = regexp.MustCompile(`(?m)^Uid:.*\t(\d+)\nGid:.*\t(\d+)\n.*\nGroups:(.*)`)

// socketID is the kernel's inet_diag_sockid.
type socketID struct {
	Port, PeerPort [2]byte
	Addr, PeerAddr [16]byte
	Interface      uint32
	Cookie         [2]uint32
}

// diagRequest is the kernel's inet_diag_req_v2.
type diagRequest struct {
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

// diagAnswer is the kernel's inet_diag_msg.
type diagAnswer struct {
	_, State   uint8
	_          [2]byte
	_          socketID
	_          [3]uint32
	UID, Inode uint32
}

// userAt asks sock_diag for the owner of a connection's other end. netlink.SocketGet would not do:
// it compares only the ports, and misses an IPv4 connection on an IPv6 socket, such as Java's.
func userAt(conn net.Conn) (uid uint32, _ error) {
	caller := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	agent := conn.LocalAddr().(*net.TCPAddr).AddrPort()
	asked := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP}
	if caller.Addr().Unmap().Is4() {
		asked.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(asked.ID.Port[:], caller.Port())
	binary.BigEndian.PutUint16(asked.ID.PeerPort[:], agent.Port())
	copy(asked.ID.Addr[:], caller.Addr().Unmap().AsSlice())
	copy(asked.ID.PeerAddr[:], agent.Addr().Unmap().AsSlice())
	asked.ID.Cookie = [2]uint32{nl.TCPDIAG_NOCOOKIE, nl.TCPDIAG_NOCOOKIE}
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.RawData, _ = binary.Append(nil, binary.NativeEndian, asked) // Its size is fixed.
	answers, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	var found diagAnswer
	if _, err := binary.Decode(slices.Concat(answers...), binary.NativeEndian, &found); err != nil {
		return 0, err
	}
	// A socket that has been closed shows root as its owner. Without the connection, the kernel
	// answers with any listener at that port.
	if found.Inode == 0 || found.State == unix.BPF_TCP_LISTEN {
		return 0, errors.New("it has left already")
	}
	return found.UID, nil
}

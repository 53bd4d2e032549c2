package label

import (
	"net/netip"
	"strings"
)

// OfNode returns a storage node's labels, Folded. A node that gives no host gets the one in its
// address, since nodes at one address share a machine.
//
// Nodes on loopback get none: they are a trial, in which each stands for a machine of its own.
// The label is never stored, so it follows a node that moves, and needs nothing of the node.
func OfNode(given map[string]string, addr string) map[string]string {
	labels := Folded(given)
	host := hostIn(addr)
	if labels["host"] != "" || host == "" {
		return labels
	}
	if labels == nil {
		labels = map[string]string{}
	}
	labels["host"] = host
	return labels
}

// hostIn spells the host of HOST:PORT in one way. It is empty for loopback.
func hostIn(addr string) string {
	host := addr[:max(strings.LastIndexByte(addr, ':'), 0)]
	ip, err := netip.ParseAddr(strings.Trim(host, "[]"))
	switch {
	case err == nil && (ip.IsLoopback() || ip.IsUnspecified()):
		return ""
	case err == nil:
		return Fold(ip.Unmap().String())
	case Fold(host) == "localhost":
		return ""
	}
	return Fold(host)
}

// MachineOf names the machine of a node with these labels, or is empty if that is not known. Each
// rack may have its own host "h1".
func MachineOf(folded map[string]string) string {
	if folded["host"] == "" {
		return ""
	}
	return folded["zone"] + " " + folded["rack"] + " " + folded["host"]
}

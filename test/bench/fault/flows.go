package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// A flow is the local port, the remote address and the remote port of a connection.
const (
	sentFlow     = "tcp sport . ip daddr . tcp dport"
	receivedFlow = "tcp dport . ip saddr . tcp sport"
	// maxFlowCount includes each connection attempt during an outage.
	maxFlowCount = 1 << 20
)

var loopbackAddress = netip.MustParseAddr("127.0.0.1")

// packetMatch holds the nftables expressions for the packets that some processes send and receive.
type packetMatch struct{ sent, received string }

// flowMatch is the packetMatch of local processes, with its negations.
type flowMatch struct {
	packetMatch
	notSent, notReceived string
}

// matchAddresses matches the TCP packets of processes that have addresses of their own.
func matchAddresses(addresses []string) packetMatch {
	set := "{ " + strings.Join(addresses, ", ") + " }"
	return packetMatch{sent: "ip saddr " + set, received: "ip daddr " + set}
}

// newLoopbackTable returns a table that recognizes the connections of processes that listen on loopback.
func newLoopbackTable(processes []localcluster.Process) (*filterTable, flowMatch, error) {
	table := newFilterTable()
	flows, err := table.addFlowSet("flows", loopbackAddress, processes)
	return table, flows, err
}

// addFlowSet adds a set that collects the flows of processes, which use the local address. A connection
// is recognized by its listening port, by the Unix group of a socket that sends, or by being open now.
func (t *filterTable) addFlowSet(name string, address netip.Addr, processes []localcluster.Process) (flowMatch, error) {
	ports, flows, err := listSockets(processes)
	if err != nil {
		return flowMatch{}, err
	}
	var groupIDs []string
	for _, process := range processes {
		_, port, err := net.SplitHostPort(process.Address())
		if err != nil {
			return flowMatch{}, err
		}
		ports = append(ports, port)
		groupIDs = append(groupIDs, fmt.Sprint(process.UnixGroupID()))
	}
	t.add("set", "%s { type inet_service . ipv4_addr . inet_service; flags dynamic; size %d; }", name, maxFlowCount)
	if len(flows) > 0 {
		t.add("element", "%s { %s }", name, strings.Join(flows, ", "))
	}
	portList, groupList := strings.Join(ports, ", "), strings.Join(groupIDs, ", ")
	// Another process can reuse the port of a closed connection, and must not inherit its delays or its faults.
	t.add("rule", "output ip saddr %s tcp flags & (syn|ack) == syn meta skgid != { %s } delete @%s { %s }", address, groupList, name, sentFlow)
	t.add("rule", "output ip saddr %s meta skgid { %s } add @%s { %s }", address, groupList, name, sentFlow)
	t.add("rule", "output ip saddr %s tcp sport { %s } add @%s { %s }", address, portList, name, sentFlow)
	for _, chain := range []string{"output", "prerouting iifname != lo"} {
		t.add("rule", "%s ip daddr %s tcp dport { %s } add @%s { %s }", chain, address, portList, name, receivedFlow)
	}
	return flowMatch{
		packetMatch: packetMatch{
			sent:     fmt.Sprintf("ip saddr %s %s @%s", address, sentFlow, name),
			received: fmt.Sprintf("ip daddr %s %s @%s", address, receivedFlow, name),
		},
		notSent: sentFlow + " != @" + name, notReceived: receivedFlow + " != @" + name,
	}, nil
}

// listSockets returns the listening ports and the flows of the IPv4 sockets of processes.
func listSockets(processes []localcluster.Process) (ports, flows []string, err error) {
	isOpen := map[string]bool{}
	for _, process := range processes {
		targets, err := listDescriptorTargets(process.PID)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A process that is down has no sockets.
			return nil, nil, fmt.Errorf("list the connections of %s: %w", process.Name, err)
		}
		for _, target := range targets {
			isOpen[target] = true
		}
	}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, nil, err
	}
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // Netlink is faster, and this precedes the fault.
	if err != nil {
		return nil, nil, err
	}
	for _, socket := range sockets {
		switch {
		case !isOpen[fmt.Sprintf("socket:[%d]", socket.Inode)]:
		case socket.RemPort == 0:
			ports = append(ports, fmt.Sprint(socket.LocalPort))
		default:
			flows = append(flows, fmt.Sprintf("%d . %s . %d", socket.LocalPort, socket.RemAddr, socket.RemPort))
		}
	}
	return ports, flows, nil
}

func listDescriptorTargets(pid int) ([]string, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	return process.FileDescriptorTargets()
}

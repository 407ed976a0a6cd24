package fault

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// CheckPacketFilter returns an error if this process cannot partition a cluster.
func CheckPacketFilter() error {
	if _, err := exec.LookPath("nft"); err != nil || os.Geteuid() != 0 {
		return errors.New("a partition needs Linux, root and the nft command of nftables")
	}
	if output, err := exec.Command("nft", "--check", "add table inet phasorbench { flags owner; }").CombinedOutput(); err != nil {
		return fmt.Errorf("a partition needs permission to change nftables: %w: %s", err, output)
	}
	return nil
}

// The nftables expressions for the packets that the endpoints of a filterTable send and receive.
const (
	matchSent     = "ip saddr 127.0.0.1 tcp sport . tcp dport @flows"
	matchReceived = "ip daddr 127.0.0.1 tcp dport . tcp sport @flows"
)

// endpoint is a process with the Unix group that identifies its sockets.
type endpoint struct {
	localcluster.Process
	groupID uint32
}

// FilterPackets silently drops the loopback TCP packets that process sends, receives, or both.
func FilterPackets(process localcluster.Process, groupID uint32, dropsSent, dropsReceived bool) (undo func() error, err error) {
	return dropPackets([]endpoint{{process, groupID}}, dropsSent, dropsReceived)
}

func dropPackets(endpoints []endpoint, dropsSent, dropsReceived bool) (undo func() error, err error) {
	table, err := newFilterTable(endpoints)
	if err != nil {
		return nil, err
	}
	if dropsSent {
		table.addDropRule(matchSent)
	}
	if dropsReceived {
		table.addDropRule(matchReceived)
	}
	return table.install()
}

// FilterDestinations silently drops the loopback TCP packets that process sends
// to the ports of addresses, and with dropsReplies those in the other direction.
func FilterDestinations(process localcluster.Process, groupID uint32, addresses []string, dropsReplies bool) (undo func() error, err error) {
	table, err := newFilterTable([]endpoint{{process, groupID}})
	if err != nil {
		return nil, err
	}
	for _, address := range addresses {
		_, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		table.addDropRule(matchSent + " tcp dport " + port)
		if dropsReplies {
			table.addDropRule(matchReceived + " tcp sport " + port)
		}
	}
	return table.install()
}

// filterTable holds the commands that create an nftables table. The kernel removes
// the table when its nft process exits, and so also if this process is killed.
type filterTable struct {
	name     string
	commands []string
}

func (t *filterTable) add(objectType, format string, arguments ...any) {
	t.commands = append(t.commands, fmt.Sprintf("add %s %s %s", objectType, t.name, fmt.Sprintf(format, arguments...)))
}

// addDropRule drops packets on input. A drop on output would return an error to the sender.
func (t *filterTable) addDropRule(match string) { t.add("rule", "input iifname lo %s drop", match) }

// newFilterTable returns a table whose set "flows" collects the local and the
// remote port of each connection of endpoints. A connection is recognized by its
// listening port, by the Unix group of a socket that sends, or by being open at the start.
func newFilterTable(endpoints []endpoint) (*filterTable, error) {
	table := &filterTable{name: fmt.Sprintf("inet phasorbench_%x", rand.Uint64())}
	table.add("table", "{ flags owner; }")
	table.add("set", "listeners { type inet_service; }")
	table.add("set", "flows { type inet_service . inet_service; flags dynamic; size 1048576; }")
	table.add("chain", "output { type filter hook output priority 0; }")
	table.add("chain", "input { type filter hook input priority 0; }")
	table.add("rule", "output ip saddr 127.0.0.1 tcp sport @listeners add @flows { tcp sport . tcp dport }")
	table.add("rule", "output ip daddr 127.0.0.1 tcp dport @listeners add @flows { tcp dport . tcp sport }")

	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // Netlink is faster, and this runs once for each fault.
	if err != nil {
		return nil, err
	}
	for _, endpoint := range endpoints {
		if err := table.addEndpoint(endpoint, sockets); err != nil {
			return nil, fmt.Errorf("list the connections of %s: %w", endpoint.Name, err)
		}
	}
	return table, nil
}

func (t *filterTable) addEndpoint(added endpoint, sockets procfs.NetTCP) error {
	_, port, err := net.SplitHostPort(added.Address())
	if err != nil {
		return err
	}
	t.add("element", "listeners { %s }", port)
	t.add("rule", "output oifname lo meta skgid %d add @flows { tcp sport . tcp dport }", added.groupID)
	if added.PID == 0 {
		return nil
	}
	process, err := procfs.NewProc(added.PID)
	if err != nil {
		return err
	}
	targets, err := process.FileDescriptorTargets()
	if err != nil {
		return err
	}
	var flows []string
	for _, socket := range sockets {
		switch {
		case !slices.Contains(targets, fmt.Sprintf("socket:[%d]", socket.Inode)):
		case socket.RemPort == 0:
			t.add("element", "listeners { %d }", socket.LocalPort)
		default:
			flows = append(flows, fmt.Sprintf("%d . %d", socket.LocalPort, socket.RemPort))
		}
	}
	if len(flows) > 0 {
		t.add("element", "flows { %s }", strings.Join(flows, ", "))
	}
	return nil
}

// install creates the table in an nft process that lives until release.
func (t *filterTable) install() (release func() error, err error) {
	command := exec.Command("nft", "--interactive")
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("create nftables table %s: %w", t.name, err)
	}
	release = func() error {
		input.Close()
		_, _ = io.Copy(io.Discard, output)
		return command.Wait()
	}
	// One line is one transaction. The listing confirms it.
	_, err = fmt.Fprintf(input, "%s\nlist table %s\n", strings.Join(t.commands, "; "), t.name)
	var firstLine string
	if err == nil {
		firstLine, err = bufio.NewReader(output).ReadString('\n')
	}
	if err != nil || !strings.HasPrefix(firstLine, "table "+t.name) {
		return nil, errors.Join(fmt.Errorf("create nftables table %s: nft printed %q", t.name, firstLine), err, release())
	}
	return release, nil
}

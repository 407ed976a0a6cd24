package fault

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/phasordb/phasordb/internal/localcluster"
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

// FilterPackets silently drops the loopback TCP packets that process sends,
// receives, or both. The rules are in a table of their own, which the kernel
// removes when its nft process exits, and so also if this process is killed.
//
// A sent packet is recognized by the Unix group of its socket. A received one
// is recognized by the listening port, as the reverse of a sent one, or by the
// ports of a connection that was open at the start.
func FilterPackets(process localcluster.Process, groupID uint32, dropsSent, dropsReceived bool) (undo func() error, err error) {
	_, port, err := net.SplitHostPort(process.Address())
	if err != nil {
		return nil, err
	}
	table := "inet phasorbench_" + port
	commands, err := listTableCommands(table, process, groupID)
	if err != nil {
		return nil, err
	}
	drop := func(matches ...string) {
		for _, match := range matches {
			commands = append(commands, fmt.Sprintf("add rule %s input iifname lo %s drop", table, match))
		}
	}
	if dropsSent {
		drop("tcp sport "+port, "tcp sport . tcp dport @flows")
	}
	if dropsReceived {
		drop("tcp dport "+port, "tcp dport . tcp sport @flows")
	}
	return holdTable(table, commands)
}

// FilterDestinations silently drops the loopback TCP packets that process sends
// to the ports of addresses, and with dropsReplies those in the other direction.
func FilterDestinations(process localcluster.Process, groupID uint32, addresses []string, dropsReplies bool) (undo func() error, err error) {
	table := fmt.Sprintf("inet phasorbench_group_%d", groupID)
	commands, err := listTableCommands(table, process, groupID)
	if err != nil {
		return nil, err
	}
	for _, address := range addresses {
		_, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		commands = append(commands, fmt.Sprintf("add rule %s input iifname lo tcp dport %s tcp sport . tcp dport @flows drop", table, port))
		if dropsReplies {
			commands = append(commands, fmt.Sprintf("add rule %s input iifname lo tcp sport %s tcp dport . tcp sport @flows drop", table, port))
		}
	}
	return holdTable(table, commands)
}

// listTableCommands creates a table whose set "flows" collects the connections of a Unix group.
func listTableCommands(table string, process localcluster.Process, groupID uint32) ([]string, error) {
	// Packets are dropped on input. A drop on output would return an error to the sender.
	commands := []string{
		fmt.Sprintf("add table %s { flags owner; }", table),
		fmt.Sprintf("add set %s flows { type inet_service . inet_service; flags dynamic; }", table),
		fmt.Sprintf("add chain %s output { type filter hook output priority 0; }", table),
		fmt.Sprintf("add chain %s input { type filter hook input priority 0; }", table),
		fmt.Sprintf("add rule %s output oifname lo meta skgid %d add @flows { tcp sport . tcp dport }", table, groupID),
	}
	if process.PID == 0 {
		return commands, nil
	}
	flows, err := listFlows(process.PID)
	if err != nil {
		return nil, fmt.Errorf("list the connections of %s: %w", process.Name, err)
	}
	if len(flows) > 0 {
		commands = append(commands, fmt.Sprintf("add element %s flows { %s }", table, strings.Join(flows, ", ")))
	}
	return commands, nil
}

// listFlows returns "LOCAL_PORT . REMOTE_PORT" for each IPv4 TCP connection of process pid.
func listFlows(pid int) (flows []string, err error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	process, err := fileSystem.Proc(pid)
	if err != nil {
		return nil, err
	}
	targets, err := process.FileDescriptorTargets()
	if err != nil {
		return nil, err
	}
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // Netlink is faster, and this runs once for each fault.
	for _, socket := range sockets {
		if socket.RemPort != 0 && slices.Contains(targets, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			flows = append(flows, fmt.Sprintf("%d . %d", socket.LocalPort, socket.RemPort))
		}
	}
	return flows, err
}

// holdTable runs commands, which create table, in an nft process that lives until release.
func holdTable(table string, commands []string) (release func() error, err error) {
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
		return nil, fmt.Errorf("create nftables table %s: %w", table, err)
	}
	release = func() error {
		input.Close()
		_, _ = io.Copy(io.Discard, output)
		return command.Wait()
	}
	// One line is one transaction. The listing confirms it.
	_, err = fmt.Fprintf(input, "%s\nlist table %s\n", strings.Join(commands, "; "), table)
	var firstLine string
	if err == nil {
		firstLine, err = bufio.NewReader(output).ReadString('\n')
	}
	if err != nil || !strings.HasPrefix(firstLine, "table "+table) {
		return nil, errors.Join(fmt.Errorf("create nftables table %s: nft printed %q", table, firstLine), err, release())
	}
	return release, nil
}

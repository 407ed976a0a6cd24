package fault

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"

	"github.com/phasordb/phasordb/test/bench/link"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// filterTable is an nftables table, with the commands that await a commit. The kernel
// removes the table when its nft process exits, and so also if this process is killed.
type filterTable struct {
	name     string
	commands []string
	// input and output belong to the nft process, which the first commit starts.
	input     io.Writer
	output    *bufio.Reader
	stopNft   func() error
	openLinks undoStack
}

func newFilterTable() *filterTable {
	table := &filterTable{name: fmt.Sprintf("inet phasorbench_%x", rand.Uint64()), stopNft: func() error { return nil }}
	table.add("table", "{ flags owner; }")
	table.add("counter", "confirmation")
	table.add("chain", "prerouting { type filter hook prerouting priority 0; }")
	table.add("chain", "output { type filter hook output priority 0; }")
	table.add("chain", "input { type filter hook input priority 0; }")
	return table
}

func (t *filterTable) addCommand(verb, objectType, definition string) {
	t.commands = append(t.commands, strings.Join([]string{verb, objectType, t.name, definition}, " "))
}

func (t *filterTable) add(objectType, format string, arguments ...any) {
	t.addCommand("add", objectType, fmt.Sprintf(format, arguments...))
}

// addDropRule drops packets on input. A drop on output would return an error to the sender.
func (t *filterTable) addDropRule(match string) { t.add("rule", "input %s drop", match) }

// addLink opens one direction of a link for the packets that fit one of matches.
// A packet passes all links that apply to it, in the order of their marks.
func (t *filterTable) addLink(config workload.Link, seed uint64, matches ...string) error {
	mark, closeLink, err := link.Open(config, seed)
	if err != nil {
		return err
	}
	t.openLinks = append(t.openLinks, closeLink)
	t.add("chain", "output%d { type route hook output priority %[1]d; }", mark)
	t.add("chain", "prerouting%d { type filter hook prerouting priority %[1]d; }", mark)
	for _, match := range matches {
		t.add("rule", "output%d meta mark 0 %s meta mark set %[1]d", mark, match)
		// A packet from the loopback device has passed the output chains already.
		t.add("rule", "prerouting%d meta mark 0 iifname != lo iifgroup < %[1]d %s meta mark set %[1]d", mark, match)
	}
	return nil
}

func (t *filterTable) startNft() error {
	command := exec.Command("nft", "--interactive")
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return fmt.Errorf("create nftables table %s: %w", t.name, err)
	}
	t.input, t.output = input, bufio.NewReader(output)
	t.stopNft = func() error {
		input.Close()
		_, _ = io.Copy(io.Discard, output)
		return command.Wait()
	}
	return nil
}

// commit executes the pending commands as one transaction, and waits for it.
func (t *filterTable) commit() error {
	if t.input == nil {
		if err := t.startNft(); err != nil {
			return err
		}
	}
	if _, err := fmt.Fprintln(t.input, strings.Join(t.commands, "; ")); err != nil {
		return fmt.Errorf("change nftables table %s: %w", t.name, err)
	}
	t.commands = nil
	// A successful transaction prints nothing, so the listing is the next output.
	_, err := t.getCounterBytes("confirmation")
	return err
}

func (t *filterTable) getCounterBytes(name string) (byteCount int64, err error) {
	if _, err := fmt.Fprintf(t.input, "list counter %s %s\n", t.name, name); err != nil {
		return 0, fmt.Errorf("read nftables table %s: %w", t.name, err)
	}
	line, err := t.output.ReadString('\n')
	if !strings.HasPrefix(line, "table "+t.name) {
		return 0, errors.Join(fmt.Errorf("nftables table %s: nft printed %q", t.name, line), err)
	}
	for err == nil && line != "}\n" {
		var packetCount int64
		_, _ = fmt.Sscanf(line, " packets %d bytes %d", &packetCount, &byteCount) // Only one line has this form.
		line, err = t.output.ReadString('\n')
	}
	return byteCount, err
}

// install is commit for a table that does not change again. It releases the table after a failure.
func (t *filterTable) install() (release func() error, err error) {
	if err := t.commit(); err != nil {
		return nil, errors.Join(err, t.release())
	}
	return t.release, nil
}

// release removes the table, and then its links.
func (t *filterTable) release() error {
	return append(t.openLinks, t.stopNft).undo()
}

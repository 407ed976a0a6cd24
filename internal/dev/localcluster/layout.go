package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	renameio "github.com/google/renameio/v2/maybe"
)

// Ports come from blocks outside the ephemeral range, so that no outgoing
// connection takes the port of a process that is down. A running cluster
// listens on the first port of each of its blocks, which reserves the block
// against other clusters and the data directory against a second start.
const (
	firstPort      = 10240
	portBlockSize  = 32
	portBlockCount = 680

	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"

	layoutFileName = "layout.json"
	layoutVersion  = 1
)

// layout is the part of a cluster's configuration that persists between starts.
type layout struct {
	Version           int            `json:"version"`
	NodeCount         int            `json:"node_count"`
	JournalGroupCount int            `json:"journal_group_count"`
	JournalGroupSize  int            `json:"journal_group_size"`
	RangeCount        int            `json:"range_count"`
	PortBlocks        []int          `json:"port_blocks"`
	Ports             map[string]int `json:"ports"`

	portsMutex   sync.Mutex
	reservations []net.Listener
}

// openLayout reads or creates the layout of config.DataDirectory, and reserves
// a port for each listener.
func openLayout(config Config) (*layout, error) {
	path := filepath.Join(config.DataDirectory, layoutFileName)
	result := &layout{Version: layoutVersion, Ports: map[string]int{}}
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, result)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if err := result.applyConfig(config); err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	if err = result.reservePorts(); err == nil {
		err = writeJSON(path, result)
	}
	if err != nil {
		result.close()
		return nil, fmt.Errorf("open data directory %s: %w", config.DataDirectory, err)
	}
	return result, nil
}

func (l *layout) applyConfig(config Config) error {
	conflicts := func(stored, requested int) bool { return stored != 0 && requested != 0 && stored != requested }
	switch {
	case l.Version != layoutVersion:
		return fmt.Errorf("version=%d, expected %d", l.Version, layoutVersion)
	case min(config.NodeCount, config.JournalGroupCount, config.JournalGroupSize, config.RangeCount) < 0:
		return errors.New("the counts of nodes, journal groups, group members and ranges must not be negative")
	case conflicts(l.JournalGroupSize, config.JournalGroupSize):
		return fmt.Errorf("the journal group size is fixed at %d, requested %d", l.JournalGroupSize, config.JournalGroupSize)
	case conflicts(l.RangeCount, config.RangeCount):
		return fmt.Errorf("the range count is fixed at %d, requested %d", l.RangeCount, config.RangeCount)
	case config.JournalGroupCount != 0 && config.JournalGroupCount < l.JournalGroupCount:
		return fmt.Errorf("%d journal groups hold data, requested %d", l.JournalGroupCount, config.JournalGroupCount)
	}
	l.NodeCount = cmp.Or(config.NodeCount, l.NodeCount, defaultNodeCount)
	l.JournalGroupCount = cmp.Or(config.JournalGroupCount, l.JournalGroupCount, 1)
	l.JournalGroupSize = cmp.Or(config.JournalGroupSize, l.JournalGroupSize, DefaultJournalGroupSize)
	l.RangeCount = cmp.Or(config.RangeCount, l.RangeCount, defaultRangesPerNode*l.NodeCount)
	return nil
}

// listenerNames returns the key in Ports of every listener.
func (l *layout) listenerNames() []string {
	var names []string
	for index := range CoordinatorCount {
		name := CoordinatorName(index)
		names = append(names, name, name+etcdSuffix, name+peerSuffix)
	}
	for group := range l.JournalGroupCount {
		for member := range l.JournalGroupSize {
			names = append(names, JournalName(group, member))
		}
	}
	for index := range l.NodeCount {
		names = append(names, NodeName(index))
	}
	return names
}

func (l *layout) reservePorts() error {
	for _, block := range l.PortBlocks {
		listener, err := net.Listen("tcp", loopbackAddress(block))
		if err != nil {
			return fmt.Errorf("reserve port %d (is a cluster already running in this directory?): %w", block, err)
		}
		l.reservations = append(l.reservations, listener)
	}
	for _, name := range l.listenerNames() {
		if err := l.assignPort(name); err != nil {
			return err
		}
	}
	return nil
}

// assignPort gives the named listener a port, unless it has one.
func (l *layout) assignPort(listenerName string) error {
	const portsPerBlock = portBlockSize - 1
	l.portsMutex.Lock()
	defer l.portsMutex.Unlock()
	if l.Ports[listenerName] != 0 {
		return nil
	}
	blockIndex, offset := len(l.Ports)/portsPerBlock, len(l.Ports)%portsPerBlock
	if blockIndex == len(l.PortBlocks) {
		if err := l.reserveFreeBlock(); err != nil {
			return err
		}
	}
	l.Ports[listenerName] = l.PortBlocks[blockIndex] + 1 + offset
	return nil
}

func (l *layout) getPort(listenerName string) int {
	l.portsMutex.Lock()
	defer l.portsMutex.Unlock()
	return l.Ports[listenerName]
}

// listPortBlocks returns the first port of every block in a random order, with the
// blocks that overlap ephemeralRange last. That is "FIRST LAST", or empty if unknown.
func listPortBlocks(ephemeralRange string) []int {
	var first, last int
	_, _ = fmt.Sscan(ephemeralRange, &first, &last) // The default ranges of all systems are above the blocks.
	var outside, overlapping []int
	for _, index := range rand.Perm(portBlockCount) {
		if block := firstPort + index*portBlockSize; block+portBlockSize <= first || block > last {
			outside = append(outside, block)
		} else {
			overlapping = append(overlapping, block)
		}
	}
	return append(outside, overlapping...)
}

func (l *layout) reserveFreeBlock() error {
	ephemeralRange, _ := os.ReadFile(ephemeralRangePath) // Only Linux has it.
	for _, block := range listPortBlocks(string(ephemeralRange)) {
		listener, err := net.Listen("tcp", loopbackAddress(block))
		if err != nil {
			continue
		}
		if arePortsFree(block+1, block+portBlockSize) {
			l.PortBlocks = append(l.PortBlocks, block)
			l.reservations = append(l.reservations, listener)
			return nil
		}
		listener.Close()
	}
	return fmt.Errorf("no block of %d free ports in [%d, %d)", portBlockSize, firstPort, firstPort+portBlockCount*portBlockSize)
}

func arePortsFree(start, end int) bool {
	for port := start; port < end; port++ {
		listener, err := net.Listen("tcp", loopbackAddress(port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func (l *layout) address(listenerName string) string { return loopbackAddress(l.getPort(listenerName)) }

func (l *layout) close() {
	for _, listener := range l.reservations {
		listener.Close()
	}
}

func loopbackAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// writeJSON replaces the file at path atomically and durably.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o644)
}

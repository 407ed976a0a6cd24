package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	renameio "github.com/google/renameio/v2/maybe"

	"github.com/phasordb/phasordb/internal/platform/portblock"
)

const (
	layoutFileName = "layout.json"
	layoutVersion  = 1
)

// layout is the part of a cluster's configuration that persists between starts.
// The reservation of its port blocks also protects the data directory against a second start.
type layout struct {
	Version           int               `json:"version"`
	Sites             Sites             `json:"sites"`
	NodeCount         int               `json:"node_count"`
	CoordinatorCount  int               `json:"coordinator_count"`
	JournalGroupCount int               `json:"journal_group_count"`
	JournalGroupSize  int               `json:"journal_group_size"`
	RangeCount        int               `json:"range_count"`
	PortBlocks        []portblock.Block `json:"port_blocks"`
	Ports             map[string]int    `json:"ports"`
	HasOpenedBackup   bool              `json:"has_opened_backup,omitempty"`

	portsMutex   sync.Mutex
	reservations []io.Closer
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
	isFirstStart := l.NodeCount == 0
	if isFirstStart {
		l.Sites = config.Sites
	} else {
		l.CoordinatorCount = cmp.Or(l.CoordinatorCount, CoordinatorCount) // Release 0.4.0 stored none.
	}
	l.Sites.Count = cmp.Or(l.Sites.Count, 1)
	if err := config.Sites.validate(); err != nil {
		return err
	}
	switch {
	case l.Version != layoutVersion:
		return fmt.Errorf("version=%d, expected %d", l.Version, layoutVersion)
	case min(config.NodeCount, config.CoordinatorCount, config.JournalGroupCount, config.JournalGroupSize, config.RangeCount) < 0:
		return errors.New("the counts of nodes, coordinators, journal groups, group members and ranges must not be negative")
	case conflicts(l.Sites.Count, config.Sites.Count) || (config.Sites.HasWitness && !l.Sites.HasWitness):
		return fmt.Errorf("the sites are fixed at %+v, requested %+v", l.Sites, config.Sites)
	case conflicts(l.CoordinatorCount, config.CoordinatorCount):
		return fmt.Errorf("the coordinator count is fixed at %d, requested %d", l.CoordinatorCount, config.CoordinatorCount)
	case conflicts(l.JournalGroupSize, config.JournalGroupSize):
		return fmt.Errorf("the journal group size is fixed at %d, requested %d", l.JournalGroupSize, config.JournalGroupSize)
	case conflicts(l.RangeCount, config.RangeCount):
		return fmt.Errorf("the range count is fixed at %d, requested %d", l.RangeCount, config.RangeCount)
	case config.JournalGroupCount != 0 && config.JournalGroupCount < l.JournalGroupCount:
		return fmt.Errorf("%d journal groups hold data, requested %d", l.JournalGroupCount, config.JournalGroupCount)
	}
	l.applyCounts(config)
	return nil
}

func (l *layout) applyCounts(config Config) {
	l.NodeCount = cmp.Or(config.NodeCount, l.NodeCount, max(defaultNodeCount, defaultNodesPerSite*l.Sites.GetFullSiteCount()))
	l.CoordinatorCount = cmp.Or(config.CoordinatorCount, l.CoordinatorCount, l.Sites.GetDefaultMemberCount())
	l.JournalGroupCount = cmp.Or(config.JournalGroupCount, l.JournalGroupCount, 1)
	l.JournalGroupSize = cmp.Or(config.JournalGroupSize, l.JournalGroupSize, l.Sites.GetDefaultMemberCount())
	l.RangeCount = cmp.Or(config.RangeCount, l.RangeCount, defaultRangesPerNode*l.NodeCount)
}

// CountProcesses returns the number of servers of a new cluster.
func (c Config) CountProcesses() int {
	l := &layout{Sites: c.Sites}
	l.Sites.Count = cmp.Or(l.Sites.Count, 1)
	l.applyCounts(c)
	return l.NodeCount + l.CoordinatorCount + l.JournalGroupCount*l.JournalGroupSize
}

// listenerNames returns the key in Ports of every listener.
func (l *layout) listenerNames() []string {
	var names []string
	for index := range l.CoordinatorCount {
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
		reservation, err := block.Reserve()
		if err != nil {
			return fmt.Errorf("reserve port %d (is a cluster already running in this directory?): %w", block, err)
		}
		l.reservations = append(l.reservations, reservation)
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
	l.portsMutex.Lock()
	defer l.portsMutex.Unlock()
	if l.Ports[listenerName] != 0 {
		return nil
	}
	blockIndex, offset := len(l.Ports)/portblock.PortCount, len(l.Ports)%portblock.PortCount
	if blockIndex == len(l.PortBlocks) {
		if err := l.reserveFreeBlock(); err != nil {
			return err
		}
	}
	l.Ports[listenerName] = l.PortBlocks[blockIndex].GetPort(offset)
	return nil
}

func (l *layout) getPort(listenerName string) int {
	l.portsMutex.Lock()
	defer l.portsMutex.Unlock()
	return l.Ports[listenerName]
}

func (l *layout) reserveFreeBlock() error {
	block, reservation, err := portblock.ReserveFree()
	if err != nil {
		return err
	}
	l.PortBlocks = append(l.PortBlocks, block)
	l.reservations = append(l.reservations, reservation)
	return nil
}

func (l *layout) address(listenerName string) string {
	return portblock.FormatAddress(l.getPort(listenerName))
}

func (l *layout) close() {
	for _, reservation := range l.reservations {
		reservation.Close()
	}
}

// writeJSON replaces the file at path atomically and durably.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o644)
}

package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/server/node"
	"github.com/phasordb/phasordb/internal/server/replica"
)

// Settings describe a cluster and its load.
type Settings struct {
	GroupCount, GroupSize   int
	NodeCount, NodesPerHost int
	// RackCount is the number of racks to which the hosts are assigned in turn. Zero means one.
	RackCount int
	// Sites is the zero value for a cluster in one site.
	Sites Sites
	// CoordinatorCount is also the number of etcd members, unless it is below 3.
	CoordinatorCount int
	RangeCount       int
	// SkippedRevisionCount makes etcd look old, so that a restored one has lower revisions for the rest of the run.
	SkippedRevisionCount int
	// IsUnfinalized creates the cluster at the oldest served format version, as if it awaited the finalization of an upgrade.
	IsUnfinalized bool

	// Each of ProducerCount producers submits a write about every WriteInterval,
	// while it has fewer than MaxPendingWrites. Each writes to all streams.
	ProducerCount, StreamCount int
	WriteInterval              time.Duration
	MaxPendingWrites           int
	// SensorCount is the number of further streams, which only the final read-back covers, in every write of a producer.
	SensorCount int
	// Queue is the template for the producers' queues.
	Queue producer.Config

	// StepCost is the CPU time of each step of a task, and UploadedByteCost that of each byte that a node flushes.
	StepCost, UploadedByteCost time.Duration
	// SkipsDiskAudits omits the check that recovers a copy of every disk, which is too slow for large journals.
	SkipsDiskAudits bool

	// Node and Replica are templates. The simulation sets their names and addresses.
	Node    node.Config
	Replica replica.Config
	Sizes   Sizes
}

// MakeDefaultSettings returns a small cluster that no limit slows down.
func MakeDefaultSettings() Settings {
	return Settings{
		GroupCount: 1, GroupSize: 3, NodeCount: 3, NodesPerHost: 1, CoordinatorCount: 3, RangeCount: 8,
		SkippedRevisionCount: 1000,
		ProducerCount:        2, StreamCount: 12, WriteInterval: 50 * time.Millisecond, MaxPendingWrites: 16,
		Node:    node.Config{FlushInterval: time.Second, BufferLimitBytes: 64 << 20},
		Replica: replica.Config{QuotaBytes: 1 << 30, LogFileBytes: 2000},
	}
}

func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawSettings prefers limits of a few records, so that a short run reaches them.
func drawSettings(random *rand.Rand) Settings {
	return Settings{
		GroupCount:           choose(random, 1, 1, 1, 1, 1, 2),
		GroupSize:            choose(random, 3, 3, 5),
		NodeCount:            choose(random, 1, 2, 2, 3, 3, 4),
		NodesPerHost:         choose(random, 1, 1, 1, 2),
		CoordinatorCount:     choose(random, 2, 2, 3),
		RangeCount:           choose(random, 1, 2, 4, 8),
		SkippedRevisionCount: choose(random, 0, 1000, 1000),
		IsUnfinalized:        choose(random, false, false, false, true),
		ProducerCount:        choose(random, 1, 2, 3),
		StreamCount:          choose(random, 2, 3, 6),
		WriteInterval:        choose[time.Duration](random, 40, 100, 300) * time.Millisecond,
		MaxPendingWrites:     choose(random, 1, 4, 16),
		Queue: producer.Config{
			RetryTimeout:    choose(random, 0, 0, 300*time.Millisecond, 2*time.Second),
			FailWhenFull:    choose(random, false, false, true),
			AlwaysAggregate: choose(random, false, true),
		},
		Node: node.Config{
			FlushInterval:    choose[time.Duration](random, 200, 200, 1000, 1000, 3000, 6000) * time.Millisecond,
			BufferLimitBytes: choose[int64](random, 16<<10, 64<<20, 64<<20),
			MaxSegmentBytes:  choose(random, 100, 400, 0),
			ReplayStepBytes:  choose[int64](random, 1, 2000, 0),
		},
		Replica: replica.Config{
			QuotaBytes:   choose[int64](random, 1000, 4000, 1<<30, 1<<30),
			LogFileBytes: choose[int64](random, 200, 2000),
		},
		Sizes: drawSizes(random),
	}
}

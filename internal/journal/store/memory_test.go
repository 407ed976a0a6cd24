package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const memoryLimitBytes = 1000

func (r *replica) limitMemory() {
	r.config.MemoryLimitBytes = memoryLimitBytes
	r.restart()
	require.NoError(r.fixture.t, r.connect(0))
}

func (r *replica) getMemoryBytes() int64 {
	return memoryLimitBytes - r.GetStatus().Usage.FreeMemoryBytes
}

func TestAppendsAreRefusedUntilRewritesHaveFreedMemory(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.limitMemory()
	for count := 0; r.getMemoryBytes() <= memoryLimitBytes*5/4; count++ {
		if r.appendCommitted(f.makeRecord(true, 0)); count > memoryLimitBytes {
			t.Fatalf("%d records use %d bytes, expected more than the limit", count, r.getMemoryBytes())
		}
	}
	r.appendCommitted(f.makeRecord(true)) // A flush can still close its segment.
	refused := f.makeRecord(true, 0)
	if err := r.queue(refused); !series.HasCode(err, series.CodeOverloaded) {
		t.Fatalf("an append with %d bytes in memory returned %v, expected %s", r.getMemoryBytes(), err, series.CodeOverloaded)
	}
	if r.maintain(); r.getMemoryBytes() != 0 {
		t.Fatalf("%d bytes are in memory after the rewrites, expected 0", r.getMemoryBytes())
	}
	r.appendCommitted(refused)
}

func TestRepairStaysWithinTheMemoryLimit(t *testing.T) {
	f, replicas := newFixture(t, 2)
	peer, r := replicas[0], replicas[1]
	r.limitMemory()
	const recordCount = 100
	var last *pb.Record
	for range recordCount {
		last = f.makeRecord(true, 0)
		peer.appendCommitted(last)
	}
	require.NoError(t, r.connect(recordCount))
	if r.repairFrom(peer); len(r.ListRepairs()) > 0 || r.getMemoryBytes() > memoryLimitBytes*5/4 {
		t.Fatalf("after the repair, %v is missing and %d bytes are in memory, expected nothing and at most %d", r.ListRepairs(), r.getMemoryBytes(), memoryLimitBytes*5/4)
	}
	r.requireTimes(0, last.Sequence, last.Sequence, recordCount)
}

package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

func TestGroupClockBoundsTheTimeByTheNodeAndTheMedianReplica(t *testing.T) {
	for name, test := range map[string]struct{ offsets, expected []int64 }{
		"no sample":                    {nil, []int64{0, 0}},
		"slow node":                    {[]int64{9, 9, 9}, []int64{0, 9}},
		"slow node and replica":        {[]int64{9, 0, 9}, []int64{0, 9}},
		"fast node and replica":        {[]int64{-9, 0, -9}, []int64{-9, 0}},
		"slow and fast replica":        {[]int64{9, -9, 0}, []int64{0, 0}},
		"one replica has not answered": {[]int64{9, -9}, []int64{-9, 9}},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock := newGroupClock(task.System, 3)
			for member, offset := range test.offsets {
				clock.recordSample(member, time.Now().UnixNano()+offset)
			}
			time.Sleep(time.Minute)
			now := time.Now().UnixNano()
			require.Equal(t, test.expected, []int64{clock.getEarliestTime() - now, clock.getLatestTime() - now}, name)
		})
	}
}

func TestGroupTimeIgnoresAWrongClockOfTheNode(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		journal := &fakeJournal{readClock: func() time.Time { return time.Now().Add(offset) }}
		runWithJournal(t, cluster.NewestFormatVersion, journal, func(t *testing.T, f *fixture) {
			synctest.Wait()
			require.Equal(t, offset, time.Until(f.node.GetGroupTime()))
		})
	}
}

func TestDeletionOnANodeWithASlowClockHasTheTimeOfItsJournalGroup(t *testing.T) {
	const clockError, sampleDelay = 8 * 24 * time.Hour, 100 * time.Millisecond
	journal := &fakeJournal{readClock: func() time.Time {
		time.Sleep(sampleDelay) // The deletion precedes the first sample.
		return time.Now().Add(clockError)
	}}
	runWithJournal(t, cluster.NewestFormatVersion, journal, func(t *testing.T, f *fixture) {
		p, expected := f.connectProducer(1, 1), time.Now().Add(clockError).UnixNano()
		p.writePoint(1)
		p.deleteStream()
		time.Sleep(2 * sampleDelay)
		require.Equal(t, 2, p.getDurableCount())
		require.NoError(t, <-f.startFlush())
		require.False(t, tree.HasDeletionsBefore(f.getRange().Root, expected))
		require.True(t, tree.HasDeletionsBefore(f.getRange().Root, expected+int64(clockError)))
	})
}

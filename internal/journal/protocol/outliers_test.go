package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

type lagModel func(elapsed time.Duration, journal cluster.JournalID, member int) (lag time.Duration, bytesPerSecond int64)

// findWorstLateness runs a detector for 5 s on journals 1 to 8, two on each host. Journal 8 is replaying.
func findWorstLateness(model lagModel) map[cluster.JournalID]Lateness {
	state := cluster.NewState(1, 1)
	for member := range 3 {
		id := cluster.ReplicaID{Group: "a", Member: member}
		state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3}
	}
	for id := cluster.JournalID(1); id <= 8; id++ {
		state.Journals[id] = &cluster.Journal{ID: id, Group: "a", Location: cluster.Location(fmt.Sprint((id + 1) / 2))}
	}
	state.Ranges[0] = state.Ranges[0].Transfer(99, 0).Transfer(8, 1)
	var detector OutlierDetector
	worst := map[cluster.JournalID]Lateness{}
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 50 * time.Millisecond {
		reports := map[cluster.ReplicaID]*pb.WatchWritersResponse{}
		for replica := range state.Replicas {
			reports[replica] = new(pb.WatchWritersResponse)
			for id := range state.Journals {
				lag, rate := model(elapsed, id, replica.Member)
				measured := &pb.WriterLag{Journal: uint64(id), Current: int64(lag), Peak: int64(lag), BytesPerSecond: rate}
				reports[replica].Lags = append(reports[replica].Lags, measured)
			}
		}
		for _, outlier := range detector.FindOutliers(time.Unix(1, 0).Add(elapsed), state, reports) {
			worst[outlier.Journal.ID] = max(worst[outlier.Journal.ID], outlier.Lateness)
		}
	}
	return worst
}

func TestOnlyAWriterThatIsSlowerThanItsPeersIsAnOutlier(t *testing.T) {
	type latenesses = map[cluster.JournalID]Lateness
	const always = time.Millisecond
	for name, test := range map[string]struct {
		journalCount, memberCount int
		lag, period               time.Duration
		bytesPerSecond            int64
		expected                  latenesses
	}{
		"a stalled host":             {2, 2, stalledLag, always, 0, latenesses{1: LongStalled, 2: LongStalled}},
		"a host and half of another": {3, 3, stalledLag, always, 0, latenesses{1: LongStalled, 2: LongStalled}},
		"frequent short pauses":      {1, 3, stalledLag - 1, 500 * time.Millisecond, 0, latenesses{1: RepeatedlySlow}},
		"rare short pauses":          {1, 3, stalledLag - 1, 2 * time.Second, 0, latenesses{1: RecentlySlow}},
		"a slow link to one replica": {2, 1, time.Second, always, 0, latenesses{}},
		"many writers are slow":      {4, 3, time.Second, always, 0, latenesses{}},
		"a busy writer":              {1, 3, 2 * stalledLag, always, minHotBytesPerSecond, latenesses{}},
	} {
		actual := findWorstLateness(func(elapsed time.Duration, journal cluster.JournalID, member int) (time.Duration, int64) {
			if int(journal) <= test.journalCount && member < test.memberCount && elapsed%test.period == 0 {
				return test.lag, test.bytesPerSecond
			}
			return time.Millisecond, 0
		})
		require.Equal(t, test.expected, actual, name)
	}
}

func TestReplayingHostNeedsTwiceTheLag(t *testing.T) {
	for hostLag, isStalled := range map[time.Duration]bool{stalledLag: false, 2 * stalledLag: true} {
		actual := findWorstLateness(func(_ time.Duration, journal cluster.JournalID, _ int) (time.Duration, int64) {
			if journal == 7 {
				return hostLag, 0
			}
			return time.Millisecond, 0
		})
		require.Equal(t, isStalled, actual[7] == Stalled, "lag %v", hostLag)
	}
}

func TestNoWriterIsAnOutlierUnderOverload(t *testing.T) {
	require.Empty(t, findWorstLateness(func(_ time.Duration, journal cluster.JournalID, _ int) (time.Duration, int64) {
		if journal == 1 {
			return 10 * maxPeerLag, 0
		}
		return maxPeerLag, 0
	}))
}

package failure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestQueuedReportsCountWithTheirAgeUntilTheReplicaReconnects(t *testing.T) {
	now, uptime := time.Unix(1000, 0), time.Hour
	m := member{reportedAt: now}
	receiveReports := func(sendInterval, arrivalInterval time.Duration) (lag time.Duration) {
		for range 100 {
			now, uptime = now.Add(arrivalInterval), uptime+sendInterval
			lag = m.applyReport(now, &pb.WatchWritersResponse{Uptime: int64(uptime)})
		}
		return lag
	}
	require.Zero(t, receiveReports(100*ms, 101*ms))
	require.Greater(t, receiveReports(10*ms, 50*ms), 3*time.Second)
	m.applyReport(now, nil)
	require.Zero(t, receiveReports(100*ms, 100*ms))
}

func TestForwarderWithoutMeasurementsIsNoEvidence(t *testing.T) {
	f := newTestFleet(16)
	for _, id := range (journalIDs{3, 5, 7}) {
		f.nodesByID[id].aliveTime = 0
	}
	sealed, _ := f.observeFor(time.Second, func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
		if lag.Journal == 1 {
			addPeerLags(lag, elapsed, 3, 5, 7)
		}
	})
	require.Empty(t, sealed)
}

func TestUnequalCommitsInACongestedGroupSealOnlyANodeWithASlowPathOfItsOwn(t *testing.T) {
	observeCongestion := func(degrade func(*pb.WriterLag)) journalIDs {
		f := newTestFleet(16)
		sealed, _ := f.observeFor(5*time.Second, func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
			if lag.Health.CommitLag = int64(200 * ms); lag.Journal == 1 && elapsed > 2*time.Second {
				degrade(lag)
			}
		})
		return sealed
	}
	require.Empty(t, observeCongestion(func(lag *pb.WriterLag) { lag.Health.CommitLag = int64(2 * time.Second) }))
	require.Equal(t, journalIDs{1}, observeCongestion(func(lag *pb.WriterLag) { lag.Current = int64(time.Second) }))
}

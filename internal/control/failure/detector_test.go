package failure

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const ms = time.Millisecond

type journalIDs = []cluster.JournalID

// testFleet has hosts of two nodes with one range each. Host 0 has the journals 1 and 2.
type testFleet struct {
	Detector
	Observation
	sequence      uint64
	replicaUptime time.Duration
}

// degradation changes what one member reports of a healthy node, elapsed after its start.
type degradation func(lag *pb.WriterLag, member int, elapsed time.Duration)

func newTestFleet(nodeCount int) *testFleet {
	state := cluster.NewState(1, nodeCount)
	for member := range 3 {
		id := cluster.ReplicaID{Group: "g", Member: member}
		state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3}
	}
	for index, r := range state.Ranges {
		id := cluster.JournalID(index + 1)
		state.Journals[id] = &cluster.Journal{ID: id, Node: id.String(), Group: "g", Location: cluster.Location(fmt.Sprint("host", index/2))}
		state.Ranges[index] = r.Transfer(id, 0)
	}
	f := &testFleet{Observation: Observation{Time: time.Unix(1000, 0), State: state}}
	f.observeFor(5*time.Second, func(*pb.WriterLag, int, time.Duration) {})
	return f
}

// observeFor returns at the first failure.
func (f *testFleet) observeFor(duration time.Duration, degrade degradation) (sealed journalIDs, elapsed time.Duration) {
	for ; elapsed < duration && len(sealed) == 0; elapsed += 10 * ms {
		f.Time = f.Time.Add(10 * ms)
		f.sequence++
		f.Reports = map[cluster.ReplicaID]*pb.WatchWritersResponse{}
		for id := range f.State.Replicas {
			report := &pb.WatchWritersResponse{Uptime: int64(f.replicaUptime)}
			for journal := range f.State.Journals {
				lag := &pb.WriterLag{Journal: uint64(journal), Current: int64(2 * ms)}
				lag.Health = &pb.NodeHealth{Sequence: f.sequence, Revision: f.State.Revision, PeerCount: 5}
				degrade(lag, id.Member, elapsed)
				lag.Peak = lag.Current
				report.Alive = append(report.Alive, lag.Journal)
				report.Lags = append(report.Lags, lag)
			}
			f.Reports[id] = report
		}
		f.Observe(f.Observation)
		for _, failure := range f.ListFailures(nil) {
			sealed = append(sealed, failure.Journal)
		}
	}
	return sealed, elapsed
}

func (f *testFleet) transferRange(index int, target cluster.JournalID) {
	f.State = f.State.Clone()
	f.State.Revision++
	f.State.Ranges[index] = f.State.Ranges[index].Transfer(target, 0)
	f.State.Ranges[index].Revision = f.State.Revision
}

func (f *testFleet) addQuarantine(id cluster.JournalID, duration time.Duration) {
	journal := f.State.Journals[id]
	f.State.Quarantines[journal.Node] = &cluster.Quarantine{
		Node: journal.Node, Host: journal.GetHost(), IsSuspicion: true, Level: 7, Start: f.Time, End: f.Time.Add(duration),
	}
}

func (f *testFleet) listExcluded() journalIDs { return slices.Sorted(maps.Keys(f.FindExcluded(nil))) }

// delayUpTo gives the journals up to last a constant round trip.
func delayUpTo(last uint64, roundTrip time.Duration) degradation {
	return func(lag *pb.WriterLag, _ int, _ time.Duration) {
		if lag.Journal <= last {
			lag.Current = int64(roundTrip)
		}
	}
}

func addPeerLags(lag *pb.WriterLag, elapsed time.Duration, forwarders ...uint64) {
	for _, forwarder := range forwarders {
		lag.Health.PeerLags = append(lag.Health.PeerLags, &pb.PeerLag{Journal: forwarder, Lag: int64(elapsed)})
	}
}

func TestStallOfEachPathSealsOnlyItsNodeAndIsNamed(t *testing.T) {
	for measured, degrade := range map[path]func(*pb.WriterLag, time.Duration){
		replicaPath:     func(lag *pb.WriterLag, elapsed time.Duration) { lag.Current = int64(elapsed) },
		commitPath:      func(lag *pb.WriterLag, elapsed time.Duration) { lag.Health.CommitLag = int64(elapsed) },
		peerPath:        func(lag *pb.WriterLag, elapsed time.Duration) { addPeerLags(lag, elapsed, 3, 5, 7) },
		configStorePath: func(lag *pb.WriterLag, elapsed time.Duration) { lag.TransferLag = int64(elapsed) },
	} {
		f := newTestFleet(16)
		sealed, _ := f.observeFor(300*ms, func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
			if lag.Journal == 1 {
				degrade(lag, elapsed)
			}
		})
		require.Equal(t, journalIDs{1}, sealed, pathDescriptions[measured])
		require.Contains(t, f.ListFailures(nil)[0].Reason, pathDescriptions[measured])
	}
}

func TestLargeDelayIsActedOnAtOnceAndASmallLastingOneInTheEnd(t *testing.T) {
	sealed, _ := newTestFleet(16).observeFor(30*ms, delayUpTo(2, time.Second))
	require.Equal(t, journalIDs{1, 2}, sealed)
	sealed, elapsed := newTestFleet(16).observeFor(time.Minute, delayUpTo(2, 60*ms))
	require.Equal(t, journalIDs{1, 2}, sealed)
	require.Greater(t, elapsed, time.Second)
}

func TestHeavyLoadToleratesAShortDelayButNoLastingOne(t *testing.T) {
	observeDelay := func(bytesPerSecond int64, duration time.Duration) journalIDs {
		f := newTestFleet(16)
		f.observeFor(3*time.Second, func(lag *pb.WriterLag, _ int, _ time.Duration) { lag.BytesPerSecond = bytesPerSecond })
		sealed, _ := f.observeFor(duration, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
			lag.BytesPerSecond = bytesPerSecond
			delayUpTo(2, 160*ms)(lag, member, elapsed)
		})
		return sealed
	}
	require.Equal(t, journalIDs{1, 2}, observeDelay(400<<10, 100*ms))
	require.Empty(t, observeDelay(6<<20, time.Second))
	require.Equal(t, journalIDs{1, 2}, observeDelay(6<<20, 3*time.Second))
}

func TestHeavyLoadDoublesTheToleratedSilence(t *testing.T) {
	for bytesPerSecond, expected := range map[int64]time.Duration{400 << 10: maxSilence, 64 << 20: 2 * maxSilence} {
		f := newTestFleet(16)
		f.observeFor(3*time.Second, func(lag *pb.WriterLag, _ int, _ time.Duration) { lag.BytesPerSecond = bytesPerSecond })
		sealed, elapsed := f.observeFor(time.Second, func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
			lag.BytesPerSecond = 64 << 20 // A burst raises no tolerance.
			if lag.Journal == 1 {
				lag.Current, lag.Overdue = int64(elapsed), int64(elapsed)
			}
		})
		require.Equal(t, journalIDs{1}, sealed)
		require.Equal(t, expected+20*ms, elapsed) // The median lag and the last observation each add one step.
	}
}

func TestFailureOfSomethingSharedSealsNoNode(t *testing.T) {
	for name, degrade := range map[string]degradation{
		"most nodes are slow": delayUpTo(9, time.Second),
		"one replica is slow for one node": func(lag *pb.WriterLag, member int, elapsed time.Duration) {
			if member == 0 && lag.Journal == 1 {
				lag.Current = int64(elapsed)
			}
		},
		"all commits wait": func(lag *pb.WriterLag, _ int, elapsed time.Duration) { lag.Health.CommitLag = int64(elapsed) },
	} {
		sealed, _ := newTestFleet(16).observeFor(5*time.Second, degrade)
		require.Empty(t, sealed, name)
	}
}

func TestIdleNodesAreNoReferenceForCommits(t *testing.T) {
	for slowCount, expected := range map[uint64]journalIDs{8: nil, 1: {1}} {
		f := newTestFleet(16)
		for index := range 8 {
			f.transferRange(8+index, cluster.JournalID(index+1))
		}
		f.observeFor(5*time.Second, func(*pb.WriterLag, int, time.Duration) {})
		sealed, _ := f.observeFor(5*time.Second, func(lag *pb.WriterLag, _ int, _ time.Duration) {
			if lag.Journal <= slowCount {
				lag.Health.CommitLag = int64(200 * ms)
			}
		})
		require.Equal(t, expected, sealed, "slowCount=%d", slowCount)
	}
}

func TestSlowHandoffBecomesASealUnlessTheConfigStoreIsSlow(t *testing.T) {
	for isStoreSlow, expected := range map[bool]journalIDs{false: {1}, true: nil} {
		f := newTestFleet(16)
		actual, _ := f.observeFor(5*time.Second, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
			if lag.Journal != 1 {
				return
			}
			lag.Health.HandoffLag = int64(elapsed)
			if isStoreSlow && member == 0 && f.NeedsCommitLatency() {
				f.CommitLatency += 10 * ms
			}
		})
		require.Equal(t, expected, actual)
	}
}

func TestNodeWhoseForwardersFailIsNotBlamed(t *testing.T) {
	sealed, _ := newTestFleet(16).observeFor(time.Second, func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
		switch lag.Journal {
		case 1:
			addPeerLags(lag, elapsed, 3, 5, 7)
		case 3, 5, 7:
			addPeerLags(lag, elapsed, 1, 9, 11, 13, 15)
		}
	})
	require.Equal(t, journalIDs{3, 5, 7}, sealed)
}

func TestSuspicionNeverEndsTheLastOpenJournals(t *testing.T) {
	f := newTestFleet(2)
	require.Len(t, f.ListFailures(map[cluster.JournalID]string{1: "it cannot flush"}), 1)
	require.Empty(t, f.ListFailures(map[cluster.JournalID]string{1: "it cannot flush", 2: "it cannot flush"}))
}

func TestQuarantineCoversTheHostUnlessItsCapacityIsNeeded(t *testing.T) {
	f := newTestFleet(16)
	f.addQuarantine(2, time.Minute)
	require.Equal(t, journalIDs{1, 2}, f.listExcluded())
	for id := range f.State.Journals {
		f.addQuarantine(id, time.Minute)
		f.State.Quarantines[id.String()].Level = 9 - int(id+1)/2
	}
	f.observeFor(10*ms, func(lag *pb.WriterLag, _ int, _ time.Duration) {
		lag.Health.IsConfigStoreLate = lag.Journal == 16
	})
	require.Len(t, f.listExcluded(), 8)
	require.Contains(t, f.listExcluded(), cluster.JournalID(16), "a present failure outranks any quarantine")
}

func TestFailingNodeIsExcludedUnlessItIsTheOnlyOne(t *testing.T) {
	failing := map[cluster.JournalID]bool{1: true}
	require.Equal(t, failing, newTestFleet(2).FindExcluded(failing))
	require.Empty(t, newTestFleet(1).FindExcluded(failing))
}

func TestHostReceivesRangesOnlyAfterItsTrial(t *testing.T) {
	f := newTestFleet(16)
	f.transferRange(0, 16)
	f.addQuarantine(1, 0)
	sealed, _ := f.observeFor(time.Minute, delayUpTo(1, 100*ms))
	require.Empty(t, sealed)
	require.Len(t, f.FindFailedTrials(), 1)
	f.observeFor(trialTime-20*ms, delayUpTo(0, 0))
	require.Equal(t, journalIDs{1, 2}, f.listExcluded())
	f.observeFor(20*ms, delayUpTo(0, 0))
	require.Empty(t, f.listExcluded())
}

func TestOnlyNodeOfAGroupIsComparedWithOtherGroupsOnTheSharedPaths(t *testing.T) {
	for measured, degrade := range map[path]func(*pb.WriterLag, time.Duration){
		peerPath:        func(lag *pb.WriterLag, elapsed time.Duration) { addPeerLags(lag, elapsed, 3, 5, 7) },
		configStorePath: func(lag *pb.WriterLag, elapsed time.Duration) { lag.TransferLag = int64(elapsed) },
	} {
		f := newTestFleet(8)
		f.State = f.State.Clone()
		f.State.Journals[1].Group = "other"
		for member := range 3 {
			id := cluster.ReplicaID{Group: "other", Member: member}
			f.State.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3}
		}
		sealed, _ := f.observeFor(5*time.Second, func(lag *pb.WriterLag, _ int, elapsed time.Duration) {
			if lag.Journal == 1 {
				degrade(lag, elapsed)
			}
		})
		require.Equal(t, journalIDs{1}, sealed, pathDescriptions[measured])
	}
}

func TestUnusableNodesAreExcludedBeyondTheBudgetWhileAnotherCanOwnRanges(t *testing.T) {
	f := newTestFleet(5)
	f.SetUnusable(map[cluster.JournalID]bool{1: true, 2: true, 3: true, 4: true})
	require.Equal(t, journalIDs{1, 2, 3, 4}, f.listExcluded())
	f.State.Journals[5].Draining = true
	require.Empty(t, f.listExcluded())
}

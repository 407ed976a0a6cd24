package failure

import (
	"fmt"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// BenchmarkObserve has 256 nodes in two sites, and four groups of six replicas in three sites.
func BenchmarkObserve(b *testing.B) {
	const nodeCount, groupCount, groupSize = 256, 4, 6
	observation := Observation{
		Time: time.Unix(1000, 0), State: cluster.NewState(1, nodeCount), Reports: map[cluster.ReplicaID]*pb.WatchWritersResponse{},
	}
	state := observation.State
	for index := range groupCount * groupSize {
		id := cluster.ReplicaID{Group: fmt.Sprint(index / groupSize), Member: index % groupSize}
		state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: groupSize, Location: cluster.Location(fmt.Sprintf("site%d/rack/%v", index%3, index))}
		observation.Reports[id] = &pb.WatchWritersResponse{}
	}
	for index, r := range state.Ranges {
		id, host := cluster.JournalID(index+1), index/8
		location := cluster.Location(fmt.Sprintf("site%d/rack/host%d", host%2, host))
		state.Journals[id] = &cluster.Journal{ID: id, Node: id.String(), Group: fmt.Sprint(index % groupCount), Location: location}
		state.Ranges[index] = r.Transfer(id, 0)
		for _, member := range state.ListVoters(state.Journals[id]) {
			report, roundTrip := observation.Reports[member.ID], int64(ms)+int64(index*index%997)*int64(10*time.Microsecond)
			report.Alive = append(report.Alive, uint64(id))
			report.Lags = append(report.Lags, &pb.WriterLag{Journal: uint64(id), Current: roundTrip, Peak: roundTrip, Health: &pb.NodeHealth{Sequence: 1}})
		}
	}
	var detector Detector
	for b.Loop() {
		observation.Time = observation.Time.Add(10 * ms)
		detector.Observe(observation)
		detector.ListFailures(nil)
	}
}

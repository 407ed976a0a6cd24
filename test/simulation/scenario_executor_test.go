//go:build e2e

package simulation

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
)

// fleetContents has the content of each stream, by three ways of reading it.
type fleetContents struct{ Points, Windows, OwnerWindows []model.Content }

// queryFleet runs the executor on a node, for streams of all nodes.
func (s *nodeService) queryFleet(ctx context.Context, ids *[]series.StreamID) (*fleetContents, error) {
	ctx, service, peers := s.openQueries(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, count := source.NewReader(peers.Scheduler, peers.NewRouter(service)), len(*ids)
	contents := &fleetContents{make([]model.Content, count), make([]model.Content, count), make([]model.Content, count)}
	plan := &query.Plan{Selection: query.SelectIDs(*ids), Bounds: query.Bounds{Interval: series.Interval{Start: firstTime, End: math.MaxInt64}}}
	points, err := (&query.Executor{Reader: reader}).ScanBatches(ctx, plan)
	if err != nil {
		return nil, err
	}
	for batch, err := range points.Parts {
		if err != nil {
			return nil, err
		}
		row := 0
		for _, segment := range batch.Segments {
			for ; row < segment.End; row++ {
				contents.Points[segment.StreamIndex][batch.Times[row]-firstTime] = uint32(batch.Columns[0].Values[row])
			}
		}
	}
	plan.Windows = &query.WindowRule{Width: 1}
	windows, err := (&query.Executor{Reader: reader}).ScanWindows(ctx, plan)
	if err != nil {
		return nil, err
	}
	for part, err := range windows.Parts {
		if err != nil {
			return nil, err
		}
		for _, window := range part.Data {
			contents.Windows[part.StreamIndex][window.Start-firstTime] = uint32(window.Min)
		}
	}
	request := reader.NewWindowQuery(1)
	request.StatusMask = series.BadStatusMask // The owners then run executors, which call other nodes.
	for part, err := range reader.ScanPages(ctx, request, *ids, plan.Bounds.Interval) {
		if err != nil {
			return nil, err
		}
		for index, start := range part.Data.Windows.GetStart() {
			contents.OwnerWindows[part.StreamIndex][start-firstTime] = uint32(part.Data.Windows.Min[index])
		}
	}
	return contents, nil
}

func checkFleetQuery(c *Cluster, receiver *Node) {
	var ids []series.StreamID
	var startMoments []model.Moment
	for _, target := range c.workload.streams {
		ids, startMoments = append(ids, target.ID), append(startMoments, target.history.BeginRead())
	}
	actual, err := network.Call(context.Background(), c.operator, receiver.Name, (*nodeService).queryFleet, &ids)
	if err != nil {
		c.Fail("a query of the fleet waits out the failure of another node", "%s returned %v", receiver.Name, err)
		return
	}
	for index, target := range c.workload.streams {
		for _, content := range []model.Content{actual.Points[index], actual.Windows[index], actual.OwnerWindows[index]} {
			if err := target.history.CompleteRead(startMoments[index], content); err != nil {
				c.Fail(checkQueryResult, "stream %d on %s: %v", index, receiver.Name, err)
			}
		}
	}
}

func TestScenarioExecutorReadsTheFleetThroughTakeovers(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.NodeCount = 3
	runScript(t, settings, func(c *Cluster) {
		c.Sleep(200 * time.Millisecond)
		checkFleetQuery(c, c.Nodes[0])
		c.Nodes[1].Crash(time.Second)
		checkFleetQuery(c, c.Nodes[0])
		c.Sleep(3 * time.Second)
		c.Nodes[2].Pause(2 * time.Second)
		checkFleetQuery(c, c.Nodes[0])
	})
}

package producer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

const crowdedIntervalMs = 45

// relayFixture has nodes with one range each, which answer through any aggregator.
type relayFixture struct {
	*fixture
	layout     *Layout
	intervalMs uint32
	// isReachable reports whether the owner at address answers through a. The empty address is a itself.
	isReachable func(a *Aggregator, address string) bool
	pingCount   int
}

func newRelayFixture(t *testing.T, intervalMs uint32) *relayFixture {
	return newRelayFixtureWithNodes(t, intervalMs, minTrialOwners)
}

func newRelayFixtureWithNodes(t *testing.T, intervalMs uint32, nodeCount int) *relayFixture {
	f := &relayFixture{fixture: newFixture(t, Config{}, nodeCount), intervalMs: intervalMs}
	f.isReachable = func(*Aggregator, string) bool { return true }
	var ranges []int
	for rangeID := range nodeCount {
		f.moveRange(rangeID, fmt.Sprint("node", rangeID))
		ranges = append(ranges, rangeID)
	}
	f.layout = f.newLayout(ranges...)
	return f
}

// exchangeBatches answers the next batch of each aggregator.
func (f *relayFixture) exchangeBatches() {
	for _, a := range slices.Clone(f.queue.aggregation.open) {
		var batch Batch
		if a.isConnected {
			f.queue.TakeBatch(f.now, a, &batch)
		}
		responses := f.answerBatch(a, batch.BuildMessage())
		if f.isReachable(a, "") {
			f.queue.HandleBatch(f.now, a, responses)
		}
		f.executeActions()
	}
}

func (f *relayFixture) answerBatch(a *Aggregator, requests *pb.ChannelBatch) *pb.ChannelBatch {
	responses := new(pb.ChannelBatch)
	addFrame := func(channel uint64, address string, frame []byte) {
		if f.isReachable(a, address) {
			responses.Channels, responses.Frames = append(responses.Channels, channel), append(responses.Frames, frame)
		}
	}
	for _, open := range requests.Opens {
		if open.IsPing {
			f.pingCount++
			addFrame(open.Channel, open.Address, nil)
		}
	}
	for _, channel := range requests.Channels {
		s, response := a.sessions[channel], &pb.WriteResponse{RequestIntervalMs: f.intervalMs}
		if s.isHandshakeComplete {
			response.DurableCount = s.link.durableCount + uint64(s.link.sentCount)
		}
		addFrame(channel, s.Address, pb.Marshal(response))
	}
	return responses
}

// writeAndWait submits a frame, and lets duration pass.
func (f *relayFixture) writeAndWait(duration time.Duration) (isDurable bool) {
	write := f.submitFrame(f.layout, 0)
	for range duration / TickInterval {
		for range 3 {
			f.exchangeBatches()
		}
		f.advanceClock(TickInterval)
	}
	return f.isComplete[write] && write.Err() == nil
}

func TestFirstWriteConnectsToItsOwnersOnlyIfTheyHaveFewProducers(t *testing.T) {
	for intervalMs, expected := range map[uint32]int{0: minTrialOwners, crowdedIntervalMs: 0} {
		f := newRelayFixture(t, intervalMs)
		require.Equal(t, expected == 0, f.writeAndWait(TickInterval))
		require.Len(t, f.connections, expected)
	}
}

func TestFailedTrialGivesDirectConnectionsAtOnce(t *testing.T) {
	for _, code := range []series.Code{series.CodeUnavailable, series.CodeInvalid, series.CodeForbidden} {
		f := newRelayFixture(t, 0)
		write := f.submitFrame(f.layout, 0)
		f.queue.HandleAggregatorFailure(f.now, f.queue.aggregation.open[0], series.Errorf(code, "unknown path"))
		f.executeActions()
		require.Len(t, f.connections, minTrialOwners)
		require.Empty(t, f.queue.aggregation.open)
		require.False(t, f.isComplete[write])
	}
}

func TestAggregationEndsWhenTheOtherProducersHaveStopped(t *testing.T) {
	f := newRelayFixture(t, crowdedIntervalMs)
	f.writeAndWait(time.Second)
	f.intervalMs = 0
	for range stopAggregationDelay/time.Second + 3 {
		f.writeAndWait(time.Second)
	}
	require.Empty(t, f.queue.aggregation.open)
	require.Len(t, f.connections, minTrialOwners)
}

func TestLargePartMovesOnlyItsLinkToADirectConnection(t *testing.T) {
	f := newRelayFixture(t, crowdedIntervalMs)
	f.writeAndWait(TickInterval)
	f.submitFrames(f.newLayout(3), maxChannelPoints+1)
	require.Len(t, f.connections, 1)
	require.Equal(t, 1, f.countSentMutations(f.completeHandshake("node3")))
}

func TestOnlyALargeProducerLeavesItsAggregatorAlthoughEachLinkIsSmall(t *testing.T) {
	const nodeCount = 32
	for pointsPerSecond, expected := range map[int]int{200_000: 0, 600_000: nodeCount} {
		f := newRelayFixtureWithNodes(t, crowdedIntervalMs, nodeCount)
		for step := 0; step < 200 && len(f.connections) == 0; step++ {
			f.submitFrames(f.layout, pointsPerSecond/nodeCount/10)
			f.writeAndWait(time.Second / 10)
		}
		f.writeAndWait(time.Second)
		require.Len(t, f.connections, expected)
		require.Equal(t, expected == 0, f.queue.aggregation.isEnabled)
	}
}

func TestOnlyASmallProducerLeavesItsDirectConnections(t *testing.T) {
	const nodeCount = minTrialOwners / 2
	for pointsPerSecond, expected := range map[int]bool{200_000: true, 600_000: false} {
		f := newRelayFixtureWithNodes(t, crowdedIntervalMs, nodeCount)
		for range time.Second / TickInterval {
			f.submitFrames(f.layout, pointsPerSecond/nodeCount/int(time.Second/TickInterval))
			f.queue.pacer.recordInterval(f.now, crowdedIntervalMs*time.Millisecond)
			f.advanceClock(TickInterval)
		}
		require.Equal(t, expected, f.queue.aggregation.isEnabled, "pointsPerSecond=%d", pointsPerSecond)
	}
}

func TestFirstWriteOfManyStreamsConnectsDirectly(t *testing.T) {
	for streamCount, expected := range map[int]int{maxTrialColumns: 0, maxTrialColumns + 1: minTrialOwners} {
		f := newRelayFixture(t, crowdedIntervalMs)
		ranges := make([]int, streamCount)
		for index := range ranges {
			ranges[index] = index % minTrialOwners
		}
		f.submitFrame(f.newLayout(ranges...), 0)
		require.Len(t, f.connections, expected)
	}
}

func TestStallOfAllOwnersCausesFewPingsAndNoResend(t *testing.T) {
	f := newRelayFixture(t, crowdedIntervalMs)
	f.writeAndWait(TickInterval)
	expectedGeneration := f.queue.lastGeneration
	f.pingCount, f.isReachable = 0, func(_ *Aggregator, address string) bool { return address == "" }
	require.False(t, f.writeAndWait(time.Second))
	require.Less(t, f.pingCount, 2*minTrialOwners)
	require.Equal(t, expectedGeneration, f.queue.lastGeneration)
}

func TestCrashedOwnerIsProbedThroughForwardersOnlyAfterTheTimeOfATakeover(t *testing.T) {
	f := newRelayFixtureWithNodes(t, crowdedIntervalMs, 32)
	f.writeAndWait(TickInterval)
	f.isReachable = func(_ *Aggregator, address string) bool { return address != "node0" }
	countForwardedProbes := func(duration time.Duration) (count int) {
		for range duration / TickInterval {
			f.writeAndWait(TickInterval)
			for ; len(f.probes) > 0; f.probes = f.probes[1:] {
				if f.probes[0].Forwarder != route.Direct {
					count++
				}
				f.queue.HandleProbeResult(f.now, f.probes[0], false)
				f.executeActions()
			}
		}
		return count
	}
	require.Zero(t, countForwardedProbes(400*time.Millisecond))
	require.GreaterOrEqual(t, countForwardedProbes(2*time.Second), 10, "the probe budget permits five in a round")
}

func TestSlowAggregatorsDoNotMakeAFirstWriteConnectDirectly(t *testing.T) {
	f := newRelayFixture(t, crowdedIntervalMs)
	f.isReachable = func(*Aggregator, string) bool { return false }
	f.writeAndWait(3 * aggregatorDialTimeout / 2)
	f.isReachable = func(*Aggregator, string) bool { return true }
	require.True(t, f.writeAndWait(time.Second))
	require.Empty(t, f.connections)
}

func TestOneAnsweredProbeOpensFewDirectConnections(t *testing.T) {
	f := newRelayFixtureWithNodes(t, crowdedIntervalMs, 32)
	f.writeAndWait(TickInterval)
	f.isReachable = func(_ *Aggregator, address string) bool { return address == "" }
	for step := 0; step < 100 && len(f.connections) == 0; step++ {
		f.writeAndWait(TickInterval)
		for ; len(f.probes) > 0; f.probes = f.probes[1:] {
			f.queue.HandleProbeResult(f.now, f.probes[0], true)
		}
	}
	require.Len(t, f.connections, 1)
}

func TestStalledAggregatedProducerRarelyRefreshesItsRoutes(t *testing.T) {
	f := newRelayFixture(t, crowdedIntervalMs)
	f.writeAndWait(minSharedRouteAge)
	f.isReachable = func(_ *Aggregator, address string) bool { return address != "node0" }
	f.writeAndWait(2 * minSharedRouteAge)
	require.Equal(t, 2, f.refreshCount)
}

func TestLinksNeverUseAClosedAggregatorUnderRandomLoss(t *testing.T) {
	for seed := range uint64(100) {
		f, random := newRelayFixture(t, crowdedIntervalMs), rand.New(rand.NewPCG(seed, 0))
		f.writeAndWait(TickInterval)
		f.isReachable = func(*Aggregator, string) bool { return random.Uint64N(100) < seed }
		for range 100 {
			f.writeAndWait(2 * TickInterval)
			for ; len(f.probes) > 0; f.probes = f.probes[1:] {
				f.queue.HandleProbeResult(f.now, f.probes[0], true)
			}
			for _, l := range f.queue.links {
				require.True(t, l.getAggregator() == nil || !l.getAggregator().isClosed, "seed=%d", seed)
				_, expected := f.queue.resolvePath(l)
				require.True(t, l.session == nil || l.session.aggregator == expected, "seed=%d", seed)
			}
		}
	}
}

func TestAllProducersPreferTheSameFewNodesOnDifferentHosts(t *testing.T) {
	producerCounts, hosts := map[string]int{}, map[string]bool{}
	for producer := range uint64(400) {
		var nodes []route.Node
		for _, index := range rand.New(rand.NewPCG(producer, 0)).Perm(64) {
			nodes = append(nodes, route.Node{Address: fmt.Sprint("node", index), Host: fmt.Sprint("host", index/16)})
		}
		rankAggregators(nodes, producer, 0)
		producerCounts[nodes[0].Address]++
		hosts[nodes[0].Host] = true
	}
	require.Len(t, producerCounts, 64/ownersPerAggregator)
	require.Len(t, hosts, 4)
	for _, count := range producerCounts {
		require.InEpsilon(t, 400/len(producerCounts), count, 0.4)
	}
}

func TestRefusedProducerDialsNoFurtherAggregatorForAWhile(t *testing.T) {
	f := newRelayFixture(t, crowdedIntervalMs)
	f.writeAndWait(TickInterval)
	for _, a := range slices.Clone(f.queue.aggregation.open) {
		f.queue.HandleAggregatorFailure(f.now, a, series.Errorf(series.CodeInvalid, "unknown path"))
	}
	f.queue.config.AlwaysAggregate = true
	f.writeAndWait(exclusionDuration)
	require.Empty(t, f.queue.aggregation.open)
	f.writeAndWait(TickInterval)
	require.Len(t, f.queue.aggregation.open, minAggregators)
}

func TestLossOfAHostKeepsTheNumberOfAggregators(t *testing.T) {
	nodes := make([]route.Node, 64)
	require.Equal(t, 4, rankAggregators(nodes[:60], 1, rankAggregators(nodes, 1, 0)))
	require.Equal(t, 2, rankAggregators(nodes[:32], 1, 4))
}

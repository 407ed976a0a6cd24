//go:build e2e

package operationstest

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

var (
	runSeed       = flag.Uint64("run-seed", 1, "the seed of TestRunsMatchAModel")
	runRoundCount = flag.Int("run-rounds", 30, "the number of rounds of TestRunsMatchAModel")
)

const modelTimeCount = 6000

// A rank is the creation time of a run. The rank 0 has the ordinary writes, and the negative ones are preferences.
var modelRanks = []int64{0, 1, 2, 3}

func makeModelRun(rank int64) series.RunID {
	if rank == 0 {
		return series.RunID{}
	}
	return series.MakeRunID(rank, uint64(rank))
}

// runModel has the value of each channel, time and rank.
type runModel [3][modelTimeCount]map[int64]float64

// modelMutation is an acknowledged change of one channel. It is a deletion if values is nil.
type modelMutation struct {
	channel  int
	rank     int64
	values   map[int64]float64
	interval series.Interval
	isUndone bool
}

func buildRunModel(mutations []*modelMutation) *runModel {
	model := new(runModel)
	for _, mutation := range mutations {
		versions := &model[mutation.channel]
		if mutation.values == nil && !mutation.isUndone {
			clear(versions[mutation.interval.Start:mutation.interval.End])
		}
		for time, value := range mutation.values {
			if mutation.rank == 0 || versions[time] == nil {
				versions[time] = map[int64]float64{}
			}
			versions[time][mutation.rank] = value
		}
	}
	return model
}

func findLowestRank(versions map[int64]float64) int64 {
	return slices.Min(slices.Collect(maps.Keys(versions)))
}

func (m *runModel) selectValues(channel int, selectRank func(map[int64]float64) int64) map[int64]float64 {
	values := map[int64]float64{}
	for time, versions := range m[channel] {
		if len(versions) == 0 {
			continue
		}
		if value, exists := versions[selectRank(versions)]; exists {
			values[int64(time)] = value
		}
	}
	return values
}

func (m *runModel) hasConflict(channel int, time int64) bool {
	return len(slices.Compact(slices.Collect(maps.Values(m[channel][time])))) > 1
}

func indexValues(points series.Points) map[int64]float64 {
	values := map[int64]float64{}
	for index, time := range points.Times {
		values[time] = points.Values[index]
	}
	return values
}

// runChecker applies random operations to a cluster and to a list of mutations.
type runChecker struct {
	*testCluster
	connection *client.Client
	random     *rand.Rand
	ids        []series.StreamID
	mutations  []*modelMutation
	// mirror has what the subscriber has received up to cursor.
	mirror       [3]map[int64]float64
	cursor       string
	subscription *client.Subscription
}

func (k *runChecker) drawInterval() series.Interval {
	start := k.random.Int64N(modelTimeCount)
	return series.Interval{Start: start, End: min(start+1+k.random.Int64N([]int64{10, 300, 3000}[k.random.IntN(3)]), modelTimeCount)}
}

// prepareWrite records a write, and returns the function that sends it. The runs agree in the last channel, and in every other 500 times.
func (k *runChecker) prepareWrite(rank int64) func() {
	interval, frameCount := k.drawInterval(), []int{1, 7, 2000}[k.random.IntN(3)]
	var times []int64
	var values []float64
	for channel := range channels {
		k.mutations = append(k.mutations, &modelMutation{channel: channel, rank: rank, values: map[int64]float64{}})
	}
	for time := interval.Start; time < interval.End; time += 1 + int64(k.random.IntN(20)/19) {
		times = append(times, time)
		for channel, mutation := range k.mutations[len(k.mutations)-len(channels):] {
			value := float64(time)
			if rank == 0 {
				value = -float64(len(k.mutations))
			} else if channel < 2 && time/500%2 == 0 {
				value += float64(rank) / 4
			}
			values, mutation.values[time] = append(values, value), value
		}
	}
	return func() {
		writer := k.connection.NewWriter(client.WriterOptions{})
		defer writer.Close()
		set, err := writer.NewStreamSet(channels)
		for start := 0; start < len(times) && err == nil; start += frameCount {
			end := min(start+frameCount, len(times))
			if _, err = set.WriteRun(k.t.Context(), makeModelRun(rank), times[start:end], values[start*len(channels):end*len(channels)]); start%50 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		assert.NoError(k.t, err)
		assert.NoError(k.t, writer.Flush(k.t.Context()))
	}
}

func (k *runChecker) prepareRunWrites() (actions []func()) {
	for _, rank := range modelRanks[1:] {
		actions = append(actions, k.prepareWrite(rank))
	}
	return actions
}

func (k *runChecker) prepareDeletion() func() {
	deletion := &modelMutation{channel: k.random.IntN(len(channels)), interval: k.drawInterval()}
	k.mutations = append(k.mutations, deletion)
	return func() {
		writer := k.connection.NewWriter(client.WriterOptions{})
		defer writer.Close()
		_, err := writer.DeleteInterval(k.t.Context(), channels[deletion.channel], deletion.interval)
		assert.NoError(k.t, err)
		assert.NoError(k.t, writer.Flush(k.t.Context()))
	}
}

func (k *runChecker) prepareUndo() func() {
	listed, err := k.connection.ListDeletions(k.t.Context(), series.DeletionFilter{})
	require.NoError(k.t, err)
	if len(listed) == 0 {
		return func() {}
	}
	undone := listed[k.random.IntN(len(listed))]
	index := slices.IndexFunc(k.mutations, func(mutation *modelMutation) bool {
		return mutation.interval == undone.Interval && k.ids[mutation.channel] == undone.Stream.ID && !mutation.isUndone
	})
	k.mutations[index].isUndone = true
	return func() { assert.NoError(k.t, k.connection.UndoDeletions(k.t.Context(), []series.Deletion{undone})) }
}

// preparePreference relies on all conflicts being less than a minute apart, so that the copy extends from the first to the last.
func (k *runChecker) preparePreference() func() {
	rank, interval, model := modelRanks[k.random.IntN(len(modelRanks))], k.drawInterval(), buildRunModel(k.mutations)
	copied := series.Interval{Start: modelTimeCount}
	for channel := range channels {
		for time := interval.Start; time < interval.End; time++ {
			if _, exists := model[channel][time][rank]; exists && model.hasConflict(channel, time) {
				copied = series.Interval{Start: min(copied.Start, time), End: max(copied.End, time+1)}
			}
		}
	}
	expectedCount := 0
	for channel := range channels {
		values := model.selectValues(channel, func(map[int64]float64) int64 { return rank })
		maps.DeleteFunc(values, func(time int64, _ float64) bool { return time < copied.Start || time >= copied.End })
		k.mutations = append(k.mutations, &modelMutation{channel: channel, rank: -int64(len(k.mutations)), values: values})
		expectedCount += len(values)
	}
	return func() {
		pointCount, err := k.connection.PreferRun(k.t.Context(), k.ids, interval, makeModelRun(rank))
		assert.NoError(k.t, err)
		assert.EqualValues(k.t, expectedCount, pointCount)
	}
}

// runWithKills runs actions concurrently. It may kill the owner of a channel meanwhile, and then its successor, which is replaying.
func (k *runChecker) runWithKills(actions ...func()) {
	var running sync.WaitGroup
	for _, action := range actions {
		running.Go(action)
	}
	var killed []string
	id := k.ids[k.random.IntN(len(k.ids))]
	time.Sleep(time.Duration(k.random.IntN(20)) * time.Millisecond)
	for range []int{0, 0, 0, 1, 2}[k.random.IntN(5)] {
		waitUntil(k.t, "a running node owns the stream", func() bool { return !slices.Contains(killed, k.connection.OwnerOf(id).Node) })
		killed = append(killed, k.connection.OwnerOf(id).Node)
		k.Apply(k.Kill, killed[len(killed)-1])
	}
	running.Wait()
	k.Apply(k.Restart, killed...)
	k.waitUntilHealthy(killed...)
}

func (k *runChecker) checkQueries(connection *client.Client, model *runModel) {
	ctx := k.t.Context()
	checkPoints := func(source *client.Client, name string, selectRank func(map[int64]float64) int64) {
		actual, err := source.RawMany(ctx, k.ids, series.AllTime)
		require.NoError(k.t, err)
		for channel := range channels {
			require.Equal(k.t, model.selectValues(channel, selectRank), indexValues(actual[channel]), "%s of channel %d", name, channel)
		}
	}
	checkPoints(connection, "preferred values", findLowestRank)
	for _, rank := range modelRanks {
		checkPoints(connection.WithRun(makeModelRun(rank)), fmt.Sprint("run ", rank), func(map[int64]float64) int64 { return rank })
	}
	interval := k.drawInterval()
	conflicts, err := connection.Conflicts(ctx, k.ids, interval)
	require.NoError(k.t, err)
	var observed sync.Map
	_, err = connection.WithConflictObserver(func(id series.StreamID) { observed.Store(id, true) }).RawMany(ctx, k.ids, interval)
	require.NoError(k.t, err)
	for channel, id := range k.ids {
		var expectedCount, actualCount uint64
		for time := interval.Start; time < interval.End; time++ {
			if model.hasConflict(channel, time) {
				expectedCount++
			}
		}
		for _, conflict := range conflicts[channel] {
			actualCount += conflict.Count
		}
		_, isObserved := observed.Load(id)
		require.Equal(k.t, expectedCount, actualCount, "conflicts of channel %d in %v", channel, interval)
		require.Equal(k.t, expectedCount > 0, isObserved, "observed conflicts of channel %d in %v", channel, interval)
	}
}

func (k *runChecker) resumeSubscription() {
	if k.subscription != nil {
		k.subscription.Close()
	}
	var err error
	k.subscription, err = k.connection.Subscribe(k.t.Context(), client.SubscribeOptions{IDs: k.ids, Cursor: k.cursor})
	require.NoError(k.t, err)
	k.cursor = k.subscription.StartCursor()
}

// waitForSubscriber reads until the subscriber has the preferred values of model.
func (k *runChecker) waitForSubscriber(model *runModel) {
	ctx, cancel := context.WithTimeout(k.t.Context(), waitTimeout)
	defer cancel()
	var expected [3]map[int64]float64
	for channel := range channels {
		expected[channel] = model.selectValues(channel, findLowestRank)
	}
	for !slices.EqualFunc(expected[:], k.mirror[:], maps.Equal) {
		batch, err := k.subscription.Next(ctx)
		if err != nil {
			require.Equal(k.t, expected, k.mirror, "Next returned %v", err)
		}
		k.cursor = batch.Cursor
		for _, change := range batch.Changes {
			for column, stream := range change.Streams {
				values := k.mirror[slices.Index(k.ids, stream.ID)]
				if change.Kind != series.PointsWritten {
					maps.DeleteFunc(values, func(time int64, _ float64) bool { return change.Interval.Start <= time && time < change.Interval.End })
				}
				for frame, time := range change.Times {
					values[time] = change.Values[frame*len(change.Streams)+column]
				}
			}
		}
	}
}

func TestRunsMatchAModel(t *testing.T) {
	flushInterval := []string{"1h", "300ms"}[*runSeed%2]
	c := startCluster(t, localcluster.Config{NodeCount: 3, RangeCount: 8, ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval", flushInterval}}})
	k := &runChecker{testCluster: c, connection: c.ConnectClient(t.Context()), random: rand.New(rand.NewPCG(*runSeed, 0)),
		ids: series.ListIDs(channels), mirror: [3]map[int64]float64{{}, {}, {}}}
	k.resumeSubscription()
	defer func() { k.subscription.Close() }()
	snapshots := map[*client.Client]*runModel{}
	for round := range *runRoundCount {
		k.runWithKills(k.prepareRunWrites()...)
		prepare := []func() func(){func() func() { return k.prepareWrite(0) }, k.prepareDeletion, k.prepareDeletion, k.prepareUndo, k.preparePreference}
		choice := k.random.IntN(len(prepare))
		t.Logf("round %d has operation %d", round, choice)
		k.runWithKills(prepare[choice]())
		model := buildRunModel(k.mutations)
		k.checkQueries(k.connection, model)
		switch k.random.IntN(8) {
		case 0:
			snapshot, err := k.connection.CreateSnapshot(t.Context(), fmt.Sprint("round-", round), series.SnapshotSelection{})
			require.NoError(t, err)
			snapshots[k.connection.WithSnapshot(snapshot)] = model
		case 1:
			k.resumeSubscription()
		default:
			k.waitForSubscriber(model)
		}
	}
	k.waitForSubscriber(buildRunModel(k.mutations))
	for view, model := range snapshots {
		k.checkQueries(view, model)
	}
	verification, err := k.connection.Verify(t.Context(), client.VerifyOptions{})
	require.NoError(t, err)
	require.Empty(t, verification.Damages)
}

func TestPreferenceKeepsConcurrentChanges(t *testing.T) {
	const pointCount = 20_000
	c := startCluster(t, localcluster.Config{NodeCount: 2, RangeCount: 4})
	ctx, connection, ids := t.Context(), c.ConnectClient(t.Context()), series.ListIDs(channels)
	writer := connection.NewWriter(client.WriterOptions{})
	defer writer.Close()
	for round := range int64(10) {
		interval := series.Interval{Start: round * pointCount, End: (round + 1) * pointCount}
		for rank := int64(1); rank <= 2; rank++ {
			writeFrames(t, connection, makeModelRun(rank), makeFrames(interval.Start, interval.End, float64(rank)))
		}
		var preference sync.WaitGroup
		preference.Go(func() {
			_, err := connection.PreferRun(ctx, ids, interval, makeModelRun(2))
			assert.NoError(t, err)
		})
		// Some of these changes occur between the read of the run and the write of its copy.
		corrections := makeFrames(interval.Start, interval.Start+40, 9)[1]
		for index, timestamp := range corrections.Times {
			_, err := writer.DeleteInterval(ctx, channels[0], series.Interval{Start: timestamp, End: timestamp + 1})
			require.NoError(t, err)
			_, err = writer.Write(ctx, client.Run{Stream: channels[1], Points: corrections.Slice(index, index+1)})
			require.NoError(t, err)
			require.NoError(t, writer.Flush(ctx))
		}
		preference.Wait()
		actual, err := connection.RawMany(ctx, ids, series.Interval{Start: interval.Start, End: interval.Start + 41})
		require.NoError(t, err)
		require.Equal(t, makeFrames(interval.Start+40, interval.Start+41, 2)[0], actual[0], "the deleted points stay deleted")
		require.Equal(t, append(corrections.Values, 2), actual[1].Values, "the corrections stay preferred")
	}
}

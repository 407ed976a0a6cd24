package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

var ownID = uuid.MustParse("0f8fad5b-d9cb-469f-a165-70867728950e")

// namedMutation has one column. A deletion has timestamp as its ID.
type namedMutation struct {
	kind      pb.Mutation_Kind
	stream    series.Stream
	timestamp int64
}

// namingProducer keeps the layout of each name until a refusal, as a client does.
type namingProducer struct {
	*producer
	f                   *fixture
	layoutIDs           map[string]uint64
	layoutEpoch, number uint64
	followsRefusal      bool
	refusals            chan *pb.WriteResponse
}

func (f *fixture) connectNamingProducer(producerID uint64) *namingProducer {
	p := &namingProducer{f: f, layoutIDs: map[string]uint64{}, refusals: make(chan *pb.WriteResponse, 1)}
	p.producer = f.connectWithHello(&pb.WriteHello{Producer: producerID, Generation: 1, FirstGeneration: 1}, f.getRange().Epoch)
	p.consume = func(encoded []byte) {
		if response := decodeMessage(encoded, new(pb.WriteResponse)); response.Refusal != nil {
			p.refusals <- response
		}
	}
	return p
}

// sendMutations sends one request, and does not wait for its outcome.
func (p *namingProducer) sendMutations(mutations ...namedMutation) {
	request := &pb.WriteRequest{FollowsRefusal: p.followsRefusal}
	if epoch := p.f.getRange().Epoch; p.followsRefusal || epoch != p.layoutEpoch {
		p.layoutIDs, p.layoutEpoch, p.followsRefusal, request.ResetLayouts = map[string]uint64{}, epoch, false, true
	}
	for _, named := range mutations {
		key := named.stream.Name + named.stream.ID.String()
		if p.layoutIDs[key] == 0 {
			p.layoutIDs[key] = uint64(len(p.layoutIDs) + 1)
			request.Layouts = append(request.Layouts, &pb.Layout{Id: p.layoutIDs[key], Columns: []*pb.Column{{Stream: pb.NewStream(named.stream), Epoch: p.layoutEpoch}}})
		}
		mutation := &pb.Mutation{Kind: named.kind}
		switch named.kind {
		case pb.Mutation_KIND_POINTS:
			mutation = journaltest.MakeConstantPoints([]int64{named.timestamp}, 1)
		case pb.Mutation_KIND_DELETE_STREAM:
			mutation.DeletionId = uint64(named.timestamp)
		}
		p.number++
		mutation.Layout, mutation.Number = p.layoutIDs[key], p.number
		request.Mutations = append(request.Mutations, mutation)
	}
	p.input <- request
	synctest.Wait()
}

// takeRefusal returns nil if the node has accepted all mutations since the last call.
func (p *namingProducer) takeRefusal() *pb.WriteResponse {
	time.Sleep(time.Second)
	synctest.Wait()
	select {
	case response := <-p.refusals:
		p.followsRefusal = true
		return response
	default:
		return nil
	}
}

// writeStream returns the code with which a client fails or delays the write, or "".
func (p *namingProducer) writeStream(stream series.Stream, timestamp int64) series.Code {
	p.sendMutations(namedMutation{pb.Mutation_KIND_POINTS, stream, timestamp})
	response := p.takeRefusal()
	if response.GetFailure() != nil {
		return series.Code(response.Failure.Code)
	}
	return series.Code(response.GetRefusal().GetCode())
}

// storedStream is the zero value for an absent stream.
type storedStream struct {
	baseName string
	times    []int64
}

func (f *fixture) readStoredStream(id series.StreamID) (stored storedStream) {
	ctx := f.t.Context()
	states, release, err := f.node.SnapshotStreams(ctx, []series.StreamID{id})
	require.NoError(f.t, err)
	defer release()
	reader, err := f.node.GetTreeStore().(*tree.Store).OpenStream(ctx, states[0], id)
	var stream series.Stream
	if err == nil {
		stream, err = reader.Stream(ctx)
	}
	if series.HasCode(err, series.CodeNotFound) {
		return stored
	}
	require.NoError(f.t, err)
	stored.baseName = stream.BaseName()
	require.NoError(f.t, reader.Raw(ctx, series.AllTime, func(points series.Points) error {
		stored.times = append(stored.times, points.Times...)
		return nil
	}))
	return stored
}

// beginNextEpoch makes the node forget all that it knows of its range.
func (f *fixture) beginNextEpoch() {
	require.NoError(f.t, <-f.startFlush())
	f.commitStep(cluster.Step{Range: f.getRange().Transfer(f.journalID, 0)})
}

func (f *fixture) undoDeletion(id series.StreamID, deletionID int64) error {
	deletion := &pb.Deletion{Id: uint64(deletionID), Stream: &pb.Stream{Id: id[:]}}
	_, err := f.node.UndoOwnDeletions(f.t.Context(), &pb.UndoDeletionsRequest{Deletions: []*pb.Deletion{deletion}})
	return err
}

// listCompetingStreams returns every form of name for a literal, a keyed and a random ID.
func listCompetingStreams() (streams []series.Stream) {
	for _, name := range []string{"a", "k::a", "a@" + ownID.String()} {
		id := series.IDFromName(name)
		suffix := "@" + id.String()
		streams = append(streams, series.Named(name), series.Named(series.Named(name).BaseName()+suffix),
			series.Named("b"+suffix), series.Stream{ID: id, Name: "b"}, series.Stream{ID: id, Name: "j::c"}, series.Named("b@"+uuid.Max.String()+suffix))
	}
	return streams
}

func TestNoMutationChangesAStreamWithAnotherName(t *testing.T) {
	kinds := []pb.Mutation_Kind{pb.Mutation_KIND_POINTS, pb.Mutation_KIND_POINTS, pb.Mutation_KIND_DESCRIBE, pb.Mutation_KIND_DELETE_STREAM}
	streams := listCompetingStreams()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithNode(t, func(t *testing.T, f *fixture) {
				random, expected, timestamp := rand.New(rand.NewPCG(seed, 0)), map[series.StreamID]storedStream{}, int64(0)
				producers := []*namingProducer{f.connectNamingProducer(1), f.connectNamingProducer(2)}
				for range 60 {
					mutations, refusedCount := make([]namedMutation, 1+random.IntN(4)), uint64(0)
					for index := range mutations {
						timestamp++
						next := namedMutation{kinds[random.IntN(len(kinds))], streams[random.IntN(len(streams))], timestamp}
						isByID := next.kind == pb.Mutation_KIND_DELETE_STREAM && random.IntN(3) == 0
						if isByID {
							next.stream.Name = next.stream.ID.String()
						}
						mutations[index] = next
						switch stored := expected[next.stream.ID]; {
						case refusedCount > 0 || !isByID && stored.baseName != "" && stored.baseName != next.stream.BaseName():
							refusedCount++
						case next.kind == pb.Mutation_KIND_DELETE_STREAM:
							expected[next.stream.ID] = storedStream{}
						case next.kind == pb.Mutation_KIND_POINTS:
							expected[next.stream.ID] = storedStream{next.stream.BaseName(), append(stored.times, timestamp)}
						default:
							expected[next.stream.ID] = storedStream{next.stream.BaseName(), stored.times}
						}
					}
					p := producers[random.IntN(len(producers))]
					p.sendMutations(mutations...)
					if response := p.takeRefusal(); refusedCount == 0 {
						require.Nil(t, response, "%v", mutations)
					} else {
						require.Equal(t, p.number-refusedCount+1, response.GetFailedNumber(), "%v returned %v", mutations, response)
						require.EqualValues(t, series.CodeInvalid, response.Failure.GetCode())
						require.True(t, response.IsUnstored && response.Refusal.ToSeries().Retryable(), "%v", response)
					}
					if random.IntN(6) == 0 {
						f.beginNextEpoch()
					}
					for id := range expected {
						require.Equal(t, expected[id], f.readStoredStream(id), "after %v", mutations)
					}
				}
			})
		})
	}
}

func TestOneOfTwoConcurrentNamesGetsTheID(t *testing.T) {
	streams := listCompetingStreams()
	for first := range slices.Chunk(streams, 6) {
		for _, pair := range [][2]series.Stream{{first[0], first[2]}, {first[2], first[0]}, {first[3], first[4]}} {
			runWithNode(t, func(t *testing.T, f *fixture) {
				producers := []*namingProducer{f.connectNamingProducer(1), f.connectNamingProducer(2)}
				f.journal.setBehavior(journalBehavior{isSilent: true})
				for index, p := range producers {
					p.sendMutations(namedMutation{pb.Mutation_KIND_POINTS, pair[index], int64(index)})
				}
				f.journal.setBehavior(journalBehavior{})
				var accepted []storedStream
				for index, p := range producers {
					if p.takeRefusal() == nil {
						accepted = append(accepted, storedStream{pair[index].BaseName(), []int64{int64(index)}})
					}
				}
				require.Equal(t, []storedStream{f.readStoredStream(pair[0].ID)}, accepted)
			})
		}
	}
}

func TestOnlyChosenIDsWaitForAPendingSlice(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		moved := series.Stream{ID: series.IDFromName("former"), Name: "moved"}
		require.Empty(t, f.connectNamingProducer(1).writeStream(moved, 1))
		require.NoError(t, <-f.startFlush())
		mayFilter := make(chan struct{})
		allowReplay := f.inheritSlice(func(filter *pb.SliceFilter) *pb.FilterResult {
			<-mayFilter
			return &pb.FilterResult{Interval: filter.Interval}
		})
		defer allowReplay()
		p := f.connectNamingProducer(2)
		require.Equal(t, series.CodeNotOwner, p.writeStream(series.Named("former"), 2))
		require.Equal(t, series.CodeNotOwner, p.writeStream(moved, 3))
		require.Empty(t, p.writeStream(testStream, 4))
		close(mayFilter)
		synctest.Wait()
		require.Equal(t, series.CodeInvalid, p.writeStream(series.Named("former"), 5))
		require.Empty(t, p.writeStream(moved, 6))
	})
}

func TestPortionsOfARequestShareTheirLookups(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		var lookupCount atomic.Int64
		allowReplay := f.inheritSlice(func(filter *pb.SliceFilter) *pb.FilterResult {
			lookupCount.Add(1)
			return &pb.FilterResult{Interval: filter.Interval}
		})
		defer allowReplay()
		mutations := make([]namedMutation, 500)
		for index := range mutations {
			id := ownID
			id[0], id[1] = byte(index>>8), byte(index)
			mutations[index] = namedMutation{pb.Mutation_KIND_POINTS, series.Stream{ID: id, Name: fmt.Sprint("own/", index)}, 1}
		}
		p := f.connectNamingProducer(1)
		p.sendMutations(mutations...)
		require.Nil(t, p.takeRefusal())
		require.LessOrEqual(t, int(lookupCount.Load()), 2, "one lookup for the first portion, and one for all others")
		require.Equal(t, []int64{1}, f.readStoredStream(mutations[len(mutations)-1].stream.ID).times)
	})
}

func TestDerivableIDIsRecordedBeforeItsStreamExists(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		p, moved := f.connectNamingProducer(1), series.Stream{ID: series.IDFromName("former"), Name: "moved"}
		require.Empty(t, p.writeStream(series.Stream{ID: ownID, Name: "random"}, 1))
		require.Equal(t, ownids.Empty, f.configStore.Snapshot().Settings.OwnIDs)
		f.refusesPuts.Store(true)
		require.Equal(t, series.CodeNotOwner, p.writeStream(moved, 1), "no checkpoint has the ID")
		require.Zero(t, f.readStoredStream(moved.ID))
		f.refusesPuts.Store(false)
		time.Sleep(time.Minute)
		require.Empty(t, p.writeStream(moved, 1))
		require.True(t, f.configStore.Snapshot().Settings.OwnIDs.MayContain(moved.ID))
	})
}

func TestFinalizationRecordsTheStoredOwnIDs(t *testing.T) {
	runWithNodeAtVersion(t, cluster.FormatVersion5, func(t *testing.T, f *fixture) {
		p, moved := f.connectNamingProducer(1), series.Stream{ID: series.IDFromName("former"), Name: "moved"}
		suffix := "@" + series.IDFromName("captured").String()
		require.Empty(t, p.writeStream(moved, 1))
		require.Empty(t, p.writeStream(series.Named("forged"+suffix+suffix), 1))
		require.Empty(t, f.configStore.Snapshot().Settings.OwnIDs)

		f.journal.namesNode.Store(f.node)
		f.configStore.setFormatVersion(cluster.FormatVersion6)
		_, err := f.configStore.WaitUntil(t.Context(), func(state *cluster.State) bool { return state.Settings.OwnIDs.IsComplete() })
		require.NoError(t, err)
		f.beginNextEpoch()
		require.Equal(t, series.CodeInvalid, p.writeStream(series.Named("former"), 2))
		require.Empty(t, p.writeStream(series.Named("captured"), 2), "the rightful writer of a captured stream continues")
	})
}

func TestUndoJoinsNoStreamsWithDifferentNames(t *testing.T) {
	for group := range slices.Chunk(listCompetingStreams(), 6) {
		for _, pair := range [][2]series.Stream{{group[0], group[2]}, {group[2], group[0]}} {
			for _, isFlushed := range []bool{false, true} {
				runWithNode(t, func(t *testing.T, f *fixture) {
					first, second, id, p := pair[0], pair[1], pair[0].ID, f.connectNamingProducer(1)
					replace := func(deleted series.Stream, deletionID int64) {
						p.sendMutations(namedMutation{pb.Mutation_KIND_DELETE_STREAM, deleted, deletionID})
						require.Nil(t, p.takeRefusal())
						if isFlushed {
							f.beginNextEpoch()
						}
					}
					require.Empty(t, p.writeStream(first, 1))
					replace(first, 1)
					require.Empty(t, p.writeStream(second, 2))
					if isFlushed {
						requireCode(t, series.CodeInvalid, f.undoDeletion(id, 1))
						require.Equal(t, storedStream{second.BaseName(), []int64{2}}, f.readStoredStream(id))
					}
					replace(second, 2)
					requireCode(t, series.CodeInvalid, f.undoDeletion(id, 1))

					require.NoError(t, f.undoDeletion(id, 2))
					require.Equal(t, series.CodeInvalid, p.writeStream(first, 3))
					require.Empty(t, p.writeStream(second, 4))
					require.Equal(t, storedStream{second.BaseName(), []int64{2, 4}}, f.readStoredStream(id))
				})
			}
		}
	}
}

func TestUndoOfARepeatedDeletionJoinsNoStreams(t *testing.T) {
	first, second := series.Stream{ID: ownID, Name: "a"}, series.Stream{ID: ownID, Name: "b"}
	for _, isFlushed := range []bool{false, true} {
		for _, hasSuccessor := range []bool{false, true} {
			runWithNode(t, func(t *testing.T, f *fixture) {
				p := f.connectNamingProducer(1)
				deleteStream := func(deletionID int64) {
					p.sendMutations(namedMutation{pb.Mutation_KIND_DELETE_STREAM, first, deletionID})
					require.Nil(t, p.takeRefusal())
					if isFlushed {
						require.NoError(t, <-f.startFlush())
					}
				}
				require.Empty(t, p.writeStream(first, 1))
				deleteStream(1)
				deleteStream(2)
				require.NoError(t, f.undoDeletion(ownID, 1))
				if hasSuccessor {
					require.Empty(t, p.writeStream(second, 2))
					requireCode(t, series.CodeInvalid, f.undoDeletion(ownID, 2))
					require.Equal(t, storedStream{"b", []int64{2}}, f.readStoredStream(ownID))
					return
				}
				deleteStream(3) // The owner now knows that the stream is absent.
				require.NoError(t, f.undoDeletion(ownID, 3))
				require.NoError(t, f.undoDeletion(ownID, 2))
				require.Equal(t, series.CodeInvalid, p.writeStream(second, 2))
				require.Equal(t, storedStream{"a", []int64{1}}, f.readStoredStream(ownID))
			})
		}
	}
}

func TestOtherNameWaitsForAnUndo(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		inc, err := f.node.getIncarnation()
		require.NoError(t, err)
		p, restored := f.connectNamingProducer(1), series.Stream{ID: testStream.ID, Name: "restored"}
		release, err := inc.HoldRestoredNames(t.Context(), []series.Stream{restored})
		require.NoError(t, err)
		require.Equal(t, series.CodeNotOwner, p.writeStream(testStream, 1))
		release()
		require.Empty(t, p.writeStream(testStream, 1))
	})
}

func (c *fakeConfigStore) setFormatVersion(version cluster.FormatVersion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state = c.state.Clone()
	c.state.FormatVersion = version
	c.superseded.Notify()
}

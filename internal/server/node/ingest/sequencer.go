package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

var (
	errSuperseded      = series.Errorf(series.CodeNotOwner, "the producer has a newer connection")
	errWindowFull      = series.Errorf(series.CodeUnavailable, "the node's journal group has not committed its earlier writes")
	errClockNotReady   = series.Errorf(series.CodeUnavailable, "the node has not yet read the clocks of its journal group")
	errBuffersReserved = series.Errorf(series.CodeUnavailable, "the node's free buffer space is reserved for its earlier writes")
)

// SequencerConfig describes a Sequencer.
type SequencerConfig struct {
	Scheduler task.Scheduler
	Admission *admission.Controller
	NodeName  string
	JournalID cluster.JournalID
	Journal   Journal
	// JournalContext ends when no call of ApplyChanges can be expected any more.
	JournalContext context.Context
	Buffers        *writebuffer.Set
	Slices         MarkReader
	// ReadRootMarks is tree.Store.ReadMarks.
	ReadRootMarks func(ctx context.Context, root []byte) ([]byte, error)
	// UsesWholeQuota means that flushes start above admission.RefusalWatermark, so no write may wait for one there.
	UsesWholeQuota bool
	// GetState returns the latest state, which can be ahead of ApplyChanges.
	GetState func() *cluster.State
	// GetLatestTime, unless nil, returns a Unix time in nanoseconds that is not in the past even if the node's clock is slow.
	GetLatestTime func() int64
	// GetMedianTime returns that of the journal group, in Unix nanoseconds. No outcome depends on it.
	GetMedianTime func() int64
	// ClockReady, unless nil, is closed when both times are valid. Deletions and HTTP requests wait for it.
	ClockReady <-chan struct{}
	// CheckDeletions can be nil.
	CheckDeletions CheckDeletionsFunc
	// OwnStatusRefused is notified when a write needs the feature formernames.OwnStatusStreams.
	OwnStatusRefused task.Signal
	DescribeStreams  DescribeFunc
	ReadNames        ReadNamesFunc
	// ListInheritedNames lets one read serve all live streams of a range after a takeover.
	ListInheritedNames ListNamesFunc
	// RecordOwnIDs adds ids to the cluster's set, and returns that once a checkpoint has it.
	RecordOwnIDs func(ctx context.Context, ids []series.StreamID) (ownids.Set, error)
}

// Sequencer holds the ranges that a journal owns, and orders their writes with
// the changes of that ownership. It is safe for concurrent use.
type Sequencer struct {
	config SequencerConfig
	window *admission.Window
	marks  *markTracker
	// maxQueueTime is the highest argument of recordQueueTime.
	maxQueueTime atomic.Int64
	// backlogPointCount counts the points of live producers that are behind by minBacklogAge.
	backlogPointCount atomic.Int64
	backlogAge        backlogMeter

	// mutex makes the ownership check of a write atomic with its position in the journal. Every
	// write needs it, so it is never held while mutations are encoded or the buffers are changed.
	mutex    sync.Mutex
	revision int64
	ranges   map[uint32]*ownedRange
	// version changes when a range stops being served or a stream is deleted,
	// which invalidates what a boundLayout has checked.
	version       uint64
	rangesChanged task.Broadcast
	loadTick      int
	pointCount    int64
	recentRate    rateMeter
	backlogRate   rateMeter
	volumes       volumeTable
	portionCount  uint64 // Of all that were appended.
	// tagChecks has the streams whose tags each source is checking, until that check is outdated.
	tagChecks map[*source]map[series.StreamID]bool
	names     nameTable
}

// source is the Sequencer's view of a session.
type source struct {
	producer uint64
	flow     *admission.Flow // Set by addSource.
	// portionCount is that of the Sequencer after the last portion of the producer, or higher. Only the session accesses it.
	portionCount uint64
	// initialPortionCount is its value at the start of the session, and maxNumber the highest of the session's own portions.
	initialPortionCount, maxNumber uint64

	// The Sequencer's mutex guards these fields.
	volume       *producerVolume
	isSuperseded bool
}

// NewSequencer returns a sequencer without ranges.
func NewSequencer(config SequencerConfig) *Sequencer {
	s := &Sequencer{config: config, ranges: map[uint32]*ownedRange{}, version: 1}
	s.marks = newMarkTracker(func() uint64 { return uint64(max(config.GetMedianTime(), 0)) })
	s.names = nameTable{entries: map[series.StreamID]nameEntry{}, version: 1}
	s.tagChecks = map[*source]map[series.StreamID]bool{}
	s.sampleRates()
	s.window = config.Admission.NewWindow(admission.WindowConfig{
		MaxBytes:       protocol.MaxWindowBytes,
		GetWriterCount: func() int64 { return config.Journal.GetUsage().GetWriterCount() },
		GetPathDelay:   func() time.Duration { return config.Journal.GetPathDelay() },
	})
	return s
}

func (s *Sequencer) addSource(added *source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added.flow, added.volume = admission.NewFlow(), s.volumes.addSession(added.producer)
	added.portionCount, added.initialPortionCount = added.volume.portionCount, added.volume.portionCount
}

// supersedeSource returns when no portion of superseded can be accepted any more.
func (s *Sequencer) supersedeSource(superseded *source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	superseded.isSuperseded = true
}

func (s *Sequencer) removeSource(removed *source) {
	s.window.StopWaiting(removed.flow)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	removed.volume.sessionCount--
}

// appendPortion checks ownership and space, and gives next its position in the journal. makeCompletion
// receives the journaled mutations, which include descriptions, and returns what to run at their
// commit. With a refusal for journal space, progressed is ready when that may have changed.
func (s *Sequencer) appendPortion(
	next portion, from *source, makeCompletion func([]writebuffer.Mutation, admission.Grant) func(),
) (progressed <-chan struct{}, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if from.isSuperseded {
		return nil, errSuperseded
	}
	for _, pending := range next.mutations {
		if err := s.checkServed(pending.layout); err != nil {
			return nil, err
		}
		if s.mustWaitForClock(pending.mutation.Kind) {
			return s.config.ClockReady, errClockNotReady
		}
		if pending.isChecked && s.tagChecks[from] == nil {
			return nil, errTagCheckOutdated
		}
		if err := s.checkStamp(pending); err != nil {
			return nil, err
		}
	}
	if next.hasRequests && !s.marks.areRequestsNew(next.mutations) {
		return nil, errOutcomeOutdated
	}
	names, err := s.checkNames(next.mutations)
	if err != nil {
		return nil, err
	}
	reservedBytes := s.volumes.getReservedBytes(from.volume)
	progressed, err = s.checkBufferSpace(next, from, reservedBytes)
	if err != nil {
		return progressed, err
	}
	progressed, err = s.config.Journal.Admit(next.sizeBytes, s.getJournalReserveBytes(from, reservedBytes))
	if err != nil {
		return progressed, err
	}
	from.flow.IsResending = next.mutations[0].resend != nil
	granted, ok := s.window.TryAcquire(from.flow, next.costBytes)
	if !ok {
		return from.flow.MayProceed, errWindowFull
	}
	from.volume.sizeBytes += next.costBytes
	s.portionCount++
	from.portionCount, from.volume.portionCount = s.portionCount, s.portionCount
	for _, pending := range next.mutations {
		s.outdateTagChecks(from, pending)
		from.maxNumber = max(from.maxNumber, pending.number)
	}
	if next.hasRequests {
		s.marks.recordAppend(next.mutations)
	}
	names.applyChanges(next.mutations)
	entries, journaled := s.makeEntries(next.mutations)
	s.config.Buffers.Reserve(journaled)
	s.config.Journal.Append(entries, makeCompletion(journaled, granted))
	return nil, nil
}

// getJournalReserveBytes returns what from must leave to each writer of the journal group. Lighter producers may write only to
// other nodes. So a producer that has recently written twice the mean journal here leaves as much as that.
func (s *Sequencer) getJournalReserveBytes(from *source, lighterBytes int64) int64 {
	if s.config.UsesWholeQuota || s.volumes.isLight(from.volume) {
		return lighterBytes
	}
	usage := s.config.Journal.GetUsage()
	writerCount := usage.GetWriterCount()
	if writerCount <= 1 || from.volume.sizeBytes <= 2*usage.GetUsedBytes()/writerCount {
		return lighterBytes
	}
	return max(lighterBytes, from.volume.sizeBytes)
}

// checkBufferSpace has the results of appendPortion. lighterBytes is the volume of the producers that write less than from.
func (s *Sequencer) checkBufferSpace(next portion, from *source, lighterBytes int64) (progressed <-chan struct{}, err error) {
	var reserveBytes int64
	if lighterBytes > 0 {
		// A volume has at least one byte for each point. The portion itself must not reach into their reserve.
		reserveBytes = lighterBytes*memtable.MaxPointBytes + next.bufferBytes
	}
	space := s.config.Buffers.GetSpace()
	if space.GetFreeBytes(0) <= 0 {
		return nil, series.Errorf(series.CodeOverloaded,
			"node %s buffers %d unflushed bytes, limit is %d", s.config.NodeName, space.UsedBytes, space.LimitBytes)
	}
	if space.GetFreeBytes(reserveBytes) <= 0 {
		return nil, series.Errorf(series.CodeOverloaded,
			"node %s buffers %d unflushed bytes, and the rest of its limit of %d is reserved for producers that write less",
			s.config.NodeName, space.UsedBytes, space.LimitBytes)
	}
	isLight := s.volumes.isLight(from.volume)
	for _, pending := range next.mutations {
		if err := pending.layout.buffers.CheckShare(isLight); err != nil {
			return nil, err
		}
	}
	if ended := s.config.Buffers.WatchReservations(reserveBytes); ended != nil {
		return ended, errBuffersReserved
	}
	return nil, nil
}

// makeEntries counts mutations as accepted, and inserts the descriptions that they need. It
// returns the result in the journal's form and in the buffers' form. It requires the mutex.
func (s *Sequencer) makeEntries(mutations []pendingMutation) ([]protocol.Entry, []writebuffer.Mutation) {
	entries := make([]protocol.Entry, 0, len(mutations))
	bound := make([]writebuffer.Mutation, 0, len(mutations))
	add := func(layout *boundLayout, mutation *pb.Mutation) {
		entries = append(entries, protocol.Entry{Layout: layout.journaled, Mutation: mutation})
		bound = append(bound, writebuffer.Mutation{Mutation: mutation, Columns: layout.buffers})
	}
	for _, pending := range mutations {
		pending.mutation.Number, pending.mutation.Resend, pending.mutation.Request = pending.number, nil, pending.request
		switch pending.mutation.Kind {
		case pb.Mutation_KIND_POINTS, pb.Mutation_KIND_RUN_POINTS:
			description := pending.layout.describe(s.version)
			if description != nil {
				add(pending.layout, description)
			}
			s.countPoints(pending.layout, pending.pointCount)
		case pb.Mutation_KIND_CLOSE_REQUEST:
			pending.mutation = makeClosingEntry(pending.mutation)
		case pb.Mutation_KIND_DELETE_INTERVAL:
			s.markDeletion(pending.mutation)
		case pb.Mutation_KIND_DELETE_STREAM:
			s.markDeletion(pending.mutation)
			pending.layout.forgetDescriptions()
			s.version++
		}
		add(pending.layout, pending.mutation)
	}
	return entries, bound
}

func (s *Sequencer) mustWaitForClock(kind pb.Mutation_Kind) bool {
	isDeletion := kind == pb.Mutation_KIND_DELETE_INTERVAL || kind == pb.Mutation_KIND_DELETE_STREAM
	return isDeletion && s.config.ClockReady != nil && !task.TryReceive(s.config.ClockReady)
}

// markDeletion makes a deletion one that can be undone.
func (s *Sequencer) markDeletion(deletion *pb.Mutation) {
	deletion.DeletionTime = max(s.config.Scheduler.Now().UnixNano(), 1)
	if s.config.GetLatestTime != nil {
		deletion.DeletionTime = max(deletion.DeletionTime, s.config.GetLatestTime())
	}
	if deletion.DeletionId == 0 {
		deletion.DeletionId = s.config.Scheduler.Random().Uint64()
	}
}

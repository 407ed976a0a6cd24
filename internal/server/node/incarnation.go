package node

import (
	"cmp"
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/writer"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/server/node/health"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/internal/server/node/readview"
	"github.com/phasordb/phasordb/internal/server/node/replay"
	"github.com/phasordb/phasordb/internal/server/node/storegate"
	"github.com/phasordb/phasordb/internal/server/node/subscription"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/stamp"
)

// incarnation is the life of one journal. It ends when the journal is sealed,
// and all of its buffers are then discarded: survivors replay them.
type incarnation struct {
	scheduler   task.Scheduler
	configStore ConfigStore
	journal     *cluster.Journal
	ctx         context.Context
	stop        context.CancelFunc
	// nextGroup receives the journal group to which the node is asked to move.
	nextGroup *task.Mailbox[string]
	// ownStatusRefused is that of ingest.SequencerConfig.
	ownStatusRefused task.Signal

	clock       *groupClock
	health      *health.Monitor
	writer      *writer.Writer
	buffers     *writebuffer.Set
	changeLog   *subscription.Log
	sequencer   *ingest.Sequencer
	ingest      *ingest.Server
	storeGate   *storegate.Gate
	flushHealth *flush.Health
	committer   *flush.Committer
	flusher     *flush.Flusher
	replayer    *replay.Replayer
	views       *readview.Source
}

func (n *Node) startIncarnation(journal *cluster.Journal) *incarnation {
	inc := &incarnation{scheduler: n.scheduler, configStore: n.configStore, journal: journal, nextGroup: task.NewMailbox[string]()}
	inc.ownStatusRefused = task.NewSignal()
	inc.ctx, inc.stop = context.WithCancel(admission.WithController(context.Background(), n.admission))
	inc.health = health.NewMonitor(health.Config{
		Scheduler: n.scheduler, Network: n.network, Journal: journal, GetState: n.configStore.Snapshot,
		IsConfigStoreLate: n.diagnostics.IsConfigStoreLate,
	})
	inc.writer = writer.Start(inc.ctx, writer.Config{
		Scheduler: n.scheduler, Network: n.network, Journal: journal, GetState: n.configStore.Snapshot,
		OnSealed: inc.stop, MakeHealthReport: inc.health.MakeReport, MaxSegmentBytes: n.config.MaxSegmentBytes,
		WrapCompletions: n.channels.GroupResponses, IsRecorded: n.addresses.isRecorded,
	})
	memberCount := len(n.configStore.Snapshot().ListVoters(journal))
	inc.clock = newGroupClock(n.scheduler, memberCount)
	n.connectComponents(inc)

	n.scheduler.Go(inc.followState)
	n.scheduler.Go(func() { n.runFlushCheckpoints(inc) })
	n.scheduler.Go(func() { n.runStoreTasks(inc) })
	n.scheduler.Go(func() { n.recordFormerNames(inc); n.recordOwnStatusStreams(inc) })
	n.scheduler.Go(func() { n.completeOwnIDs(inc) })
	n.scheduler.Go(func() { inc.health.RunLoops(inc.ctx) })
	n.scheduler.Go(func() { inc.health.RunTrial(inc.ctx, inc.writer) })
	n.scheduler.Go(func() { inc.buffers.Run(inc.ctx) })
	n.scheduler.Go(func() { inc.changeLog.Run(inc.ctx) })
	n.scheduler.Go(func() { inc.sequencer.MeasureLoad(inc.ctx) })
	n.scheduler.Go(func() { inc.flusher.Run(inc.ctx) })
	n.scheduler.Go(func() { inc.replayer.Run(inc.ctx) })
	n.maintenance.StartForJournal(inc.ctx, inc)
	for member := range memberCount {
		n.scheduler.Go(func() { n.holdPresence(inc.ctx, journal, member) })
		n.scheduler.Go(func() { n.runClockSampler(inc.ctx, inc.clock, journal, member) })
	}
	return inc
}

// connectComponents creates the components around the writer of inc.
func (n *Node) connectComponents(inc *incarnation) {
	id, getState := inc.journal.ID, n.configStore.Snapshot
	groups := n.groups
	groups.IsSilent = inc.writer.IsSilent
	inc.buffers = writebuffer.NewSet(n.scheduler, n.config.BufferLimitBytes, n.config.ApplyWorkerCount)
	inc.changeLog = subscription.NewLog(n.scheduler, id, len(getState().Ranges), n.config.BufferLimitBytes/changeLogDivisor)
	inc.buffers.OnEnqueued = inc.changeLog.Append
	inc.sequencer = ingest.NewSequencer(ingest.SequencerConfig{
		Scheduler: n.scheduler, JournalID: id, Journal: inc.writer, JournalContext: inc.ctx,
		Buffers: inc.buffers, GetState: getState, NodeName: n.config.Name, Admission: n.admission, Slices: group.NewSliceReader(groups),
		UsesWholeQuota: float64(n.config.FlushQuotaPercent) > 100*admission.RefusalWatermark,
		GetLatestTime:  inc.clock.getLatestTime, GetMedianTime: inc.clock.getMedianTime, ClockReady: inc.clock.ready, ReadRootMarks: n.trees.ReadMarks,
		OwnStatusRefused: inc.ownStatusRefused, DescribeStreams: n.describeStreams, ReadNames: n.readNames, ListInheritedNames: n.listInheritedNames,
		RecordOwnIDs: n.recordOwnIDs, CheckDeletions: n.checkDeletions,
	})
	inc.storeGate = storegate.New(n.identity, id, inc.ctx.Done())
	inc.flushHealth = flush.NewHealth(n.scheduler)
	inc.committer = flush.NewCommitter(flush.CommitterConfig{
		Scheduler: n.scheduler, JournalID: id, Trees: n.trees, StoreGate: inc.storeGate, Pins: n.pins,
		Health: inc.flushHealth, UpdateState: n.configStore.Update, Marks: inc.sequencer,
		TakeStamp:       func() stamp.Stamp { return inc.changeLog.TakeFlushStamp(getState(), inc.clock.getLatestTime()) },
		GetEarliestTime: inc.clock.getEarliestTime,
	})
	inc.flusher = flush.NewFlusher(flush.FlusherConfig{
		Scheduler: n.scheduler, JournalID: id, Journal: flushedJournal{inc.writer, inc}, Buffers: inc.buffers, Committer: inc.committer,
		Health: inc.flushHealth, OnSpilled: func() { inc.replayer.NotifySpill() },
		Network: n.network, GetState: getState, OnEvicted: inc.sequencer.ForgetStreams,
		PrepareFreeze: inc.sequencer.MergeFrozenMarks, OnFrozen: func(last uint64) { inc.ingest.FreezeMarks(last) },
		Interval: n.config.FlushInterval, QuotaPercent: n.config.FlushQuotaPercent, HasFillingMember: inc.writer.HasFillingMember,
	})
	inc.replayer = replay.New(replay.Config{
		Scheduler: n.scheduler, JournalID: id, Slices: n.sliceReader, Committer: inc.flusher, AddSpilledSlice: inc.buffers.AddSpilledSlice,
		GetState: getState, StepBytes: cmp.Or(n.config.ReplayStepBytes, replay.GetStepBytes(n.config.BufferLimitBytes)), OnRead: inc.changeLog.RecordReplay,
		AddMarks: inc.sequencer.AddReplayedMarks,
	})
	inc.views = &readview.Source{
		Scheduler: n.scheduler, ConfigStore: n.configStore, Journal: inc.journal, Pins: n.pins, Writer: inc.writer, Sequencer: inc.sequencer,
		Buffers: inc.buffers, StoreGate: inc.storeGate, Replayer: inc.replayer, Slices: group.NewSliceReader(groups),
	}
	inc.ingest = ingest.NewServer(ingest.Dependencies{
		Scheduler: n.scheduler, Journal: inc.writer, Buffers: inc.buffers, Sequencer: inc.sequencer,
		OnCommitted: inc.flusher.CountWrite, OnRefused: n.diagnostics.RecordRefusal,
	})
}

// followState passes the changes of the ranges to the components, and ends the incarnation at its seal.
func (inc *incarnation) followState() {
	var applied *cluster.State
	inc.configStore.Follow(inc.ctx, func(state *cluster.State) {
		if !state.IsOpen(inc.journal.ID) {
			inc.stop()
			return
		}
		changed := state.ListChangedRanges(applied)
		applied = state
		inc.changeLog.ApplyChanges(changed)
		inc.sequencer.ApplyChanges(changed, state.Revision)
		inc.replayer.ApplyChanges(changed)
		inc.views.ApplyChanges(changed)
		inc.health.RecordRevision(state.Revision)
	})
}

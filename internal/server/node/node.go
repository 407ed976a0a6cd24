// Package node is the storage node role. A node owns ranges: it journals their
// writes, buffers them, flushes them to tree storage, replays the slices that
// it inherits, and supplies snapshots to queries. It stores nothing locally.
//
// This package opens the node's journals, connects the components of each (ingest, writebuffer,
// flush, replay, readview and storegate), and serves the calls of clients and other servers.
// Administration and maintenance are in the packages admin and maintenance, which see only what owner.go gives them.
package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/control/storesync"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/server/admin"
	"github.com/phasordb/phasordb/internal/server/maintenance"
	"github.com/phasordb/phasordb/internal/server/node/diagnostics"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/internal/server/node/subscription"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// journalVisibilityTimeout bounds the wait for a created journal to appear in the mirror.
const journalVisibilityTimeout = time.Second

var journalBackoff = retry.Backoff{Initial: 10 * time.Millisecond, Max: time.Second}

// rejoinBackoff ends within the shortest quarantine, in which a sealed node receives no ranges anyway.
var rejoinBackoff = retry.Backoff{Initial: time.Second, Max: time.Second}

// Config describes a node.
type Config struct {
	Name string
	// Address is where clients and other servers reach the node.
	Address  string
	Location cluster.Location
	// StoreCopyBytesPerSecond is storesync.Dependencies.CopyBytesPerSecond.
	StoreCopyBytesPerSecond int64
	// JournalGroup is empty to spread the nodes over the groups.
	JournalGroup  string
	FlushInterval time.Duration
	// The journal quota causes no flush while less than FlushQuotaPercent of it is used.
	FlushQuotaPercent int
	// A flush starts at half of BufferLimitBytes, and writes are refused at the limit.
	BufferLimitBytes int64
	CacheBytes       int64
	// MaxSegmentBytes defaults to protocol.MaxSegmentBytes.
	MaxSegmentBytes int
	// ReplayStepBytes is replay.Config.StepBytes.
	ReplayStepBytes int64
	// ApplyWorkerCount bounds the tasks that move committed mutations into the buffers. The default is 1.
	ApplyWorkerCount int
	// SubscriptionLimits defaults to subscription.DefaultLimits.
	SubscriptionLimits subscription.Limits
}

// ConfigStore is the part of *configstore.Store that a node uses.
type ConfigStore interface {
	maintenance.ConfigStore
	snapshot.ConfigStore
	storeidentity.LocationRegistry
	LimitMirror()
	MarkReplaced(cause error)
	SetOwner(cluster.JournalID)
	Load(context.Context) error
	Watch() (state *cluster.State, superseded <-chan struct{})
	Follow(context.Context, func(*cluster.State))
	Commit(context.Context, *cluster.State, []cluster.Step) error
	AdvanceCheckpointedRevision(ctx context.Context, requiredRevision int64, save func(context.Context, *cluster.State) error) (int64, error)
	ReadIsOpen(context.Context, cluster.JournalID) (bool, error)
	IsBlocked() bool
	WaitForQuorum(context.Context) error
	ProbeCommit(context.Context) error
	Register(context.Context, configstore.Registration) error
	Deregister(context.Context, configstore.Registration) error
}

// TreeStore is the part of *tree.Store that a node and its garbage collector use.
type TreeStore interface {
	storesync.TreeStore
	flush.TreeWriter
	admin.TreeStore
	maintenance.TreeStore
	OpenStream(ctx context.Context, state tree.RangeState, id series.StreamID) (*tree.Reader, error)
	ListStreams(ctx context.Context, state tree.RangeState, isMatch func(series.Stream) bool) ([]series.Stream, error)
	ReadMarks(ctx context.Context, root []byte) ([]byte, error)
}

// Dependencies are a node's access to the outside.
type Dependencies struct {
	Scheduler task.Scheduler
	Network   peer.Network
	// ConfigStore is loaded by Open.
	ConfigStore      ConfigStore
	Stores           []storeset.Config
	NewTreeStore     func(objects objectstore.Store, cacheBytes int64) TreeStore
	NewPresenceCheck func(objectstore.Store) storeidentity.PresenceCheck
	// OpenBackupStore is backends.Open.
	OpenBackupStore func(ctx context.Context, storeURL string) (objectstore.Store, error)
	// EncodeParquet is table.EncodeParquet.
	EncodeParquet func(context.Context, series.Stream, series.Points) ([]byte, error)
	// IsAuditObjectIntact is audit.IsIntact.
	IsAuditObjectIntact func(name string, content []byte) bool
	// ReadFlags is query.Peers.ReadFlags.
	ReadFlags func(context.Context, []series.Stream, series.Interval) ([]*rollup.Flags, error)
	// FinishRequests, if set, is called after the drain at the end of Run, with its context.
	// The ranges that no other node took are served until it returns.
	FinishRequests func(context.Context)
}

// Node implements peer.Node and query.Source. It holds what outlives an incarnation.
type Node struct {
	*admin.Service

	config         Config
	scheduler      task.Scheduler
	network        peer.Network
	configStore    ConfigStore
	objects        *storeset.Set
	storeSync      *storesync.Service
	identity       storeidentity.Dependencies
	finishRequests func(context.Context)

	admission   *admission.Controller
	trees       TreeStore
	pins        *gc.Tracker
	groups      group.Client
	sliceReader *group.SliceReader
	maintenance *maintenance.Service
	rootSaver   *rootSaver
	addresses   *addressRecorder
	diagnostics *diagnostics.Recorder
	channels    multiplex.Server

	sharedRoutes    atomic.Pointer[sharedRoutes]
	routeWatchCount atomic.Int64

	current atomic.Pointer[incarnation]
	// next holds the group and the drain flag that a change of group or a seal gives the next journal.
	next cluster.Journal
	// announcedGroup is the group of the last journal, which a checkpoint names.
	announcedGroup string
	// announcedState is a state up to which announcedGroup was not drained: it was chosen then, or had the journal.
	announcedState *cluster.State
	// supersededJournal is the last journal that was drained only for a change of group.
	supersededJournal atomic.Uint64
}

// Open loads the config store and checks the object store. The node owns no range before Run.
func Open(ctx context.Context, dependencies Dependencies, config Config) (*Node, error) {
	n := &Node{
		config: config, scheduler: dependencies.Scheduler, network: dependencies.Network,
		configStore:    dependencies.ConfigStore,
		objects:        storeset.New(dependencies.Scheduler, dependencies.ConfigStore, string(config.Location.GetSite()), dependencies.Stores...),
		finishRequests: dependencies.FinishRequests,
		diagnostics:    diagnostics.NewRecorder(dependencies.Scheduler),
	}
	n.identity = storeidentity.Dependencies{
		Scheduler: n.scheduler, Network: n.network, ConfigStore: n.configStore, Stores: n.objects,
		NewPresenceCheck: dependencies.NewPresenceCheck, Locations: n.configStore,
	}
	n.objects.OnSuperseded = n.configStore.MarkReplaced
	n.objects.ReadCheckpointedRevision = func(ctx context.Context) (int64, error) {
		return n.configStore.AdvanceCheckpointedRevision(ctx, 0, n.objects.SaveCheckpoint) // It saves nothing for the revision 0.
	}
	n.rootSaver, n.addresses = newRootSaver(n), &addressRecorder{node: n}
	n.admission = admission.SelectController(ctx, n.scheduler)
	n.channels.Scheduler = n.scheduler
	n.groups = group.Client{Scheduler: n.scheduler, Network: n.network, Site: config.Location.GetSite()}
	n.sliceReader = group.NewSliceReader(n.groups)
	n.pins = gc.NewTracker(n.configStore.Snapshot)
	n.pins.GetSavedRevision = n.rootSaver.savedRevision.Load
	n.trees = dependencies.NewTreeStore(n.pins.GuardReads(n.objects, n.configStore.ReadIsOpen), config.CacheBytes)
	n.connectAdministration(dependencies)
	n.storeSync = storesync.NewService(storesync.Dependencies{
		Scheduler: n.scheduler, Network: n.network, ConfigStore: n.configStore, Stores: n.objects, Pins: n.pins,
		NewTreeStore: func(objects objectstore.Store) storesync.TreeStore { return dependencies.NewTreeStore(objects, 0) },
		NodeName:     config.Name, CopyBytesPerSecond: config.StoreCopyBytesPerSecond, IsAuditObjectIntact: dependencies.IsAuditObjectIntact,
	})
	n.configStore.LimitMirror()
	if err := n.configStore.Load(ctx); err != nil {
		return nil, err
	}
	if err := n.checkObjectStore(ctx); err != nil {
		return nil, err
	}
	n.scheduler.Go(func() { n.storeSync.RunExclusions(ctx) }) // The next call can wait for one.
	n.addresses.loadAddresses(ctx)
	return n, nil
}

// GetTreeStore returns the result of Dependencies.NewTreeStore through which the node's snapshots must be read.
func (n *Node) GetTreeStore() TreeStore { return n.trees }

// Run opens one journal after another. When ctx ends, it hands its ranges to other nodes and returns.
func (n *Node) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.diagnostics.StartProbes(ctx, n.configStore.WaitForQuorum, n.probeObjectStore, n.probeStoreWrite)
	n.maintenance.Start(ctx)
	for ctx.Err() == nil {
		if err := n.runIncarnation(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runIncarnation opens a journal, and serves until it is sealed, the node changes its group, or ctx ends.
func (n *Node) runIncarnation(ctx context.Context) error {
	journal, err := n.createJournal(ctx)
	if err != nil {
		return err
	}
	slog.Info("opened a journal", "journal", journal.ID, "group", journal.Group)
	current := n.startIncarnation(journal)
	defer current.stop()
	// A node that could not flush keeps reporting that until it has confirmed the store, so other nodes get the ranges.
	if previous := n.current.Load(); previous != nil {
		_, flushError := previous.flushHealth.GetFailure()
		current.flushHealth.RecordResult(flushError)
	}
	n.current.Store(current)
	n.scheduler.Go(func() { n.addresses.recordAddresses(current.ctx) })
	getLastState, stopTracking := current.trackJournal()
	defer stopTracking()

	var storeError error
	isStoreWrong := task.NewSignal()
	n.scheduler.Go(func() {
		storeError = current.confirmObjectStore()
		if storeError != nil {
			isStoreWrong.Notify()
		}
	})
	const wrongStore, stopping, changingGroup, sealed = 0, 1, 2, 3
	switch n.scheduler.Select(task.Channels{
		wrongStore: isStoreWrong, stopping: ctx.Done(), changingGroup: current.nextGroup.IsFull, sealed: current.ctx.Done(),
	}) {
	case wrongStore:
		return storeError // Other nodes replay what this one has acknowledged.
	case stopping:
		if !errors.Is(context.Cause(ctx), configstore.ErrReplaced) { // No handoff can commit then.
			current.drain()
			defer func() { n.saveFlushes(current, current.getFlushRevision(), lastCheckpointTimeout) }()
		}
		if n.finishRequests != nil {
			n.finishRequests(ctx)
		}
	case changingGroup:
		n.leaveGroup(ctx, current)
	case sealed:
		slog.Warn("the journal was sealed; rejoining without ranges", "journal", journal.ID)
		n.waitBeforeRejoining(ctx, journal.ID)
		if last := getLastState(); last != nil {
			n.next.Draining, n.announcedState = last.Journals[journal.ID].Draining, last
		}
	}
	return nil
}

// waitBeforeRejoining leaves the config store to the takeover of the journal sealed, unless no other node can take over.
func (n *Node) waitBeforeRejoining(ctx context.Context, sealed cluster.JournalID) {
	ctx, cancel := n.scheduler.WithTimeout(ctx, rejoinBackoff.DrawDelay(n.scheduler.Random(), 1))
	defer cancel()
	isOther := func(journal *cluster.Journal) bool { return journal.ID != sealed }
	_, _ = n.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return !slices.ContainsFunc(state.ListOpenJournals(), isOther) })
}

// leaveGroup drains an incarnation that was asked to change its group.
func (n *Node) leaveGroup(ctx context.Context, current *incarnation) {
	record := n.configStore.Snapshot().Journals[current.journal.ID]
	n.next = cluster.Journal{Group: current.nextGroup.Take(), Draining: record != nil && record.Draining}
	if !n.next.Draining {
		n.supersededJournal.Store(uint64(current.journal.ID))
	}
	current.drain()
	if n.configStore.Snapshot().OwnsRanges(current.journal.ID) {
		_ = n.configStore.ProbeCommit(ctx) // The node serves the remaining ranges until their takeover is possible.
	}
}

// createJournal retries until ctx ends.
func (n *Node) createJournal(ctx context.Context) (*cluster.Journal, error) {
	for attempt := 1; ctx.Err() == nil; attempt++ {
		journal, err := n.tryCreateJournal(ctx)
		if err == nil {
			n.next = cluster.Journal{}
			return journal, nil
		}
		if attempt > 1 && ctx.Err() == nil { // The first failure is usually a conflict with another server's transaction.
			slog.Warn("cannot open a journal; retrying", "attempt", attempt, "error", err)
			n.scheduler.Sleep(ctx, journalBackoff.DrawDelay(n.scheduler.Random(), attempt-1))
		}
	}
	return nil, ctx.Err()
}

func (n *Node) tryCreateJournal(ctx context.Context) (*cluster.Journal, error) {
	id := cluster.JournalID(max(n.scheduler.Random().Uint64(), 1))
	journal := cluster.Journal{ID: id, Node: n.config.Name, Address: n.config.Address, Draining: n.next.Draining}
	rank := n.readRank(ctx)
	runningGroup := n.findRunningGroup(ctx, rank)
	state, err := n.configStore.WaitUntil(ctx, func(state *cluster.State) bool {
		journal.Group = n.chooseGroup(state, rank, runningGroup)
		return n.mayJoinGroup(state, journal.Group)
	})
	if err != nil {
		return nil, err
	}
	if err := n.announceGroup(ctx, state, journal.Group); err != nil {
		n.next.Group = n.findAnnouncedGroup(ctx, state)
		return nil, err
	}
	n.announcedGroup, n.announcedState = journal.Group, state
	journal.Location, journal.NonVoters = n.config.Location, state.GetExcludedMembers(journal.Group)
	n.configStore.SetOwner(id)
	if err := n.configStore.Commit(ctx, state, []cluster.Step{{Journal: &journal}}); err != nil {
		return nil, err
	}
	// If a retry found the journal already created, the mirror may not show it yet.
	ctx, cancel := n.scheduler.WithTimeout(ctx, journalVisibilityTimeout)
	defer cancel()
	state, err = n.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.Journals[id] != nil })
	if err != nil {
		return nil, err
	}
	return state.Journals[id], nil
}

func (n *Node) chooseGroup(state *cluster.State, rank placement.Rank, runningGroup string) string {
	switch {
	case n.config.JournalGroup != "":
		return n.config.JournalGroup
	case n.mayJoinGroup(state, n.next.Group):
		return n.next.Group
	case state.IsGroupAvailable(n.getPreviousGroup()):
		return n.getPreviousGroup()
	case state.IsGroupAvailable(runningGroup):
		return runningGroup
	default:
		return placement.ChooseGroup(state, state.ListAvailableGroups(), rank)
	}
}

// ServeWrites serves the write stream of a producer, until it fails, a write is refused,
// the node's journal is closed, or ctx ends. The caller must then close stream.
func (n *Node) ServeWrites(ctx context.Context, stream transport.Stream, authorizer ingest.Authorizer) {
	inc, err := n.getIncarnation()
	if err != nil {
		return
	}
	cancelClose := n.scheduler.AfterDone(ctx, stream.Close)
	defer cancelClose()
	inc.ingest.Serve(inc.ctx, stream, authorizer)
}

// ServeLoop serves a stream that the node has opened to itself. The caller must then close stream.
func (n *Node) ServeLoop(stream transport.Stream) {
	if inc, err := n.getIncarnation(); err == nil {
		inc.health.ServeLoop(stream)
	}
}

// ServeChannels is multiplex.Server.Serve for the stream of an aggregator. serve passes a channel to ServeWrites.
func (n *Node) ServeChannels(stream transport.Stream, serve func(*multiplex.Channel, *pb.ChannelCaller)) {
	n.channels.Serve(stream, serve)
}

// getIncarnation returns the incarnation that is running.
func (n *Node) getIncarnation() (*incarnation, error) {
	if current := n.current.Load(); current != nil && current.ctx.Err() == nil {
		return current, nil
	}
	return nil, series.Errorf(series.CodeNotOwner, "node %s has no open journal", n.config.Name)
}

// getWriterOf returns the running incarnation if it writes the journal id.
func (n *Node) getWriterOf(id cluster.JournalID) (*incarnation, error) {
	inc, err := n.getIncarnation()
	if err == nil && id != inc.journal.ID {
		return nil, series.Errorf(series.CodeNotOwner, "node %s writes journal %v, not %v", n.config.Name, inc.journal.ID, id)
	}
	return inc, err
}

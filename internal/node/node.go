// Package node is the storage node role. A node owns ranges: it journals their
// writes, buffers them, flushes them to tree storage, replays the slices that
// it inherits, and supplies snapshots to queries. It stores nothing locally.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/clusterstatus"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/gc"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/peer"
	"github.com/phasordb/phasordb/internal/placement"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/internal/web"
	"github.com/phasordb/phasordb/series"
)

// Config describes a node.
type Config struct {
	Name    string
	Objects objectstore.Store
	// JournalGroup is empty to choose the least used group.
	JournalGroup  string
	FlushInterval time.Duration
	// The journal quota causes no flush while less than FlushQuotaPercent of it is used.
	FlushQuotaPercent int
	// A flush starts at half of BufferLimitBytes, and writes are refused at the limit.
	BufferLimitBytes int64
	CacheBytes       int64
}

// node is what outlives an incarnation.
type node struct {
	*server.Environment
	config      Config
	objects     gatedStore
	trees       *tree.Store
	pins        *gc.Tracker
	relocations chan []string // The objects that the collector asks to compact.
	sliceReader *group.SliceReader
	current     atomic.Pointer[incarnation]
	// next holds the group and the drain flag that a change of group gives the next journal.
	next cluster.Journal
	// supersededJournal is the last journal that was drained only for a change of group.
	supersededJournal atomic.Uint64
	diagnostics       diagnostics
}

// Run runs a node. When ctx ends, it hands its ranges to other nodes and returns.
func Run(ctx context.Context, env *server.Environment, config Config) error {
	if err := env.Config.Load(ctx); err != nil {
		return err
	}
	n := &node{Environment: env, config: config, pins: gc.NewTracker(env.Config.Snapshot), relocations: make(chan []string, 1),
		sliceReader: group.NewSliceReader(group.Client{Scheduler: task.System, Network: peer.NewNetwork(env.Dialer)})}
	n.objects = gatedStore{config.Objects, n.getIncarnation}
	n.trees = tree.NewStore(n.pins.GuardReads(n.objects, env.Config.ReadState), config.CacheBytes)
	if err := n.checkObjectStore(ctx); err != nil {
		return err
	}
	options, publicOptions := transport.HandlerOptions(), transport.PublicHandlerOptions()
	env.Mux.Handle(transport.WritePath, transport.FramedHandler(n.serveWrites))
	env.Mux.Handle(pbconnect.NewRoutingServiceHandler(routingService{env.Config}, publicOptions))
	env.Mux.Handle(pbconnect.NewNodeServiceHandler(controlService{n}, options))
	env.Mux.Handle(pbconnect.NewStorageServiceHandler(storageService{n}, options))
	env.Mux.Handle(pbconnect.NewQueryServiceHandler(query.NewService(snapshotSource{n}, n.trees), publicOptions))
	statusService := clusterstatus.NewService(clusterstatus.Dependencies{
		Scheduler: task.System, Network: peer.NewNetwork(env.Dialer), ConfigStore: env.Config, CheckHealth: env.Dialer.CheckHealth,
	}, config.Name)
	env.Mux.Handle(pbconnect.NewStatusServiceHandler(statusService, publicOptions))

	if err := n.checkAdvertisedAddress(ctx); err != nil {
		return fmt.Errorf("reach this node at its advertised address: %w", err)
	}
	api := &lazyAPI{connect: n.connectToSelf}
	defer api.close()
	env.Mux.Handle("/", api)
	web.Register(env.Mux)
	env.ExportMetrics(n.collectMetrics)
	env.SetHealthCheck(n.checkIsolation)
	env.SetReady()
	stopRegistration := n.startRegistration(ctx)
	defer stopRegistration()
	n.startProbes(ctx)
	go n.runRelocations(ctx)
	go n.runRetention(ctx)

	for ctx.Err() == nil {
		if err := n.runIncarnation(ctx); err != nil {
			return err
		}
	}
	return nil
}

// connectToSelf returns a client of the cluster.
func (n *node) connectToSelf(ctx context.Context) (*client.Client, error) {
	return client.Connect(ctx, n.Dialer.URL(n.Address), client.Options{TLS: n.Dialer.TLSConfig()})
}

// checkAdvertisedAddress waits for a network that is not up yet, as the connections to the other servers do.
func (n *node) checkAdvertisedAddress(ctx context.Context) error {
	for {
		self, err := n.connectToSelf(ctx)
		if err == nil {
			self.Close()
		}
		if !series.HasCode(err, series.CodeUnavailable) {
			return err
		}
		if slog.Error("cannot reach this node at its advertised address; retrying", "error", err); !clock.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// runIncarnation opens a journal, and serves until it is sealed or ctx ends.
func (n *node) runIncarnation(ctx context.Context) error {
	journal, err := n.createJournal(ctx)
	if err != nil {
		return err
	}
	slog.Info("opened a journal", "journal", journal.ID, "group", journal.Group)
	current := startIncarnation(n, journal)
	defer current.stop()
	n.current.Store(current)
	wrongStore := make(chan error, 1)
	go func() {
		if err := current.confirmObjectStore(); err != nil {
			wrongStore <- err
		}
	}()
	select {
	case err := <-wrongStore:
		return err // Other nodes replay what this one has acknowledged.
	case <-ctx.Done():
		if !errors.Is(context.Cause(ctx), configstore.ErrReplaced) { // No handoff can commit then.
			current.drain()
		}
		n.FinishRequests(ctx) // The last node of a cluster still serves its ranges.
	case group := <-current.nextGroup:
		record := n.Config.Snapshot().Journals[journal.ID]
		n.next = cluster.Journal{Group: group, Draining: record != nil && record.Draining}
		if !n.next.Draining {
			n.supersededJournal.Store(uint64(journal.ID))
		}
		current.drain()
	case <-current.ctx.Done():
		slog.Warn("the journal was sealed; rejoining without ranges", "journal", journal.ID)
		if _, err := current.flushHealth.getFailure(); err != nil {
			n.waitForObjectStore(ctx)
		}
	}
	return nil
}

func (n *node) createJournal(ctx context.Context) (*cluster.Journal, error) {
	defer func() { n.next = cluster.Journal{} }()
	for ctx.Err() == nil {
		journal := cluster.Journal{ID: cluster.JournalID(max(rand.Uint64(), 1)), Node: n.config.Name, Address: n.Address, Draining: n.next.Draining}
		state, err := n.Config.WaitUntil(ctx, func(state *cluster.State) bool {
			if journal.Group = cmp.Or(n.config.JournalGroup, n.next.Group); n.config.JournalGroup == "" && !state.IsGroupAvailable(journal.Group) {
				journal.Group = placement.ChooseGroup(state, rand.Int())
			}
			return state.IsGroupAvailable(journal.Group)
		})
		if err == nil {
			err = n.announceGroup(ctx, state, journal.Group)
		}
		if err == nil {
			err = n.Config.Commit(ctx, state, []cluster.Step{{Journal: &journal}})
		}
		if err == nil {
			// If a retry found the journal already created, the mirror may not show it yet.
			waitContext, cancel := context.WithTimeout(ctx, time.Second)
			state, err = n.Config.WaitUntil(waitContext, func(state *cluster.State) bool { return state.Journals[journal.ID] != nil })
			cancel()
		}
		if err == nil {
			return state.Journals[journal.ID], nil
		}
	}
	return nil, ctx.Err()
}

// getIncarnation returns the incarnation that is running.
func (n *node) getIncarnation() (*incarnation, error) {
	if current := n.current.Load(); current != nil && current.ctx.Err() == nil {
		return current, nil
	}
	return nil, series.Errorf(series.CodeNotOwner, "node %s has no open journal", n.config.Name)
}

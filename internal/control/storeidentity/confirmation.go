package storeidentity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// queriedPeerCount is the number of nodes that a node asks, unless it has the oldest journal.
const queriedPeerCount = 3

// peerCheckTimeout bounds the check of the contents for another node, beside the time for the ranges.
const peerCheckTimeout = 5 * time.Second

// ErrUnconfirmed means that the object store works, but the other nodes cannot confirm it yet.
var ErrUnconfirmed = errors.New("no other node has confirmed the object store yet")

// ErrUnreadableContents marks the failure of the oldest node's check of the contents, which follows a successful write.
var ErrUnreadableContents = errors.New("cannot check the contents of the object store")

// SilentPeersError is an ErrUnconfirmed that names the journals whose nodes did not answer.
type SilentPeersError struct {
	Journals []cluster.JournalID
	// cause describes the last of them.
	cause error
}

func (e *SilentPeersError) Error() string { return e.cause.Error() }

func (e *SilentPeersError) Unwrap() error { return e.cause }

// Confirmation is what the writer of one journal knows about its object store.
//
// A node is confirmed by a confirmed node that finds its probe. If all others answer
// that they are not confirmed, the node with the oldest open journal checks the
// contents of its store and confirms itself. Each of them has by then seen the seals
// of the older journals, and so ignores a late answer from their writers.
type Confirmation struct {
	dependencies Dependencies
	journal      cluster.JournalID
	// previousLocations has the digests of the locations from which the store has just moved.
	previousLocations  []string
	moves              map[*storeset.Member]*moveCheck
	isCheckingContents atomic.Bool

	mutex       sync.Mutex
	isConfirmed bool
}

// NewConfirmation returns an unconfirmed Confirmation. journal is zero for a node that has none yet.
func NewConfirmation(dependencies Dependencies, journal cluster.JournalID) *Confirmation {
	return &Confirmation{dependencies: dependencies, journal: journal, moves: map[*storeset.Member]*moveCheck{}}
}

// IsCheckingContents reports whether all other nodes have answered the running attempt.
func (c *Confirmation) IsCheckingContents() bool { return c.isCheckingContents.Load() }

// Answer is the reply to a FindProbe request. The caller must first wait until the
// config store's snapshot shows request.OldestJournal as the oldest open journal.
func (c *Confirmation) Answer(ctx context.Context, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	if request.ChecksContents {
		ctx, cancel := c.dependencies.Scheduler.WithTimeout(ctx, c.getPeerCheckTimeout())
		defer cancel()
		return &pb.FindProbeResponse{HasUnreadableContents: CheckContents(ctx, c.dependencies) != nil}, nil
	}
	c.mutex.Lock()
	isConfirmed := c.isConfirmed
	c.mutex.Unlock()
	if !isConfirmed {
		return &pb.FindProbeResponse{}, nil
	}
	isFound, err := c.findProbe(ctx, Probe(request.Probe), request.Stores)
	return &pb.FindProbeResponse{IsConfirmed: true, IsFound: isFound}, err
}

// findProbe reports whether probe is in each of the named stores that has not left. Without names, any synchronized store counts.
func (c *Confirmation) findProbe(ctx context.Context, probe Probe, storeNames []string) (bool, error) {
	stores := slices.DeleteFunc(c.dependencies.Stores.SelectStores(cluster.StoreSynchronized, cluster.StoreJoining), func(store cluster.Store) bool {
		return !slices.Contains(storeNames, store.Name)
	})
	if len(stores) == 0 {
		return probe.IsIn(ctx, c.dependencies.Stores)
	}
	err := c.dependencies.Stores.CallEach(ctx, stores, func(ctx context.Context, member *storeset.Member) error {
		isFound, err := probe.IsIn(ctx, member)
		if err == nil && !isFound {
			return objectstore.ErrNotFound
		}
		return err
	})
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// Attempt returns nil once the object store is confirmed. timeout bounds the requests whose number does not depend on the ranges.
func (c *Confirmation) Attempt(parent context.Context, timeout time.Duration) error {
	ctx, cancel := c.dependencies.Scheduler.WithTimeout(parent, timeout)
	defer cancel()
	state := c.dependencies.ConfigStore.Snapshot()
	// A finalization requires confirmed nodes, so it cannot end the rollback of a cluster whose store holds no chain.
	if !state.Permits(cluster.FormatVersion5) {
		if err := c.dependencies.Stores.CheckConditionalPut(ctx); err != nil {
			return err
		}
	}
	// A probe is in every store, so it cannot show that the node's flags have exchanged two of them.
	if len(state.Stores.Select(cluster.StoreSynchronized, cluster.StoreJoining)) > 1 {
		if err := CheckAnyStore(ctx, c.dependencies.Stores, c.requireMembership); err != nil {
			return err
		}
	}
	isOldest := state.IsOldestOpen(c.journal)
	confirmedBy, err := c.findConfirmedPeer(ctx, c.choosePeers(state, isOldest), isOldest)
	var previousLocations []string
	switch {
	case confirmedBy != 0:
	case err == nil && isOldest:
		confirmedBy = c.journal
		c.isCheckingContents.Store(true)
		defer c.isCheckingContents.Store(false)
		// All flushes wait for this check, which reads every range, and whose progress a timeout discards.
		ctx, cancel := c.dependencies.Scheduler.WithTimeout(parent, timeout+state.GetCheckpointDelay())
		defer cancel()
		if err := CheckContents(ctx, c.dependencies); errors.Is(err, ErrWrongStore) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrUnreadableContents, err)
		}
		if previousLocations, err = c.checkMovedStore(ctx); err != nil {
			return err
		}
	default:
		return cmp.Or(err, ErrUnconfirmed)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.dependencies.ConfigStore.Snapshot().IsOpen(confirmedBy) {
		return fmt.Errorf("%w: journal %v was sealed meanwhile", ErrUnconfirmed, confirmedBy)
	}
	c.isConfirmed, c.previousLocations = true, previousLocations
	return nil
}

func (c *Confirmation) getPeerCheckTimeout() time.Duration {
	return peerCheckTimeout + c.dependencies.ConfigStore.Snapshot().GetCheckpointDelay()
}

// IsUnreadableForPeer reports whether a random other node also fails with ErrUnreadableContents. One of an earlier release never does.
func (c *Confirmation) IsUnreadableForPeer(ctx context.Context) bool {
	peers := c.choosePeers(c.dependencies.ConfigStore.Snapshot(), true)
	if len(peers) == 0 {
		return false
	}
	peer := peers[c.dependencies.Scheduler.Random().IntN(len(peers))]
	ctx, cancel := c.dependencies.Scheduler.WithTimeout(ctx, 2*c.getPeerCheckTimeout())
	defer cancel()
	response, _ := c.dependencies.Network.Node(peer.Address).FindProbe(ctx, &pb.FindProbeRequest{Journal: uint64(peer.ID), ChecksContents: true})
	return response.GetHasUnreadableContents()
}

// requireMembership returns ErrWrongStore unless member is the store that the cluster lists under its name.
func (c *Confirmation) requireMembership(ctx context.Context, member *storeset.Member) error {
	state := c.dependencies.ConfigStore.Snapshot()
	store, _ := state.Stores.FindStore(member.Name)
	isMember, err := member.HasMembership(ctx, state, store.JoinNumber)
	if err == nil && !isMember {
		return fmt.Errorf("%w: the store of site %q is empty, or is that of another site; check each SITE=URL of --object-store", ErrWrongStore, member.Name)
	}
	return err
}

// HasRoot reports whether the object store has root. Unlike Attempt, it needs no write and no other node.
func (c *Confirmation) HasRoot(ctx context.Context, root []byte) bool {
	return c.dependencies.NewPresenceCheck(c.dependencies.Stores).CheckRoot(ctx, root) == nil
}

// choosePeers returns all other open journals for the oldest one. Any other gets the oldest and a random few.
func (c *Confirmation) choosePeers(state *cluster.State, isOldest bool) []*cluster.Journal {
	isOwn := func(journal *cluster.Journal) bool { return journal.ID == c.journal }
	peers := slices.DeleteFunc(state.ListOpenJournals(), isOwn)
	if isOldest || len(peers) <= queriedPeerCount {
		return peers
	}
	younger := peers[1:]
	swap := func(a, b int) { younger[a], younger[b] = younger[b], younger[a] }
	c.dependencies.Scheduler.Random().Shuffle(len(younger), swap)
	return peers[:queriedPeerCount]
}

// findConfirmedPeer returns the first of peers that is confirmed and uses the same store.
// It returns zero and no error if all of them answer that they are not confirmed.
func (c *Confirmation) findConfirmedPeer(ctx context.Context, peers []*cluster.Journal, isOldest bool) (cluster.JournalID, error) {
	if len(peers) == 0 {
		return 0, nil
	}
	// A store that begins to join later is compared on all nodes with an open journal.
	stores := c.dependencies.ConfigStore.Snapshot().Stores.Select(cluster.StoreSynchronized, cluster.StoreJoining)
	probe, err := WriteProbe(ctx, c.dependencies.Scheduler, c.dependencies.Stores)
	if err != nil {
		return 0, err
	}
	var storeNames []string
	for _, store := range stores {
		if !c.dependencies.ConfigStore.Snapshot().Stores.HasLeft(store) {
			storeNames = append(storeNames, store.Name)
		}
	}
	defer probe.Delete(ctx, c.dependencies.Stores)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		response *pb.FindProbeResponse
		err      error
	}
	calls := task.StartCalls(c.dependencies.Scheduler, len(peers), func(index int) result {
		request := &pb.FindProbeRequest{Journal: uint64(peers[index].ID), Probe: uint64(probe), Stores: storeNames}
		if isOldest {
			request.OldestJournal = uint64(c.journal)
		}
		response, err := c.dependencies.Network.Node(peers[index].Address).FindProbe(callContext, request)
		return result{response, err}
	})
	var failure SilentPeersError
	for range peers {
		index, next := calls.Next()
		peer := peers[index]
		switch {
		case next.err != nil:
			failure.Journals = append(failure.Journals, peer.ID)
			failure.cause = fmt.Errorf("%w: ask node %s: %w", ErrUnconfirmed, peer.Node, next.err)
		case next.response.IsFound:
			return peer.ID, nil
		case next.response.IsConfirmed:
			return 0, c.explainMissingProbe(ctx, probe, storeNames, peer)
		}
	}
	if failure.cause != nil {
		return 0, &failure
	}
	return 0, nil
}

func (c *Confirmation) explainMissingProbe(ctx context.Context, probe Probe, storeNames []string, peer *cluster.Journal) error {
	isStored, err := c.findProbe(ctx, probe, storeNames)
	if err != nil {
		return err
	}
	if !isStored {
		return fmt.Errorf("%w: the probe was collected before node %s read it", ErrUnconfirmed, peer.Node)
	}
	return fmt.Errorf("%w: node %s does not see an object that this node has written, so it may be a copy; "+
		"check --object-store, and stop all nodes before you move to a copy", ErrWrongStore, peer.Node)
}

package storeidentity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// witnessCount is the number of nodes that a node asks, unless it has the oldest journal.
const witnessCount = 3

// ErrNoWitness means that the object store works, but the other nodes cannot confirm it yet.
var ErrNoWitness = errors.New("no other node has confirmed the object store yet")

// Confirmation is what the writer of one journal knows about its object store.
//
// A node is confirmed by a confirmed node that finds its probe. If all others answer
// that they are not confirmed, the node with the oldest open journal checks the
// contents of its store and confirms itself. Each of them has by then seen the seals
// of the older journals, and so ignores a late answer from their writers.
type Confirmation struct {
	journal   cluster.JournalID
	config    ConfigStore
	objects   objectstore.Store
	findProbe ProbeFinder

	mutex       sync.Mutex
	isConfirmed bool
}

// NewConfirmation returns an unconfirmed Confirmation. journal is zero for a node that has none yet.
func NewConfirmation(journal cluster.JournalID, config ConfigStore, objects objectstore.Store, findProbe ProbeFinder) *Confirmation {
	return &Confirmation{journal: journal, config: config, objects: objects, findProbe: findProbe}
}

// Answer is the reply to a FindProbe request. The caller must first wait until the
// config store's snapshot shows request.OldestJournal as the oldest open journal.
func (c *Confirmation) Answer(ctx context.Context, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	c.mutex.Lock()
	isConfirmed := c.isConfirmed
	c.mutex.Unlock()
	if !isConfirmed {
		return &pb.FindProbeResponse{}, nil
	}
	isFound, err := Probe(request.Probe).IsIn(ctx, c.objects)
	return &pb.FindProbeResponse{IsConfirmed: true, IsFound: isFound}, err
}

// Attempt returns nil once the object store is confirmed.
func (c *Confirmation) Attempt(ctx context.Context) error {
	state := c.config.Snapshot()
	isOldest := state.IsOldestOpen(c.journal)
	witness, err := c.findWitness(ctx, c.choosePeers(state, isOldest), isOldest)
	switch {
	case witness != 0:
	case err == nil && isOldest, connect.CodeOf(err) == connect.CodeUnimplemented: // The latter, during an upgrade from the first release.
		witness = c.journal
		if err := CheckContents(ctx, c.config, c.objects); err != nil {
			return err
		}
	default:
		return cmp.Or(err, ErrNoWitness)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.config.Snapshot().IsOpen(witness) {
		return fmt.Errorf("%w: journal %v was sealed meanwhile", ErrNoWitness, witness)
	}
	c.isConfirmed = true
	return nil
}

// choosePeers returns all other open journals for the oldest one. Any other gets the oldest and a random few.
func (c *Confirmation) choosePeers(state *cluster.State, isOldest bool) []*cluster.Journal {
	peers := slices.DeleteFunc(state.ListJournals(), func(journal *cluster.Journal) bool {
		return journal.ID == c.journal || journal.State != cluster.Open
	})
	if isOldest || len(peers) <= witnessCount {
		return peers
	}
	younger := peers[1:]
	rand.Shuffle(len(younger), func(a, b int) { younger[a], younger[b] = younger[b], younger[a] })
	return peers[:witnessCount]
}

// findWitness returns the first of peers that is confirmed and uses the same store.
// It returns zero and no error if all of them answer that they are not confirmed.
func (c *Confirmation) findWitness(ctx context.Context, peers []*cluster.Journal, isOldest bool) (cluster.JournalID, error) {
	if len(peers) == 0 {
		return 0, nil
	}
	probe, err := WriteProbe(ctx, c.objects)
	if err != nil {
		return 0, err
	}
	defer probe.Delete(ctx, c.objects)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		peer     *cluster.Journal
		response *pb.FindProbeResponse
		err      error
	}
	answers := make(chan answer, len(peers))
	for _, peer := range peers {
		request := &pb.FindProbeRequest{Journal: uint64(peer.ID), Probe: uint64(probe)}
		if isOldest {
			request.OldestJournal = uint64(c.journal)
		}
		go func() {
			response, err := c.findProbe(callContext, peer.Address, request)
			answers <- answer{peer, response, err}
		}()
	}
	var failure error
	for range peers {
		next := <-answers
		switch {
		case next.err != nil:
			failure = fmt.Errorf("%w: ask node %s: %w", ErrNoWitness, next.peer.Node, next.err)
		case next.response.IsFound:
			return next.peer.ID, nil
		case next.response.IsConfirmed:
			return 0, c.explainMissingProbe(ctx, probe, next.peer)
		}
	}
	return 0, failure
}

func (c *Confirmation) explainMissingProbe(ctx context.Context, probe Probe, peer *cluster.Journal) error {
	isStored, err := probe.IsIn(ctx, c.objects)
	if err != nil {
		return err
	}
	if !isStored {
		return fmt.Errorf("%w: the probe was collected before node %s read it", ErrNoWitness, peer.Node)
	}
	return fmt.Errorf("%w: node %s does not see an object that this node has written, so it may be a copy; "+
		"check --object-store, and stop all nodes before you move to a copy", ErrWrongStore, peer.Node)
}

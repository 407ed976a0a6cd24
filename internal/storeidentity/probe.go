package storeidentity

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/transport"
)

// ProbePrefix starts the names of the objects that test a store. They may be deleted at any time.
const ProbePrefix = "probe/"

// Probe is the random ID of a new object. No earlier copy of the store has that object.
type Probe uint64

func (p Probe) formatName() string { return fmt.Sprintf("%s%016x", ProbePrefix, uint64(p)) }

// WriteProbe stores a new probe.
func WriteProbe(ctx context.Context, objects objectstore.Store) (Probe, error) {
	probe := Probe(rand.Uint64())
	return probe, objects.Put(ctx, probe.formatName(), []byte{0})
}

// IsIn reports whether objects has the probe.
func (p Probe) IsIn(ctx context.Context, objects objectstore.Store) (bool, error) {
	_, err := objects.ReadAt(ctx, p.formatName(), 0, 1)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// Delete removes the probe. If that fails, the garbage collector does.
func (p Probe) Delete(ctx context.Context, objects objectstore.Store) {
	_ = objects.Delete(ctx, []string{p.formatName()})
}

// ProbeFinder sends request to the node at address.
type ProbeFinder func(ctx context.Context, address string, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error)

// NewProbeFinder returns a ProbeFinder that uses the network.
func NewProbeFinder(dialer *transport.Dialer) ProbeFinder {
	return func(ctx context.Context, address string, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
		return transport.NewClient(dialer, address, pbconnect.NewStorageServiceClient).FindProbe(ctx, request)
	}
}

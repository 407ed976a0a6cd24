package storeidentity

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// ProbePrefix starts the names of the objects that test a store. They may be deleted at any time.
const ProbePrefix = "probe/"

// Probe is the random ID of a new object. No earlier copy of the store has that object.
type Probe uint64

func (p Probe) formatName() string { return fmt.Sprintf("%s%016x", ProbePrefix, uint64(p)) }

// WriteProbe stores a new probe.
func WriteProbe(ctx context.Context, scheduler task.Scheduler, objects objectstore.Store) (Probe, error) {
	return WriteLargeProbe(ctx, scheduler, objects, 1)
}

// WriteLargeProbe stores a new probe of byteCount bytes.
func WriteLargeProbe(ctx context.Context, scheduler task.Scheduler, objects objectstore.Store, byteCount int) (Probe, error) {
	probe := Probe(scheduler.Random().Uint64())
	return probe, objects.Put(ctx, probe.formatName(), make([]byte, byteCount))
}

// IsIn reports whether objects has the probe.
func (p Probe) IsIn(ctx context.Context, objects objectstore.Store) (bool, error) {
	return objectstore.HasObject(ctx, objects, p.formatName())
}

// Delete removes the probe. If that fails, the garbage collector does.
func (p Probe) Delete(ctx context.Context, objects objectstore.Store) {
	_ = objects.Delete(ctx, []string{p.formatName()})
}

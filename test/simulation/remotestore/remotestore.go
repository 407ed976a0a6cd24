// Package remotestore is an object store whose requests take virtual time and can fail.
// A request takes effect when it arrives, even if its caller has abandoned it or has ended.
package remotestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// ErrUnavailable is the injected failure. The request may have taken effect.
var ErrUnavailable = errors.New("injected failure of the object store")

// Bucket holds the objects.
type Bucket struct {
	// Objects gives access without delays and failures.
	Objects *memory.Store
	// OnDelete, unless nil, is called after each deletion by a client.
	OnDelete func(names []string)
	// OnRead, unless nil, is called when a read arrives.
	OnRead func(name string, offset int64, length int)
	// RefusedPrefix, unless empty, makes each put of a name with that prefix fail.
	RefusedPrefix string
	// MaxUploadBytes, unless 0, makes each larger put fail, as in a store that is nearly full.
	MaxUploadBytes int
	// IsUnreadable has the objects whose reads fail until a client puts them again.
	IsUnreadable map[string]bool
}

// NewBucket returns an empty bucket.
func NewBucket() *Bucket { return &Bucket{Objects: memory.New()} }

// ListObjects returns the objects with a prefix, in the order of their names.
func (b *Bucket) ListObjects(prefix string) (infos []objectstore.ObjectInfo) {
	for info, err := range b.Objects.List(context.Background(), prefix) {
		if err != nil {
			panic(err) // Only the context could make it fail.
		}
		infos = append(infos, info)
	}
	return infos
}

// Clone returns an independent copy of the objects.
func (b *Bucket) Clone() *Bucket {
	ctx, clone := context.Background(), NewBucket()
	for _, info := range b.ListObjects("") {
		// A listed object is readable, and has a valid name.
		data, _ := b.Objects.ReadAt(ctx, info.Name, 0, int(info.Size))
		_ = clone.Objects.Put(ctx, info.Name, data)
	}
	return clone
}

// Empty deletes every object, as the replacement of the server does.
func (b *Bucket) Empty() { b.Objects = memory.New() }

// Conditions degrade a Route.
type Conditions struct {
	// MaxDelay bounds the random delay that is added to each request.
	MaxDelay           time.Duration
	FailureProbability float64
}

// Route is the way from one host to the object store.
type Route struct {
	loop          *virtual.Loop
	drawLatency   func() time.Duration
	conditions    Conditions
	degradedUntil time.Duration
	outages       map[*Bucket]outage
}

type outage struct {
	end      time.Duration
	isSilent bool
}

// NewRoute returns a route on which a request and its response each take drawLatency.
func NewRoute(loop *virtual.Loop, drawLatency func() time.Duration) *Route {
	return &Route{loop: loop, drawLatency: drawLatency, outages: map[*Bucket]outage{}}
}

// Degrade applies conditions for duration, instead of any earlier ones.
func (r *Route) Degrade(conditions Conditions, duration time.Duration) {
	r.conditions, r.degradedUntil = conditions, r.loop.Now()+duration
}

// Interrupt fails each request to bucket for duration, or with isSilent, delays it until then. It replaces an earlier interruption.
func (r *Route) Interrupt(bucket *Bucket, duration time.Duration, isSilent bool) {
	r.outages[bucket] = outage{r.loop.Now() + duration, isSilent}
}

// Connect returns the store for the tasks of process.
func (r *Route) Connect(process *virtual.Process, bucket *Bucket) objectstore.Store {
	return client{r, process, bucket}
}

type client struct {
	route   *Route
	process *virtual.Process
	bucket  *Bucket
}

// maxUploadTime is added to the latency of Put.
const maxUploadTime = 10 * time.Millisecond

// sendRequest calls perform when the request arrives, which takes delay longer than the route's latency.
func (c client) sendRequest(ctx context.Context, delay time.Duration, perform func(context.Context) error) error {
	if ctx.Err() != nil || c.process.IsDead() {
		return cmp.Or(ctx.Err(), ErrUnavailable)
	}
	loop := c.route.loop
	var result error
	if loop.Now() < c.route.degradedUntil {
		delay += loop.DrawDuration(0, c.route.conditions.MaxDelay)
		if loop.DrawChance(c.route.conditions.FailureProbability) {
			result = ErrUnavailable
		}
	}
	if current := c.route.outages[c.bucket]; loop.Now() < current.end && current.isSilent {
		delay += current.end - loop.Now()
	} else if loop.Now() < current.end {
		result, perform = ErrUnavailable, func(context.Context) error { return nil }
	}
	hasResponse := task.NewSignal()
	loop.Schedule(delay+c.route.drawLatency(), func() {
		if result == nil {
			result = perform(context.Background())
		} else if losesOnlyResponse := loop.DrawChance(0.3); losesOnlyResponse {
			_ = perform(context.Background())
		}
		loop.Schedule(c.route.drawLatency(), func() {
			hasResponse.Notify()
			c.process.Wake()
		})
	})
	if !c.process.GetScheduler().Wait(ctx, hasResponse) {
		return ctx.Err()
	}
	return result
}

func (c client) Put(ctx context.Context, name string, data []byte) error {
	return c.sendUpload(ctx, name, data, c.bucket.Objects.Put)
}

func (c client) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return c.sendUpload(ctx, name, data, c.bucket.Objects.PutIfAbsent)
}

func (c client) sendUpload(ctx context.Context, name string, data []byte, put func(context.Context, string, []byte) error) error {
	data = bytes.Clone(data)
	uploadTime := c.route.loop.DrawDuration(0, maxUploadTime)
	return c.sendRequest(ctx, uploadTime, func(ctx context.Context) error {
		if prefix := c.bucket.RefusedPrefix; prefix != "" && strings.HasPrefix(name, prefix) {
			return ErrUnavailable
		}
		if limit := c.bucket.MaxUploadBytes; limit > 0 && len(data) > limit {
			return ErrUnavailable
		}
		delete(c.bucket.IsUnreadable, name)
		return put(ctx, name, data)
	})
}

func (c client) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	var data []byte
	err := c.sendRequest(ctx, 0, func(ctx context.Context) (err error) {
		if c.bucket.OnRead != nil {
			c.bucket.OnRead(name, offset, length)
		}
		if c.bucket.IsUnreadable[name] {
			return ErrUnavailable
		}
		data, err = c.bucket.Objects.ReadAt(ctx, name, offset, length)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (c client) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		var infos []objectstore.ObjectInfo
		err := c.sendRequest(ctx, 0, func(context.Context) error {
			infos = c.bucket.ListObjects(prefix)
			return nil
		})
		if err != nil {
			yield(objectstore.ObjectInfo{}, err)
			return
		}
		for _, index := range c.process.Random().Perm(len(infos)) {
			if !yield(infos[index], nil) {
				return
			}
		}
	}
}

func (c client) Delete(ctx context.Context, names []string) error {
	names = slices.Clone(names)
	return c.sendRequest(ctx, 0, func(ctx context.Context) error {
		err := c.bucket.Objects.Delete(ctx, names)
		if c.bucket.OnDelete != nil {
			c.bucket.OnDelete(names)
		}
		return err
	})
}

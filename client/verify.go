package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	maxVerifyAttempts = 20
	verifyRetryDelay  = 250 * time.Millisecond
)

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// SkipLeaves checks only catalogs and inner nodes, about 3% of the bytes.
	SkipLeaves bool
	// OnRange, if not nil, is called after each range, never concurrently.
	OnRange func(*Verification)
}

// Verification describes tree storage, which does not hold unflushed writes.
type Verification struct {
	StreamCount, PointCount uint64
	// ReachableBytes is the part of StoredBytes that the trees reference.
	ObjectCount, StoredBytes, ReachableBytes uint64
	DamageCount                              uint64
	Damages                                  []Damage // At most 100 for each range.
}

// Damage is stored data that is missing, corrupt or inconsistent.
type Damage struct {
	Range    uint32
	Stream   series.Stream // The zero value if the whole range is affected.
	Interval series.Interval
	Message  string
}

// Verify reads everything that the committed trees reference, and checks its
// checksums and summaries. Each node checks about one range at a time.
func (c *Client) Verify(ctx context.Context, options VerifyOptions) (*Verification, error) {
	result := new(Verification)
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(len(c.Owners()), 1))
	for index := 0; index < c.RangeCount() && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			request := &pb.VerifyRangeRequest{Range: uint32(index), SkipLeaves: options.SkipLeaves}
			response, err := callAnyNode(groupContext, c, index, pbconnect.StorageServiceClient.VerifyRange, request)
			if err != nil {
				return fmt.Errorf("verify range %d: %w", index, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if result.addRange(request.Range, response); options.OnRange != nil {
				options.OnRange(result)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	store, err := callAnyNode(ctx, c, 0, pbconnect.StorageServiceClient.MeasureStore, &pb.MeasureStoreRequest{})
	if err != nil {
		return nil, fmt.Errorf("list the object store: %w", err)
	}
	result.ObjectCount, result.StoredBytes = store.ObjectCount, store.SizeBytes
	return result, nil
}

func (v *Verification) addRange(index uint32, response *pb.VerifyRangeResponse) {
	v.StreamCount += response.StreamCount
	v.PointCount += response.PointCount
	v.ReachableBytes += response.ReachableBytes
	v.DamageCount += response.DamageCount
	for _, reported := range response.Damages {
		damage := Damage{Range: index, Interval: reported.Interval.ToSeries(), Message: reported.Message}
		if reported.Stream != nil {
			damage.Stream = reported.Stream.ToSeries()
		}
		v.Damages = append(v.Damages, damage)
	}
}

// callAnyNode tries the nodes in turn, from the one that firstNode selects. It
// abandons a call to a node that has lost all its ranges, which may be paused.
func callAnyNode[Request, Response any](ctx context.Context, c *Client, firstNode int,
	method func(pbconnect.StorageServiceClient, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = series.Errorf(series.CodeUnavailable, "no node owns a range")
	for attempt := 0; attempt < maxVerifyAttempts && series.AsError(err).Retryable(); attempt++ {
		if attempt > 0 && !clock.Sleep(ctx, verifyRetryDelay) {
			return response, ctx.Err()
		}
		owners := c.Owners()
		if len(owners) == 0 {
			continue
		}
		owner := owners[(firstNode+attempt)%len(owners)]
		callContext, cancel := context.WithCancel(ctx)
		go clock.Repeat(callContext, time.Second, func() {
			if !slices.Contains(c.Owners(), owner) {
				cancel()
			}
		})
		response, err = method(transport.NewClient(c.dialer, owner.Address, pbconnect.NewStorageServiceClient), callContext, request)
		if cancel(); err == nil {
			return response, nil
		}
		c.routes.suspect()
		err = transport.FromRPCError(err)
	}
	return response, err
}

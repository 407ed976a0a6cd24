package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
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
	// Ranges, if not empty, lists the only ranges to check. The object store is then not listed.
	Ranges []uint32
	// DropDamage removes the damaged data that the result reports for the live ranges. It first saves the
	// intact points of the damaged streams and intervals, and passes their location to OnSalvage.
	// Unlike the command verify, it does not set the tag rule_kept_before of the streams that are derived from those.
	DropDamage bool
	// OnRange, if not nil, is called after the check of each range and before its repair, never concurrently.
	OnRange func(*Verification)
	// OnSalvage, if not nil, is called after a repair that has saved points, never concurrently with itself or OnRange.
	OnSalvage func(Salvage)
}

// Salvage locates the points that a repair has saved because it could remove them from a range.
type Salvage struct {
	Range uint32
	// Prefix starts the names of Parquet files in the object store.
	Prefix     string
	PointCount uint64
}

// Verification describes tree storage, which does not hold unflushed writes.
type Verification struct {
	StreamCount, PointCount uint64
	// ReachableBytes is the part of StoredBytes that the trees reference. Without SkipLeaves, that includes the headers and the indexes of objects.
	ObjectCount, StoredBytes, ReachableBytes uint64
	DamageCount                              uint64
	Damages                                  []Damage
	// RepairedObjectCount counts the objects that were repaired from another object store, or from the second copy of their index.
	RepairedObjectCount uint64
}

// Damage is stored data that is missing, corrupt or inconsistent.
type Damage struct {
	Range    uint32
	Stream   series.Stream // The zero value if the whole range is affected.
	Interval series.Interval
	Message  string
	// Snapshot is the name of the newest snapshot that has the data, unless the live range has it too.
	Snapshot string
	// Object is set if only the header or the index of that object is damaged, which affects no range.
	Object string
}

// Verify reads everything that the committed trees, their undo logs and the snapshots reference, and checks its
// checksums and summaries. Each node checks about one range at a time.
func (c *Client) Verify(ctx context.Context, options VerifyOptions) (*Verification, error) {
	snapshots, err := c.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	result := new(Verification)
	if err := c.verifyRanges(ctx, options, result); err != nil {
		return nil, err
	}
	if err := c.verifySnapshots(ctx, snapshots, options, result); err != nil {
		return nil, err
	}
	if len(options.Ranges) > 0 {
		return result, nil
	}
	store, err := callAnyNode(ctx, c, 0, pbconnect.StorageServiceClient.MeasureStore, &pb.MeasureStoreRequest{ChecksIndexes: !options.SkipLeaves})
	if err != nil {
		return nil, series.AsError(err).WithPrefix("list the object store")
	}
	result.ObjectCount, result.StoredBytes = store.ObjectCount, store.SizeBytes
	result.ReachableBytes += store.IndexBytes
	result.RepairedObjectCount += store.RepairedObjectCount
	for _, reported := range store.Damages {
		result.DamageCount++
		result.Damages = append(result.Damages, Damage{Object: reported.Object, Message: reported.Message})
	}
	return result, nil
}

func (c *Client) verifyRanges(ctx context.Context, options VerifyOptions, result *Verification) error {
	var mutex sync.Mutex
	reportRange := func(index uint32, response *pb.VerifyRangeResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		if result.addRange(index, response); options.OnRange != nil {
			options.OnRange(result)
		}
	}
	reportSalvage := func(saved Salvage) {
		mutex.Lock()
		defer mutex.Unlock()
		if saved.Prefix != "" && options.OnSalvage != nil {
			options.OnSalvage(saved)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(len(c.Owners()), 1))
	for position := 0; position < cmp.Or(len(options.Ranges), c.RangeCount()) && groupContext.Err() == nil; position++ {
		request := &pb.VerifyRangeRequest{Range: uint32(position), SkipLeaves: options.SkipLeaves}
		if len(options.Ranges) > 0 {
			request.Range = options.Ranges[position]
		}
		group.Go(func() error {
			response, err := callAnyNode(groupContext, c, position, pbconnect.StorageServiceClient.VerifyRange, request)
			if err == nil {
				reportRange(request.Range, response)
			}
			if err == nil && options.DropDamage && response.DamageCount > 0 {
				err = c.dropDamage(groupContext, request, response.DamageDigest, reportSalvage)
			}
			if err != nil {
				return series.AsError(err).WithPrefix("verify range %d", request.Range)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil { // The loop may have skipped ranges.
		return series.AsError(err)
	}
	return nil
}

// dropDamage repeats until the range is undamaged, because a change of owner discards an attempt.
func (c *Client) dropDamage(ctx context.Context, request *pb.VerifyRangeRequest, damageDigest uint64, reportSalvage func(Salvage)) error {
	var failure error
	for attempt := 0; attempt < maxVerifyAttempts && (attempt == 0 || task.System.Sleep(ctx, verifyRetryDelay)); attempt++ {
		address := c.routes.getTable().addressOf(request.Range)
		owner := newAdminService(c, address, pbconnect.NewStorageServiceClient)
		var dropped *pb.DropDamageResponse
		if dropped, failure = callDropDamage(ctx, owner, request.Range, damageDigest); failure != nil {
			if refusal := transport.FromRPCError(failure); series.HasCode(refusal, series.CodeDataLoss) || series.HasCode(refusal, series.CodeInvalid) {
				break
			}
			c.reportAdminFailure(address, transport.FromRPCError(failure))
			continue
		}
		reportSalvage(Salvage{Range: request.Range, Prefix: dropped.SalvagePrefix, PointCount: dropped.SalvagedPointCount})
		response, err := callAnyNode(ctx, c, 0, pbconnect.StorageServiceClient.VerifyRange, request)
		if err != nil || response.DamageCount == 0 {
			return err
		}
		failure = fmt.Errorf("%d parts are still damaged", response.DamageCount)
	}
	return series.AsError(transport.FromRPCError(cmp.Or(ctx.Err(), failure))).WithPrefix("drop the damaged data")
}

// callDropDamage refuses an owner of release 0.4.0, which would give up intact leaves.
func callDropDamage(ctx context.Context, owner pbconnect.StorageServiceClient, rangeIndex uint32, damageDigest uint64) (*pb.DropDamageResponse, error) {
	probe, err := owner.VerifyRange(ctx, &pb.VerifyRangeRequest{Range: rangeIndex, SkipLeaves: true})
	if err != nil {
		return nil, err
	}
	if !probe.RepairSavesLeaves {
		return nil, series.Errorf(series.CodeUnavailable, "the owner of range %d runs release 0.4.0, whose repair gives up intact points; upgrade it first", rangeIndex)
	}
	return owner.DropDamage(ctx, &pb.DropDamageRequest{Range: rangeIndex, DamageDigest: damageDigest})
}

func (v *Verification) addRange(index uint32, response *pb.VerifyRangeResponse) {
	v.StreamCount += response.StreamCount
	v.PointCount += response.PointCount
	v.ReachableBytes += response.ReachableBytes
	v.DamageCount += response.DamageCount
	v.RepairedObjectCount += response.RepairedObjectCount
	for _, reported := range response.Damages {
		v.Damages = append(v.Damages, newDamage(reported, index, ""))
	}
}

func newDamage(reported *pb.Damage, rangeIndex uint32, snapshotName string) Damage {
	damage := Damage{Range: rangeIndex, Interval: reported.Interval.ToSeries(), Message: reported.Message, Snapshot: snapshotName}
	if reported.Stream != nil {
		damage.Stream = reported.Stream.ToSeries().WithCanonicalName()
	}
	return damage
}

// callAnyNode is callServiceOnAnyNode for the storage service.
func callAnyNode[Request, Response any](ctx context.Context, c *Client, firstNode int,
	method func(pbconnect.StorageServiceClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callServiceOnAnyNode(ctx, c, firstNode, pbconnect.NewStorageServiceClient, method, request)
}

// callServiceOnAnyNode tries the nodes in turn, from the one that firstNode selects. It abandons
// a call whose connection fails its keepalives, or whose node has lost all its ranges.
func callServiceOnAnyNode[Service, Request, Response any](ctx context.Context, c *Client, firstNode int,
	newService func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	method func(Service, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = series.Errorf(series.CodeUnavailable, "no node owns a range")
	for attempt := 0; attempt < maxVerifyAttempts && series.AsError(err).Retryable(); attempt++ {
		if attempt > 0 && !task.System.Sleep(ctx, verifyRetryDelay) {
			return response, series.AsError(ctx.Err())
		}
		if c.isClosed() {
			return response, newClosedError()
		}
		owners := c.Owners()
		if len(owners) == 0 {
			continue
		}
		owner := owners[(firstNode+attempt)%len(owners)]
		callContext, cancel := context.WithCancel(ctx)
		go task.System.Repeat(callContext, time.Second, func() {
			if !slices.Contains(c.Owners(), owner) {
				cancel()
			}
		})
		response, err = method(newAdminService(c, owner.Address, newService), callContext, request)
		if cancel(); err == nil {
			return response, nil
		}
		err = transport.FromRPCError(err)
		c.reportAdminFailure(owner.Address, err)
	}
	return response, err
}

package storesync

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxConcurrentCopies applies to all nodes together. maxConcurrentObjects adds those that are being looked up, or that wait for the rate.
	maxConcurrentCopies  = 64
	maxConcurrentObjects = 2 * maxConcurrentCopies
	// maxCopyingWalks bounds the goroutines that wait for those limits.
	maxCopyingWalks = 16
	// requestCostBytes is what an object counts toward the rate, in addition to the bytes that are copied.
	requestCostBytes = 64 << 10
	// maxRememberedObjects bounds the names that later ranges need not look up again.
	maxRememberedObjects = 1 << 19
	// checkBatchSize is the number of listed objects that replaceDamagedObjects holds.
	checkBatchSize = 1024
)

var copiedBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_object_store_copied_bytes_total",
	Help: "Bytes that this node has copied to a joining object store."}, []string{"store"})

// joiningStore reports an unreadable object as missing, so that it cannot block the join.
type joiningStore struct{ *storeset.Member }

func (s joiningStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := s.Member.ReadAt(ctx, name, offset, length)
	if errors.Is(s.ClassifyFailure(ctx, err), storeset.ErrUnreadable) {
		slog.Error("a joining object store cannot read one of its objects; run phasordb verify once it is synchronized", "object", name, "error", err)
		return nil, objectstore.ErrNotFound
	}
	return data, err
}

// Put does not make the store leave if it fails. Its join would then begin again, although no flush has failed.
func (s joiningStore) Put(ctx context.Context, name string, data []byte) error {
	err := s.PutCopy(ctx, name, data)
	if err == nil {
		copiedBytes.WithLabelValues(s.Name).Add(float64(len(data)))
	}
	return err
}

// copyObjects copies those of the named objects of trees that the destination lacks as a whole.
// It adds the size of each one that stays incomplete to incompleteSizes, which the mutex guards.
func (c *copier) copyObjects(ctx context.Context, minSizeByName, incompleteSizes map[string]int64) error {
	if !c.copyingWalks.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer c.copyingWalks.Release()
	names := slices.Sorted(maps.Keys(minSizeByName))
	return c.Scheduler.ForEach(ctx, len(names), maxConcurrentObjects, func(ctx context.Context, index int) error {
		if !c.runningObjects.AcquireUnlessDone(ctx) {
			return ctx.Err()
		}
		defer c.runningObjects.Release()
		name := names[index]
		if err := c.waitForRate(ctx, requestCostBytes); err != nil {
			return err
		}
		var size int64
		isComplete, err := c.trees.HasCompleteCopy(ctx, name, c.destination)
		if err == nil && !isComplete {
			size, isComplete, err = c.copyOnAnyNode(ctx, name, minSizeByName[name])
		}
		if err != nil {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.isComplete[name] = isComplete; !isComplete {
			incompleteSizes[name] = size
		}
		return nil
	})
}

// findShortObject returns an error for damage if an incomplete object ends before a needed blob.
func findShortObject(incompleteSizes, minSizeByName map[string]int64) error {
	for _, name := range slices.Sorted(maps.Keys(incompleteSizes)) {
		if size := incompleteSizes[name]; size < minSizeByName[name] {
			return series.Errorf(series.CodeDataLoss, "object %q has %d bytes in the object stores, expected at least %d", name, size, minSizeByName[name])
		}
	}
	return nil
}

// copyOnAnyNode is copyTreeObject. It waits for the rate to permit minSize bytes before the copy, and the rest after it.
func (c *copier) copyOnAnyNode(ctx context.Context, name string, minSize int64) (size int64, isIntact bool, _ error) {
	if err := c.waitForRate(ctx, minSize); err != nil {
		return 0, false, err
	}
	var isCopied bool
	err := c.copiers.runShare(ctx, func(ctx context.Context, node peer.Node, share *pb.JoinShare) (bool, error) {
		response, err := node.CopyObject(ctx, &pb.CopyObjectRequest{Share: share, Object: name})
		size = response.GetCopiedBytes()
		isIntact, isCopied = size > 0, size > 0
		return isCopied, err
	}, func() (err error) {
		size, isIntact, isCopied, err = c.copyTreeObject(ctx, name)
		return err
	})
	if err != nil || !isCopied {
		return size, false, err
	}
	c.countCopy(size)
	if err := c.continuity.recordCopy(ctx, name); err != nil {
		return 0, false, err
	}
	return size, isIntact, c.waitForRate(ctx, max(size-minSize, 0))
}

// copyTreeObject returns the size of the longest copy that it has found, and whether that is intact.
// A damaged one replaces only a shorter one, because the destination can have the blobs that it lacks.
func (c *copier) copyTreeObject(ctx context.Context, name string) (size int64, isIntact, isCopied bool, _ error) {
	data, err := c.trees.ReadObject(ctx, name)
	if err != nil && !isDamage(err) {
		return 0, false, false, err
	}
	if isIntact = treeformat.IsIntactObject(data); !isIntact {
		slog.Warn("no object store has an intact copy of an object; run phasordb verify", "object", name)
		existing, err := objectstore.ReadWhole(ctx, c.destination, name)
		if err != nil && !objectstore.IsAnswer(err) {
			return 0, false, false, err
		}
		if len(existing) >= len(data) {
			return int64(len(existing)), false, false, nil
		}
	}
	return int64(len(data)), isIntact, true, c.destination.Put(ctx, name, data)
}

// replaceDamagedObjects reads each object of a tree that the destination has, such as those from an interrupted copy with another tool.
// The later lookups notice only a damaged header or end.
func (c *copier) replaceDamagedObjects(ctx context.Context) error {
	var batch []objectstore.ObjectInfo
	checkBatch := func() error {
		defer func() { batch = nil }()
		return c.Scheduler.ForEach(ctx, len(batch), maxLocalShares, func(ctx context.Context, index int) error {
			return c.replaceIfDamaged(ctx, batch[index])
		})
	}
	for info, err := range c.destination.List(ctx, "") {
		if err == nil && len(batch) == checkBatchSize {
			err = checkBatch()
		}
		if err != nil {
			return err
		}
		if snapshot.IsTreeObjectName(info.Name) {
			batch = append(batch, info)
		}
	}
	return checkBatch()
}

func (c *copier) replaceIfDamaged(ctx context.Context, info objectstore.ObjectInfo) error {
	if err := c.waitForRate(ctx, requestCostBytes+info.Size); err != nil {
		return err
	}
	data, err := objectstore.ReadListed(ctx, c.destination, info)
	if treeformat.IsIntactObject(data) || (err != nil && !objectstore.IsAnswer(err)) {
		return err
	}
	if _, isIntact, err := c.copyOnAnyNode(ctx, info.Name, 0); isIntact || err != nil {
		return err
	}
	return c.requireCurrentSources(ctx) // It is garbage, or damaged in all stores.
}

// copyManifest changes nothing unless a source has the intact object name.
func (c *copier) copyManifest(ctx context.Context, name string) error {
	data, err := objectstore.ReadWhole(objectstore.WithCheck(ctx, wire.HasChecksum), c.Stores, name)
	if err != nil && !objectstore.IsAnswer(err) {
		return err
	} else if !wire.HasChecksum(data) {
		return nil
	}
	if err := c.putObject(ctx, name, data); err != nil {
		return err
	}
	return c.continuity.recordCopy(ctx, name)
}

// copyPrefix copies the objects with prefix that the destination lacks, and all of them if they can have been replaced.
// It keeps a longer copy of an immutable object, which can be the only intact one.
func (c *copier) copyPrefix(ctx context.Context, prefix string) error {
	infos, err := objectstore.ListAll(ctx, c.Stores, prefix)
	if err != nil || (len(infos) == 0 && prefix != storeset.AuditPrefix) {
		return err
	}
	sizeByName := map[string]int64{}
	for info, err := range c.destination.List(ctx, prefix) {
		if err != nil {
			return err
		}
		if !slices.Contains(mutablePrefixes, prefix) {
			sizeByName[info.Name] = info.Size
		}
	}
	if prefix == storeset.AuditPrefix {
		if err := c.copyFromDestination(ctx, infos, maps.Clone(sizeByName)); err != nil {
			return err
		}
	}
	infos = slices.DeleteFunc(infos, func(info objectstore.ObjectInfo) bool {
		size, isPresent := sizeByName[info.Name]
		return (isPresent && size >= info.Size) || strings.Contains(info.Name, vfs.TemporarySuffix)
	})
	return c.Scheduler.ForEach(ctx, len(infos), maxLocalShares, func(ctx context.Context, index int) error {
		data, err := objectstore.ReadListed(ctx, c.Stores, infos[index])
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil // It was deleted since the listing, or the other listing of copyAll has it.
		} else if err != nil {
			return err
		}
		return c.putObject(ctx, infos[index].Name, data)
	})
}

// copyFromDestination gives all stores the intact objects of the destination, sizeByName, that sourceInfos lacks. After
// a restore from a store that was absent, only the joining one has the audit entries of that absence. It changes sizeByName.
func (c *copier) copyFromDestination(ctx context.Context, sourceInfos []objectstore.ObjectInfo, sizeByName map[string]int64) error {
	for _, info := range sourceInfos {
		delete(sizeByName, info.Name)
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(sizeByName)), func(name string) bool { return strings.Contains(name, vfs.TemporarySuffix) })
	return c.Scheduler.ForEach(ctx, len(names), maxLocalShares, func(ctx context.Context, index int) error {
		data, err := objectstore.ReadListed(ctx, c.destination, objectstore.ObjectInfo{Name: names[index], Size: sizeByName[names[index]]})
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil // It is deleted or unreadable.
		} else if err != nil {
			return err
		}
		if !c.IsAuditObjectIntact(names[index], data) { // A source can have an intact copy that its listing has omitted.
			slog.Error("a joining object store has a damaged object of the audit log", "store", c.destination.Name, "object", names[index])
			return nil
		}
		return c.Stores.Put(ctx, names[index], data)
	})
}

func (c *copier) putObject(ctx context.Context, name string, data []byte) error {
	if err := c.waitForRate(ctx, int64(len(data))); err != nil {
		return err
	}
	if err := c.destination.Put(ctx, name, data); err != nil {
		return err
	}
	c.countCopy(int64(len(data)))
	return nil
}

func (c *copier) countCopy(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress.CopiedBytes += uint64(byteCount)
}

// waitForRate returns once byteCount more bytes keep the copy within CopyBytesPerSecond.
func (c *copier) waitForRate(ctx context.Context, byteCount int64) error {
	if byteCount == 0 {
		return nil
	}
	c.mutex.Lock()
	now := c.Scheduler.Now()
	delay := max(c.nextTime.Sub(now), 0) + time.Duration(float64(byteCount)/float64(c.CopyBytesPerSecond)*float64(time.Second))
	c.nextTime = now.Add(delay)
	c.mutex.Unlock()
	c.Scheduler.Sleep(ctx, delay)
	return ctx.Err()
}

package sender

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/spool"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

const (
	healthy, blocked source.Schema = "healthy", "blocked"

	batchInterval = 100 * time.Millisecond
	batchBytes    = 1 << 10
	batchPoints   = 20_000
	bufferPoints  = 4 * maxStalledPoints
	memoryBytes   = 200 * batchBytes
)

var errForbidden = errors.New("forbidden")

type testAck struct {
	batch source.Batch
	done  chan struct{}
	err   error
}

func (a *testAck) Done() <-chan struct{} { return a.done }
func (a *testAck) Err() error            { return a.err }

// testCluster is a Destination with the shared buffer of a client.Writer. Each frame starts with its number.
type testCluster struct {
	isDisconnected atomic.Bool

	mutex sync.Mutex
	// The writes of stalled schemas stay pending. A write of the forbidden schema fails, together with all pending ones.
	isStalled map[source.Schema]bool
	forbidden source.Schema
	pending   []*testAck
	stored    map[source.Schema]map[int]bool
}

func (c *testCluster) Connect(context.Context) error {
	if c.isDisconnected.Load() {
		return syscall.ECONNREFUSED
	}
	return nil
}

func (c *testCluster) CombineWrites(submit func()) { submit() }

func (c *testCluster) CheckWritable(_ context.Context, schema source.Schema) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if schema == c.forbidden {
		return errForbidden
	}
	return nil
}

func (c *testCluster) Open(context.Context, source.Schema) (WriteFunc, error) {
	return func(ctx context.Context, batch source.Batch) (Ack, int, error) {
		ack := &testAck{batch: batch, done: make(chan struct{})}
		for !c.tryQueue(ack) {
			if !task.System.Sleep(ctx, batchInterval) {
				return nil, 0, ctx.Err()
			}
		}
		return ack, batch.FrameCount * batchPoints, nil
	}, nil
}

func (c *testCluster) tryQueue(ack *testAck) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var pointCount int
	for _, pending := range c.pending {
		pointCount += pending.batch.FrameCount * batchPoints
	}
	hasSpace := pointCount < bufferPoints
	if hasSpace {
		c.pending = append(c.pending, ack)
	}
	return hasSpace
}

func (c *testCluster) completeWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var err error
	for _, ack := range c.pending {
		if ack.batch.Schema == c.forbidden {
			err = errForbidden
		}
	}
	pending := c.pending
	c.pending = nil
	for _, ack := range pending {
		if c.isStalled[ack.batch.Schema] {
			c.pending = append(c.pending, ack)
			continue
		}
		if ack.err = err; err == nil {
			for frame := range slices.Chunk(ack.batch.Frames, batchBytes) {
				c.stored[ack.batch.Schema][int(binary.BigEndian.Uint32(frame))] = true
			}
		}
		close(ack.done)
	}
}

func (c *testCluster) setFaults(forbidden source.Schema, stalled ...source.Schema) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forbidden, c.isStalled = forbidden, map[source.Schema]bool{}
	for _, schema := range stalled {
		c.isStalled[schema] = true
	}
}

func (c *testCluster) countStored(schema source.Schema) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.stored[schema])
}

type testCollector struct {
	*testCluster
	disk  *memfs.Disk
	spool *spool.Spool
	// acceptedCounts and refusedCounts count the batches of each schema.
	acceptedCounts, refusedCounts map[source.Schema]int
}

func runWithCollector(t *testing.T, maxFileBytes int64, test func(*testing.T, *testCollector)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCollector{
			testCluster: &testCluster{stored: map[source.Schema]map[int]bool{healthy: {}, blocked: {}}}, disk: memfs.New(),
			acceptedCounts: map[source.Schema]int{}, refusedCounts: map[source.Schema]int{},
		}
		directory, err := c.disk.Open()
		require.NoError(t, err)
		logger := slog.New(slog.DiscardHandler)
		c.spool, err = spool.Open(spool.Options{Directory: directory, Logger: logger, SyncDelay: time.Second, MaxFileBytes: maxFileBytes, MaxMemoryBytes: memoryBytes})
		require.NoError(t, err)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() {
			task.System.Sleep(t.Context(), time.Nanosecond) // The test can first set isDisconnected.
			New(c.spool, c.testCluster, logger, batchInterval).Run(t.Context())
		})
		test(t, c)
	})
}

// receive appends a batch of each schema in each interval.
func (c *testCollector) receive(duration time.Duration, schemas ...source.Schema) {
	for range duration / batchInterval {
		for _, schema := range schemas {
			batch := source.Batch{Schema: schema, FrameCount: 1, Frames: make([]byte, batchBytes)}
			binary.BigEndian.PutUint32(batch.Frames, uint32(c.acceptedCounts[schema]))
			if refused := c.spool.Append([]source.Batch{batch}, time.Now()); len(refused) > 0 {
				c.refusedCounts[schema]++
			} else {
				c.acceptedCounts[schema]++
			}
		}
		_, _ = c.spool.WriteFiles(time.Now()), c.spool.SyncFiles(time.Now()) // Some tests fill the disk.
		time.Sleep(batchInterval)
		synctest.Wait()
		c.completeWrites()
	}
}

// requireLiveDelivery requires that no batch of the healthy schema is refused or waits.
func (c *testCollector) requireLiveDelivery(t *testing.T, schemas ...source.Schema) {
	t.Helper()
	refusedCount := c.refusedCounts[healthy]
	for range 600 {
		storedCount := c.countStored(healthy)
		c.receive(batchInterval, schemas...)
		require.Greater(t, c.countStored(healthy), storedCount)
	}
	require.Equal(t, refusedCount, c.refusedCounts[healthy])
	require.LessOrEqual(t, c.spool.GetUsage().MemoryBytes, int64(memoryBytes))
}

func (c *testCollector) requireCompleteDelivery(t *testing.T) {
	t.Helper()
	c.setFaults("")
	c.receive(5 * time.Minute)
	for schema, expected := range c.acceptedCounts {
		require.Equal(t, expected, c.countStored(schema), schema)
	}
	require.Zero(t, c.spool.GetUsage())
}

func TestStalledRangeDelaysNoOtherDevice(t *testing.T) {
	for _, maxFileBytes := range []int64{1 << 30, memoryBytes} {
		runWithCollector(t, maxFileBytes, func(t *testing.T, c *testCollector) {
			c.setFaults("", blocked)
			c.receive(time.Second, healthy, blocked)
			c.requireLiveDelivery(t, healthy, blocked)
			require.Equal(t, maxFileBytes == memoryBytes, c.refusedCounts[blocked] > 0)
			c.setFaults("")
			c.requireLiveDelivery(t, healthy, blocked)
			c.requireCompleteDelivery(t)
		})
	}
}

func TestForbiddenDeviceFailsOtherWritesOnlyOnce(t *testing.T) {
	runWithCollector(t, 1<<30, func(t *testing.T, c *testCollector) {
		c.setFaults(blocked)
		c.receive(2*time.Second, healthy, blocked)
		c.requireLiveDelivery(t, healthy, blocked)
		c.requireCompleteDelivery(t)
	})
}

func TestBlockedDeviceLeavesMemoryForALaterDevice(t *testing.T) {
	runWithCollector(t, memoryBytes, func(t *testing.T, c *testCollector) {
		c.setFaults(blocked)
		c.receive(time.Minute, blocked)
		require.Positive(t, c.refusedCounts[blocked])
		c.receive(time.Second, healthy, blocked)
		c.requireLiveDelivery(t, healthy, blocked)
		require.Zero(t, c.refusedCounts[healthy])
		c.requireCompleteDelivery(t)
	})
}

func TestReplacementsOfAFullDiskLeaveMemoryForOtherDevices(t *testing.T) {
	runWithCollector(t, 1<<30, func(t *testing.T, c *testCollector) {
		c.disk.SetCapacity(5 * memoryBytes)
		c.setFaults(blocked, healthy, blocked)
		c.receive(2*time.Minute, healthy, blocked)
		c.setFaults(blocked)
		c.receive(20*time.Second, healthy, blocked)
		c.requireLiveDelivery(t, healthy, blocked)
		c.requireCompleteDelivery(t)
	})
}

func TestHungReadDelaysNoLiveFrame(t *testing.T) {
	runWithCollector(t, 1<<30, func(t *testing.T, c *testCollector) {
		c.setFaults(blocked)
		c.receive(10*time.Second, healthy, blocked)
		var isRepaired atomic.Bool
		c.disk.InjectErrors(func(operation memfs.Operation) error {
			if operation.Method != "ReadAt" || isRepaired.Load() {
				return nil
			}
			task.System.Sleep(t.Context(), 40*time.Second)
			return syscall.EIO
		})
		c.setFaults("")
		c.requireLiveDelivery(t, healthy, blocked)
		isRepaired.Store(true)
		c.requireCompleteDelivery(t)
	})
}

func TestNewSchemaDelaysNoLiveFrameOfAnother(t *testing.T) {
	runWithCollector(t, 1<<30, func(t *testing.T, c *testCollector) {
		c.isDisconnected.Store(true)
		c.receive(10*time.Minute, healthy)
		c.receive(5*time.Second, healthy, blocked)
		c.isDisconnected.Store(false)
		c.receive(5*time.Second, healthy, blocked)
		require.True(t, c.stored[healthy][c.acceptedCounts[healthy]-1], "the last frame is stored")
		require.Less(t, c.countStored(healthy), c.acceptedCounts[healthy]/2, "the backlog has ended")
		require.Zero(t, c.countStored(blocked), "a new schema has overtaken the backlog")
		c.requireCompleteDelivery(t)
	})
}

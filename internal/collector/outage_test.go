package collector

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// sendDuringOutage pauses the destination, and sends frameCount frames in groups
// of 100, each once the collector has queued or dropped the previous one.
func sendDuringOutage(t *testing.T, h *harness, server *tcpDevice, frameCount int, isReady func() bool) {
	config := buildConfig(1, "VA")
	h.destination.setPaused(true, nil)
	server.startStreaming(config)
	for start := 0; start < frameCount; start += 100 {
		server.send(encodeDataFrames(testIDCode, config, 0, start, start+100))
		waitUntil(t, "the frames are queued", func() bool {
			r := h.receivers[0]
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return h.getCount(receivedFrames) == start+100 && len(r.batches) == 0
		})
		waitUntil(t, "the collector is ready for more frames", isReady)
	}
}

func TestOutageLargerThanMemoryLosesNothingAcrossRestart(t *testing.T) {
	const frameCount, memoryBytes = 5000, 16 << 10
	server, device := listenTCP(t)
	disk := memfs.New()
	h := startCollector(t, disk, func(options *Options) { options.MaxMemoryBytes = memoryBytes }, device)
	sendDuringOutage(t, h, server, frameCount, func() bool { return h.queue.getUsage().memoryBytes < memoryBytes/4 })
	if require.NoError(t, h.stop()); disk.UsedBytes() < 4*memoryBytes {
		t.Fatalf("the spool has %d bytes, expected far more than the memory limit", disk.UsedBytes())
	}
	disk.Crash(rand.New(rand.NewPCG(1, 2)))

	restarted := startCollector(t, disk, nil, device)
	restarted.destination.requireFrames(t, testStream, 0, frameCount, 1)
	waitUntil(t, "the spool files are removed", restarted.isDrained)
	require.NoError(t, restarted.stop())
	spool, err := disk.Open()
	require.NoError(t, err)
	for _, name := range []string{timesFileName, resolutionFileName} { // The only files that a clean stop leaves.
		require.NoError(t, spool.Remove(name))
	}
	require.NoError(t, spool.SyncDirectory())
	if disk.UsedBytes() != 0 || restarted.uncleanStopCount != 0 {
		t.Fatalf("the spool has %d bytes and uncleanStopCount=%d, expected 0 and 0", disk.UsedBytes(), restarted.uncleanStopCount)
	}
}

func TestKillLosesNoQueuedFrameAndIsReported(t *testing.T) {
	const frameCount = 1000
	server, device := listenTCP(t)
	disk := memfs.New()
	h := startCollector(t, disk, func(options *Options) { options.SpoolDelay = time.Hour }, device)
	sendDuringOutage(t, h, server, frameCount, func() bool { return true })
	queuedAt := string(textformat.AppendTime(nil, time.Now().UnixNano()))
	waitUntil(t, "the mirror is updated", func() bool {
		lastUpdate, _, _ := readMarker(h.options.Spool)
		return lastUpdate > queuedAt
	})
	_, err := h.options.Spool.Create(formatFileName(frameCount, mirrorSuffix)) // The kill interrupts this file.
	require.NoError(t, err)

	restarted := startCollector(t, disk.Clone(), nil, device)
	restarted.destination.requireFrames(t, testStream, 0, frameCount, 1)
	waitUntil(t, "the spool is empty", restarted.isDrained)
	if actual := restarted.queue.getUsage().corruptFileCount; actual != 0 {
		t.Errorf("corruptFileCount=%d, expected 0", actual)
	}
	if require.NoError(t, restarted.stop()); restarted.uncleanStopCount != 1 || !strings.Contains(restarted.log.String(), "did not stop cleanly") {
		t.Fatalf("uncleanStopCount=%d, expected 1 and a message in the log:\n%s", restarted.uncleanStopCount, &restarted.log)
	}
}

func TestFullBufferCountsAndLogsEveryDroppedFrame(t *testing.T) {
	const frameCount = 3000
	server, device := listenTCP(t)
	h := startCollector(t, memfs.New(), func(options *Options) { options.MaxMemoryBytes, options.MaxSpoolBytes = 8<<10, 8<<10 }, device)
	sendDuringOutage(t, h, server, frameCount, func() bool { return true })
	h.destination.setPaused(false, nil)
	waitUntil(t, "every frame is stored or counted", func() bool {
		return len(h.destination.getPoints(testStream))+h.getCount(droppedFrames) == frameCount
	})
	if require.NoError(t, h.stop()); h.getCount(droppedFrames) == 0 || !strings.Contains(h.log.String(), "the buffer is full") {
		t.Fatalf("%d frames were dropped, expected some and a message in the log:\n%s", h.getCount(droppedFrames), &h.log)
	}
}

func TestRunFailsIfUnacknowledgedFramesCannotBeSpooled(t *testing.T) {
	server, device := listenTCP(t)
	disk := memfs.New()
	disk.SetCapacity(0)
	h := startCollector(t, disk, nil, device)
	sendDuringOutage(t, h, server, 100, func() bool { return true })
	if actual := h.stop(); !errors.Is(actual, syscall.ENOSPC) {
		t.Fatalf("Run returned %v, expected ENOSPC", actual)
	}
}

func TestCorruptSpoolFileIsSetAsideAndOthersAreSent(t *testing.T) {
	server, device := listenTCP(t)
	disk := memfs.New()
	h := startCollector(t, disk, nil, device)
	sendDuringOutage(t, h, server, 1000, func() bool { return h.queue.getUsage().memoryBytes == 0 })
	require.NoError(t, h.stop())
	require.NoError(t, disk.FlipBit("0000000000000000.spool", 400))

	restarted := startCollector(t, disk, nil, device)
	restarted.destination.requireFrames(t, testStream, 500, 1000, 1)
	require.NoError(t, restarted.stop())
	if restarted.queue.getUsage().corruptFileCount != 1 || !strings.Contains(restarted.log.String(), "checksum mismatch") || disk.UsedBytes() == 0 {
		t.Fatalf("the corrupt file was not counted, logged and kept:\n%s", &restarted.log)
	}
}

// Each write overwrites recent timestamps, so the final values also show the order of the writes.
func TestQueueKeepsOrderUnderRandomInterleavingAndFaults(t *testing.T) {
	config := buildConfig(1, "VA")
	source := encodeSource(Device{Name: "site"}, c37118.TypeConfig2, c37118test.EncodeConfig(c37118.TypeConfig2, config))
	for seed := range uint64(200) {
		random, disk, destination := rand.New(rand.NewPCG(seed, 0)), memfs.New(), newFakeDestination()
		spool, err := disk.Open()
		require.NoError(t, err)
		q, err := openQueue(spool, 1<<20, 1<<20)
		require.NoError(t, err)
		w := &frameWriter{destination: destination, logger: slog.New(slog.DiscardHandler), sources: newSourceCache()}
		w.stations, w.channels = newTestRegistry(destination), newChannelRegistry(destination, nil, w.logger)
		s := &sender{queue: q, submit: func(ctx context.Context, batches []batch, _ time.Time) (*submission, error) {
			var uncompared []timedBatch
			for _, next := range batches {
				uncompared = append(uncompared, timedBatch{batch: next})
			}
			acks, err := w.writeBatches(ctx, uncompared)
			return &submission{acks: acks}, err
		}}
		m := &mirror{queue: q}
		destination.setPaused(true, nil)
		injectError := func(operation memfs.Operation) error {
			if operation.Method != "Remove" && random.IntN(20) == 0 {
				return syscall.EIO
			}
			return nil
		}
		disk.InjectErrors(injectError)

		// The sender and the spooler each take two steps, between which the others run.
		var sending *entry
		var spooling []*entry
		expected := map[int64]float64{}
		killStep := 100 + random.IntN(200)
		for step := 0; step < 300 || len(q.entries) > 0; step++ {
			if step == killStep {
				for m.update(time.Time{}) != nil { // Retries after an injected failure.
				}
				disk = disk.Clone()
				spool, err = disk.Open()
				require.NoError(t, err)
				q, err = openQueue(spool, 1<<20, 1<<20)
				require.NoError(t, err)
				disk.InjectErrors(injectError)
				s.queue, m, sending, spooling = q, &mirror{queue: q}, nil, nil
			}
			switch random.IntN(7) {
			case 0:
				if step < 300 {
					next, frameTime := batch{source: source}, int64(step/10+random.IntN(3))
					next.appendFrame(frameTime, c37118.Frame{Body: c37118test.Pack([]uint16{0, uint16(step), 0, 0, 0})})
					q.add([]batch{next}, time.Time{})
					expected[frameTime] = float64(step)
				}
			case 1, 2:
				if sending == nil {
					sending = q.peekUnsent()
					continue
				}
				if writes, err := s.submitEntry(context.Background(), sending); err == nil {
					q.markSubmitted(sending, writes)
				}
				sending = nil
			case 3:
				if spooling == nil {
					spooling, _ = q.beginSpooling(time.Now())
					continue
				}
				file, _ := q.writeFile(spooling, 1<<20)
				q.finishSpooling(spooling, file)
				spooling = nil
			case 4:
				destination.setPaused(true, []error{nil, nil, errors.New("write failed")}[random.IntN(3)])
			case 5:
				_ = q.removeAcknowledged() // The injected failures rewind the queue.
			case 6:
				_ = m.update(time.Time{}) // The next update repeats what an injected failure stopped.
			}
		}
		require.NoError(t, m.close())
		actual := destination.getPoints(testStream)
		for frameTime, value := range expected {
			if actual[frameTime] != value {
				t.Fatalf("seed=%d: time %d has the value of step %v, expected %v", seed, frameTime, actual[frameTime], value)
			}
		}
		if usage := q.getUsage(); usage.memoryBytes != 0 || usage.spoolBytes != 0 || disk.UsedBytes() != 0 {
			t.Fatalf("seed=%d: an empty queue has usage %+v and %d bytes on disk", seed, usage, disk.UsedBytes())
		}
	}
}

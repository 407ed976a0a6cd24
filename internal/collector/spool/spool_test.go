package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

var testStart = time.Unix(1_700_000_000, 0)

func openSpool(t testing.TB, disk *memfs.Disk, maxMemoryBytes, maxFileBytes int64) *Spool {
	directory, err := disk.Open()
	require.NoError(t, err)
	s, err := Open(Options{
		Directory: directory, Logger: slog.New(slog.DiscardHandler), SyncDelay: time.Second, MaxMemoryBytes: maxMemoryBytes, MaxFileBytes: maxFileBytes,
	})
	require.NoError(t, err)
	return s
}

// buildBatches returns the frames with the times [start, end).
func buildBatches(start, end int64) []source.Batch {
	var list source.BatchList
	for frameTime := start; frameTime < end; frameTime++ {
		list.AddFrame(source.Schema(fmt.Sprint("schema", frameTime%2)), series.MakeRunID(1+frameTime%3, 0), frameTime, []byte("frame"))
	}
	return list.Batches
}

// loadTimes checks that the batches of segments are those of buildBatches.
func loadTimes(t *testing.T, s *Spool, segments ...*Segment) (times []int64, _ error) {
	for _, segment := range segments {
		content, err := s.Load(segment, 0)
		if err != nil {
			return nil, err
		}
		for _, batch := range content.Batches {
			for frameTime, frame := range batch.AllFrames() {
				expected := buildBatches(frameTime, frameTime+1)[0]
				require.True(t, batch.Schema == expected.Schema && batch.Run == expected.Run && string(frame) == "frame")
				times = append(times, frameTime)
			}
		}
	}
	slices.Sort(times)
	return times, nil
}

func listFiles(t *testing.T, s *Spool) []string {
	names, err := s.options.Directory.List()
	require.NoError(t, err)
	return names
}

// A kill loses no written frame, and a power loss no synced one.
func TestSpoolUnderRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		random, disk, now := rand.New(rand.NewPCG(seed, 0)), memfs.New(), testStart
		s := openSpool(t, disk, 1<<20, 1<<20)
		// delivered also has the frames that a fault was permitted to lose.
		delivered, appendedCount, writtenCount := map[int64]bool{}, int64(0), int64(0)
		var segments []*Segment
		mayBeDamaged := map[string]bool{}
		deliverSegment := func(index int) {
			content, err := s.Load(segments[index], 0)
			times, loadError := loadTimes(t, s, segments[index])
			if err == nil && loadError == nil && content.IsClosed && len(times) > 0 && random.IntN(3) == 0 {
				for frameTime := range content.Batches[0].AllFrames() {
					delivered[frameTime] = true
				}
				segments[index] = s.Shrink(segments[index], content.Batches[1:])
			} else if err == nil && loadError == nil && content.IsClosed {
				for _, frameTime := range times {
					delivered[frameTime] = true
				}
				s.Release(segments[index])
				segments = slices.Delete(segments, index, index+1)
			}
		}
		restart := func(survivor *memfs.Disk, lostFrom int64) {
			for ; lostFrom < appendedCount; lostFrom++ {
				delivered[lostFrom] = true
			}
			survivor.InjectErrors(nil)
			disk, s, segments = survivor, openSpool(t, survivor, 1<<20, 1<<20), nil
		}
		for range 300 {
			disk.InjectErrors(func(memfs.Operation) error { return map[int]error{0: syscall.EIO}[random.IntN(20)] })
			now, segments = now.Add(100*time.Millisecond), append(segments, s.TakeNewSegments()...)
			switch choice := random.IntN(50); {
			case choice < 15:
				require.Empty(t, s.Append(buildBatches(appendedCount, appendedCount+5), now))
				appendedCount += 5
			case choice < 30:
				if s.WriteFiles(now) == nil {
					writtenCount = appendedCount
				}
			case choice < 40:
				_ = s.SyncFiles(now) // The next call repeats what has failed.
			case choice < 48 && len(segments) > 0:
				deliverSegment(random.IntN(len(segments)))
			case choice == 48:
				restart(disk.Clone(), writtenCount)
			case choice == 49 && s.Close(now) == nil:
				for _, released := range s.released { // Their removal has failed, and they need not be synced.
					mayBeDamaged[released.fileName+corruptSuffix] = true
				}
				disk.Crash(random)
				restart(disk, appendedCount)
			case choice == 49:
				restart(disk.Clone(), writtenCount)
			}
		}
		disk.InjectErrors(nil)
		s.CloseSegment()
		for segments = append(segments, s.TakeNewSegments()...); len(segments) > 0; {
			deliverSegment(0)
		}
		require.Len(t, delivered, int(appendedCount), "seed=%d", seed)
		require.NoError(t, s.Close(now))
		require.Zero(t, s.GetUsage().MemoryBytes+s.GetUsage().SyncedBytes+s.fileBytes, "seed=%d", seed)
		require.Empty(t, slices.DeleteFunc(listFiles(t, s), func(name string) bool { return mayBeDamaged[name] }), "seed=%d", seed)
	}
}

func TestMemoryLimit(t *testing.T) {
	t.Run("YieldsToABurstUntilTheDiskIsTooSlow", func(t *testing.T) {
		s := openSpool(t, memfs.New(), 1000, 1<<30)
		require.Empty(t, s.Append(buildBatches(0, 100), testStart))
		require.Empty(t, s.Append(buildBatches(100, 200), testStart))
		require.NotEmpty(t, s.Append(buildBatches(200, 300), testStart.Add(maxExcessDuration+1)))
	})
	t.Run("CausesAnEarlySync", func(t *testing.T) {
		s := openSpool(t, memfs.New(), 1000, 1<<30)
		s.Append(buildBatches(0, 100), testStart)
		require.NoError(t, errors.Join(s.WriteFiles(testStart), s.SyncFiles(testStart)))
		require.Zero(t, s.GetUsage().MemoryBytes)
	})
	t.Run("ReleaseFreesMemoryDuringASync", func(t *testing.T) {
		s := openSpool(t, memfs.New(), 1<<20, 1<<20)
		s.Append(buildBatches(0, 1), testStart)
		require.NoError(t, s.WriteFiles(testStart))
		segment := s.beginSync(testStart.Add(time.Second), false)
		s.Release(segment)
		require.Zero(t, s.GetUsage())
		require.NoError(t, errors.Join(s.syncSegment(segment), s.Close(testStart)))
		require.Zero(t, s.GetUsage())
		require.Empty(t, listFiles(t, s))
	})
}

func TestFailingFileDelaysNoOtherSegment(t *testing.T) {
	const segmentCount = 100
	for _, method := range []string{"WriteAt", "Sync"} {
		disk, now := memfs.New(), testStart
		s := openSpool(t, disk, 5000, 1<<20)
		disk.InjectErrors(func(operation memfs.Operation) error {
			if operation.Method == method && operation.Name == formatFileName(0, openSuffix) {
				return syscall.EIO
			}
			return nil
		})
		for index := range int64(segmentCount) {
			require.Empty(t, s.Append(buildBatches(index, index+1), now), "method=%s index=%d", method, index)
			now = now.Add(time.Second)
			require.ErrorIs(t, errors.Join(s.WriteFiles(now), s.SyncFiles(now)), syscall.EIO)
		}
		require.Len(t, s.inMemory, 1)
		if method == "WriteAt" {
			actual, _ := openSpool(t, disk.Clone(), 1, 1).GetUncleanStop()
			require.Equal(t, string(textformat.AppendTime(nil, testStart.UnixNano())), actual)
		}
		disk.InjectErrors(nil)
		require.NoError(t, s.Close(now))
		disk.Crash(rand.New(rand.NewPCG(1, 2)))
		s = openSpool(t, disk, 1, 1)
		times, err := loadTimes(t, s, s.TakeNewSegments()...)
		require.NoError(t, err)
		require.Len(t, times, segmentCount)
	}
}

func TestFailedDiskGetsOneRetryInEachCall(t *testing.T) {
	for _, method := range []string{"WriteAt", "Sync"} {
		disk, now, failureCount := memfs.New(), testStart, 0
		s := openSpool(t, disk, 1<<20, 1<<20)
		disk.InjectErrors(func(operation memfs.Operation) error {
			if _, suffix := parseFileName(operation.Name); operation.Method != method || suffix != openSuffix {
				return nil
			}
			failureCount++
			return syscall.EIO
		})
		for index := range int64(10) {
			s.Append(buildBatches(index, index+1), now)
			now, failureCount = now.Add(time.Second), 0
			require.Error(t, errors.Join(s.WriteFiles(now), s.SyncFiles(now)))
			require.LessOrEqual(t, failureCount, 2, "the new segment, and one other")
		}
	}
}

func TestMarkerStaysAtTheFirstUnwrittenFrame(t *testing.T) {
	disk := memfs.New()
	s := openSpool(t, disk, 1<<20, 1000)
	for second, frameCount := range []int64{1, 100, 1} {
		now := testStart.Add(time.Duration(second) * time.Second)
		s.Append(buildBatches(0, frameCount), now)
		require.Equal(t, second > 0, errors.Is(s.WriteFiles(now), ErrFull))
	}
	requireMarker := func() {
		t.Helper()
		actual, isUnclean := openSpool(t, disk.Clone(), 1, 1).GetUncleanStop()
		require.True(t, isUnclean)
		require.Equal(t, string(textformat.AppendTime(nil, testStart.UnixNano())), actual, "the second record has the frames that were held or arrived since then")
	}
	requireMarker()

	for _, segment := range s.TakeNewSegments()[:2] {
		s.Shrink(segment, buildBatches(0, 100)[1:])
		require.ErrorIs(t, s.WriteFiles(testStart.Add(time.Minute)), ErrFull)
		requireMarker()
	}
}

func TestFailedCloseKeepsTheTimeAtWhichReceptionEnded(t *testing.T) {
	disk := memfs.New()
	s := openSpool(t, disk, 1<<20, 1<<20)
	s.Append(buildBatches(0, 1), testStart)
	require.NoError(t, s.WriteFiles(testStart))
	s.unsynced, s.usage.SyncedBytes, s.options.Directory = []string{"unsynced"}, 1, unopenableFS{s.options.Directory}
	require.Error(t, s.Close(testStart.Add(5*time.Second)))
	actual, _ := openSpool(t, disk.Clone(), 1, 1).GetUncleanStop()
	require.Equal(t, string(textformat.AppendTime(nil, testStart.UnixNano())), actual)
}

// unopenableFS fails the sync of a recovered file.
type unopenableFS struct{ vfs.FS }

func (unopenableFS) Open(string) (vfs.File, error) { return nil, errors.New("input/output error") }

func TestCorruptFileIsReportedAndKept(t *testing.T) {
	original := memfs.New()
	s := openSpool(t, original, 1<<20, 1<<20)
	s.Append(buildBatches(0, 1), testStart)
	s.Append(buildBatches(1, 2), testStart)
	require.NoError(t, s.Close(testStart))
	name := listFiles(t, s)[0]
	for bitIndex := range 8 * getFileSize(s.options.Directory, name) {
		disk := original.Clone()
		require.NoError(t, disk.FlipBit(name, bitIndex))
		s := openSpool(t, disk, 1<<20, 1<<20)
		segment := s.TakeNewSegments()[0]
		times, err := loadTimes(t, s, segment)
		require.NoError(t, err)
		require.Len(t, times, int(bitIndex*2/8/segment.fileBytes), "the records before the damage are delivered")
		s.Release(segment)
		require.NoError(t, s.Close(testStart))
		require.Equal(t, Usage{CorruptFileCount: 1}, s.GetUsage())
		require.Equal(t, []string{name + corruptSuffix}, listFiles(t, s))
	}
}

func TestKillDuringTheReleaseOfHeldFramesLosesNone(t *testing.T) {
	for operationCount := range 20 {
		disk := memfs.New()
		s := openSpool(t, disk, 1<<20, 1<<20)
		for _, part := range []string{"he", "ld"} {
			s.UpdateHeldFile("site", []byte(part), part == "he")
			disk.InjectErrors(func(memfs.Operation) error { return syscall.EIO })
			require.Error(t, s.WriteFiles(testStart))
			disk.InjectErrors(nil)
			require.NoError(t, s.WriteFiles(testStart))
		}
		s.Append(buildBatches(0, 1), testStart)
		require.True(t, s.Archive("site", source.UndecodedFrames{Frames: []byte("undecoded")}))
		s.UpdateHeldFile("site", nil, true)
		disk.InjectErrors(func(memfs.Operation) error {
			if operationCount--; operationCount < 0 {
				return syscall.EIO
			}
			return nil
		})
		isComplete := s.WriteFiles(testStart) == nil

		restarted := openSpool(t, disk.Clone(), 1<<20, 1<<20)
		held, err := restarted.ReadHeldFile("site")
		require.NoError(t, err)
		if held != nil {
			require.True(t, string(held) == "held" && !isComplete)
			continue
		}
		times, err := loadTimes(t, restarted, restarted.TakeNewSegments()...)
		require.NoError(t, err)
		require.Len(t, times, 1)
		require.EqualValues(t, len("undecoded"), restarted.archive.fileBytes)
	}
}

func TestArchive(t *testing.T) {
	disk := memfs.New()
	s := openSpool(t, disk, 1<<20, 100*archiveShareDivisor)
	frames := source.UndecodedFrames{Before: []byte("A"), Frames: bytes.Repeat([]byte("0"), 40)}
	for _, expected := range []bool{true, true, false} {
		require.Equal(t, expected, s.Archive("site", frames))
		require.NoError(t, s.WriteFiles(testStart))
	}
	name := formatFileName(0, undecodedSuffix)
	require.EqualValues(t, 80, getFileSize(s.options.Directory, name))

	require.NoError(t, errors.Join(s.options.Directory.Remove(name), s.SyncFiles(testStart)))
	require.True(t, s.Archive("site", frames), "the operator has removed the file")
	require.NoError(t, s.Close(testStart))
	disk.Crash(rand.New(rand.NewPCG(1, 2)))
	s = openSpool(t, disk, 1, 1)
	require.Equal(t, []string{formatFileName(0, beforeSuffix), formatFileName(1, beforeSuffix), formatFileName(1, undecodedSuffix)}, listFiles(t, s))
	require.EqualValues(t, 42, s.archive.fileBytes)
}

func TestFixturesDecode(t *testing.T) {
	for fixture, names := range map[string][]string{
		"version1.spool":   {formatFileName(0, legacySegmentSuffix), formatFileName(0, legacyOpenSuffix)},
		"version2.segment": {formatFileName(0, segmentSuffix), formatFileName(1, openSuffix)},
	} {
		content, err := os.ReadFile("testdata/" + fixture)
		require.NoError(t, err)
		disk := memfs.New()
		for directory := openSpool(t, disk, 1, 1).options.Directory; len(names) > 0; names = names[1:] {
			require.NoError(t, vfs.Publish(directory, names[0], content))
		}
		s := openSpool(t, disk.Clone(), 1, 1)
		segments := s.TakeNewSegments()
		require.Len(t, segments, 2)
		for _, segment := range segments {
			loaded, err := s.Load(segment, 0)
			require.NoError(t, err)
			require.False(t, loaded.Batches[0].Run.IsZero())
			decoder, err := c37118source.NewDecoder(loaded.Batches[0].Schema)
			require.NoError(t, err)
			times, values, err := decoder.AppendFrames(nil, nil, loaded.Batches[0])
			require.NoError(t, err)
			require.Equal(t, []any{"site", "grid", []int64{testframes.GetTime(1)}, []float64{5, 1, 4, 0.5, 50.01, 0.02}},
				[]any{decoder.Device.Name, decoder.Device.Tags["owner"], times, values})
		}
	}
}

// The sender loads a file again after each refused write, which opens a run each time.
func TestLegacyFileSurvivesRepeatedLoads(t *testing.T) {
	content, err := os.ReadFile("testdata/version1.spool")
	require.NoError(t, err)
	disk := memfs.New()
	require.NoError(t, vfs.Publish(openSpool(t, disk, 1, 1).options.Directory, formatFileName(0, legacySegmentSuffix), content))
	s := openSpool(t, disk.Clone(), 1, 1)
	segment := s.TakeNewSegments()[0]
	for range 2 * source.MaxRunsPerSecond {
		loaded, err := s.Load(segment, 0)
		require.NoError(t, err)
		require.Len(t, loaded.Batches, 1)
	}
	require.Zero(t, s.GetUsage().CorruptFileCount)
}

// FuzzRecord checks that a record with a correct checksum is rejected or has whole frames.
func FuzzRecord(f *testing.F) {
	encoded := appendRecord(nil, map[batchKey]int{}, buildBatches(0, 10))
	f.Add(encoded[lengthBytes : len(encoded)-wire.ChecksumBytes])
	f.Fuzz(func(t *testing.T, content []byte) {
		content = wire.AppendChecksum(slices.Clone(content), 0)
		records, _ := decodeRecords(append(binary.LittleEndian.AppendUint32(nil, uint32(len(content))), content...))
		legacy, _ := (&legacyDecoder{map[source.Schema]*source.RunAssigner{}}).decodeFile(content, testStart)
		for _, batch := range slices.Concat(append(records, legacy...)...) {
			var actualBytes int
			for _, frame := range batch.AllFrames() {
				actualBytes += source.TimeBytes + len(frame)
			}
			require.Len(t, batch.Frames, actualBytes)
		}
	})
}

func TestUndecodedFramesStayWithinTheMemoryLimitWhileTheDiskIsFull(t *testing.T) {
	const memoryBytes = 1 << 20
	disk := memfs.New()
	s := openSpool(t, disk, memoryBytes, 1<<30)
	disk.SetCapacity(0)
	undecoded, queuedBytes := source.UndecodedFrames{Frames: make([]byte, 1<<10), FrameCount: 1}, 0
	for ; s.Archive("site", undecoded); queuedBytes += len(undecoded.Frames) {
		require.Error(t, s.WriteFiles(testStart))
		require.Less(t, queuedBytes, memoryBytes)
	}
	disk.SetCapacity(1 << 30)
	require.NoError(t, s.WriteFiles(testStart))
	require.True(t, s.Archive("site", undecoded))
}

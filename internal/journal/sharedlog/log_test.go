package sharedlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// openLog follows a power loss, and returns the journal IDs of the entries: by file name, and then in the order of their restoration.
func openLog(t *testing.T, disk *memfs.Disk, fileBytes int64) (log *Log, ids []uint64) {
	t.Helper()
	random := rand.New(rand.NewPCG(uint64(disk.OperationCount()), 0))
	disk.Crash(random)
	directory, err := disk.Open()
	idsByFile := map[string][]uint64{}
	if err == nil {
		var mutex sync.Mutex
		config := Config{FileBytes: fileBytes, MaxSpareBytes: 1 << 20, Random: random, Scheduler: task.System}
		log, err = Open(directory, config, func(message *pb.ReplicationEntry, entry Entry) bool {
			mutex.Lock()
			defer mutex.Unlock()
			idsByFile[entry.file.name] = append(idsByFile[entry.file.name], message.Journal)
			return true
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.Sorted(maps.Keys(idsByFile)) {
		ids = append(ids, idsByFile[name]...)
	}
	return log, ids
}

func appendIDs(t *testing.T, log *Log, ids ...uint64) []Entry {
	t.Helper()
	var messages []*pb.ReplicationEntry
	for _, id := range ids {
		messages = append(messages, &pb.ReplicationEntry{Journal: id})
	}
	entries, err := log.Append(messages)
	if err != nil {
		t.Fatal(err)
	}
	return entries
}

func TestReusedFileShowsNoEntryOfItsEarlierUse(t *testing.T) {
	disk := memfs.New()
	log, _ := openLog(t, disk, 1)
	released := appendIDs(t, log, 1, 2, 3)
	appendIDs(t, log, 4)
	log.Release(released...)
	if reused := appendIDs(t, log, 6, 5); reused[0].file != released[0].file {
		t.Fatalf("appended to %s, expected the released file %s", reused[0].file.name, released[0].file.name)
	}
	if _, actual := openLog(t, disk, 1); !slices.Equal(actual, []uint64{6, 5, 4}) {
		t.Fatalf("ids=%v, expected [6 5 4]", actual)
	}
}

func TestTrimDeletesOnlyFilesThatStayWithoutLiveEntries(t *testing.T) {
	disk := memfs.New()
	log, _ := openLog(t, disk, 1)
	partlyLive := appendIDs(t, log, 1, 2)
	log.Release(partlyLive[0], appendIDs(t, log, 3)[0])
	// The clock steps backward after the first call.
	offsets := []time.Duration{time.Hour, 0, spareLifetime}
	for position, expected := range []int64{log.SizeBytes(), log.SizeBytes(), partlyLive[0].file.size} {
		if err := log.Trim(time.Unix(1, 0).Add(offsets[position]), 0); err != nil || disk.UsedBytes() != expected {
			t.Fatalf("call %d left %d bytes with err=%v, expected %d", position, disk.UsedBytes(), err, expected)
		}
	}
}

func TestOpenAfterAFailedSyncRestoresOnlyWhatTheDiskHas(t *testing.T) {
	disk := memfs.New()
	log, _ := openLog(t, disk, 1<<20)
	appendIDs(t, log, 1)
	disk.FailOperation(disk.OperationCount()+2, syscall.EIO) // The operation after the write.
	_, err := log.Append([]*pb.ReplicationEntry{{Journal: 2}})
	require.ErrorIs(t, err, syscall.EIO)
	disk.FailWriteback()

	var restoredIDs []uint64
	_, err = Open(log.directory, log.config, func(message *pb.ReplicationEntry, _ Entry) bool {
		restoredIDs = append(restoredIDs, message.Journal)
		return true
	})
	require.NoError(t, err)
	_, durableIDs := openLog(t, disk, 1<<20)
	require.Equal(t, durableIDs, restoredIDs)
}

func encodeFile(ids ...uint64) []byte {
	const salt = 0x0123456789abcdef
	file := appendFileHeader(nil, salt)
	for _, id := range ids {
		file = appendEntry(file, salt, &pb.ReplicationEntry{Journal: id})
	}
	return file
}

func TestFlippedBitLosesOnlyItsOwnEntry(t *testing.T) {
	file := encodeFile(1, 2, 3)
	intact, _ := scanEntries(slices.Clone(file))
	entryBytes := (len(file) - fileHeaderBytes) / len(intact)
	for bit := range 8 * len(file) {
		var expected [][]byte
		if offset := bit/8 - fileHeaderBytes; offset >= 0 {
			expected = slices.Delete(slices.Clone(intact), offset/entryBytes, offset/entryBytes+1)
		}
		damaged := slices.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual, err := scanEntries(damaged); err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("bit=%d gives payloads=%x err=%v, expected %x", bit, actual, err, expected)
		}
	}
}

func TestOtherFormatVersionIsAnError(t *testing.T) {
	file := encodeFile(1)
	file[4]++
	binary.LittleEndian.PutUint32(file[16:], crc32.Checksum(file[:16], castagnoli))
	if payloads, err := scanEntries(file); err == nil {
		t.Fatalf("payloads=%x, expected an error", payloads)
	}
}

// FuzzScanEntries puts arbitrary bytes between two intact entries.
func FuzzScanEntries(f *testing.F) {
	f.Add([]byte{})
	f.Add(encodeFile(9)[fileHeaderBytes:])
	f.Add(encodeFile(9))
	f.Fuzz(func(t *testing.T, damage []byte) {
		_, _ = scanEntries(damage)
		first, last := encodeFile(1), encodeFile(2)[fileHeaderBytes:]
		payloads, err := scanEntries(slices.Concat(first, damage, make([]byte, entryHeaderBytes), last))
		if err != nil || len(payloads) < 2 || !bytes.HasSuffix(first, payloads[0]) || !bytes.HasSuffix(last, payloads[len(payloads)-1]) {
			t.Fatalf("payloads=%x err=%v, expected both intact entries", payloads, err)
		}
	})
}

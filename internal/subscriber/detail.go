package subscriber

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/stamp"
)

// cursorDetail is the progress of the ranges that are ahead of the others. It is immutable.
type cursorDetail struct {
	runs     []rangeRun
	catchUps map[uint32]*catchUp // By the index of the range.
	// latest is the highest of all stamps.
	latest  stamp.Stamp
	encoded []byte
}

// rangeRun gives a stamp, which can be zero, to the ranges from firstIndex up to the next run.
type rangeRun struct {
	firstIndex uint32
	after      stamp.Stamp
}

// buildDetail takes a position for each of ranges, and omits what base implies.
func buildDetail(ranges []*rangeState, positions []position, base stamp.Stamp) *cursorDetail {
	detail := &cursorDetail{catchUps: map[uint32]*catchUp{}}
	var previous stamp.Stamp
	for offset, next := range positions {
		next = next.advance(base)
		if next.catchUp != nil {
			detail.catchUps[ranges[offset].index] = next.catchUp
		}
		if next.after == base {
			next.after = stamp.Stamp{}
		}
		if next.after != previous {
			detail.runs = append(detail.runs, rangeRun{ranges[offset].index, next.after})
			previous = next.after
		}
	}
	detail.encode()
	return detail
}

func (d *cursorDetail) getPosition(rangeIndex uint32) position {
	result := position{catchUp: d.catchUps[rangeIndex]}
	if count := sort.Search(len(d.runs), func(index int) bool { return d.runs[index].firstIndex > rangeIndex }); count > 0 {
		result.after = d.runs[count-1].after
	}
	return result
}

// encode sets encoded and latest. A run is one number, from its distance to the previous run and the index of its stamp.
func (d *cursorDetail) encode() {
	var stamps []stamp.Stamp
	for _, run := range d.runs {
		if !slices.Contains(stamps, run.after) {
			stamps = append(stamps, run.after)
		}
	}
	buffer := binary.AppendUvarint(nil, uint64(len(stamps)))
	for _, value := range stamps {
		buffer = appendStamp(buffer, value)
		d.latest = stamp.Max(d.latest, value)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(d.runs)))
	var previousIndex uint32
	for _, run := range d.runs {
		buffer = binary.AppendUvarint(buffer, uint64(run.firstIndex-previousIndex)*uint64(len(stamps))+uint64(slices.Index(stamps, run.after)))
		previousIndex = run.firstIndex
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(d.catchUps)))
	for _, index := range slices.Sorted(maps.Keys(d.catchUps)) {
		progress := d.catchUps[index]
		buffer = binary.AppendUvarint(buffer, uint64(index))
		buffer = appendStamp(buffer, progress.stamp)
		buffer = append(buffer, progress.id[:]...)
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(progress.time))
		d.latest = stamp.Max(d.latest, progress.stamp)
	}
	d.encoded = buffer
}

func readDetail(decoder *wire.Decoder) *cursorDetail {
	const minStampBytes, minCatchUpBytes = 9, 34
	stamps := make([]stamp.Stamp, decoder.ReadCount(minStampBytes))
	for index := range stamps {
		stamps[index] = readStamp(decoder)
	}
	detail := &cursorDetail{runs: make([]rangeRun, decoder.ReadCount(1)), catchUps: map[uint32]*catchUp{}}
	if len(detail.runs) > 0 && len(stamps) == 0 {
		decoder.Failf("%d runs have no stamp", len(detail.runs))
		return nil
	}
	var firstIndex uint32
	for index := range detail.runs {
		number := decoder.ReadUvarint()
		firstIndex += uint32(number / uint64(len(stamps)))
		detail.runs[index] = rangeRun{firstIndex, stamps[number%uint64(len(stamps))]}
	}
	for range decoder.ReadCount(minCatchUpBytes) {
		index := uint32(decoder.ReadBounded(math.MaxInt32))
		detail.catchUps[index] = &catchUp{stamp: readStamp(decoder), id: decoder.ReadID(), time: int64(decoder.ReadUint64())}
	}
	detail.encode()
	return detail
}

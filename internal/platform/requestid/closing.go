package requestid

import (
	"encoding/binary"

	"github.com/phasordb/phasordb/series"
)

// closingPrefix starts the IDs of the streams by which a request addresses each range. It has no valid version of a UUID.
const closingPrefix = "closed\x00reqst"

// IsClosingID reports whether id can be a result of ListClosingIDs.
func IsClosingID(id series.StreamID) bool { return string(id[:len(closingPrefix)]) == closingPrefix }

// ListClosingIDs returns an ID in each range.
func ListClosingIDs(rangeCount int) []series.StreamID {
	ids := make([]series.StreamID, rangeCount)
	var id series.StreamID
	copy(id[:], closingPrefix)
	for counter, missingCount := uint32(0), rangeCount; missingCount > 0; counter++ {
		binary.BigEndian.PutUint32(id[len(closingPrefix):], counter)
		if index := series.RangeOf(id, rangeCount); !IsClosingID(ids[index]) {
			ids[index] = id
			missingCount--
		}
	}
	return ids
}

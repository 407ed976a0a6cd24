package subscriber

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const cursorVersion = 1

func formatCursor(clusterID uint64, position stamp.Stamp) string {
	encoded := binary.LittleEndian.AppendUint64([]byte{cursorVersion}, clusterID)
	encoded = binary.AppendUvarint(encoded, position.EpochSum)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(position.Time))
	return base64.RawURLEncoding.EncodeToString(wire.AppendChecksum(encoded, 0))
}

// ParseCursor returns the stamp up to which the holder of cursor has all changes.
func ParseCursor(clusterID uint64, cursor string) (stamp.Stamp, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	decoder := wire.NewCheckedDecoder(encoded, cursorVersion)
	actualClusterID := decoder.ReadUint64()
	position := stamp.Stamp{EpochSum: decoder.ReadUvarint(), Time: int64(decoder.ReadUint64())}
	if err != nil || decoder.Finish() != nil || position.IsZero() {
		return position, series.Errorf(series.CodeInvalid, "cursor %.64q is not one that a subscription returned", cursor)
	}
	if actualClusterID != clusterID {
		return position, series.Errorf(series.CodeInvalid,
			"the cursor belongs to cluster %016x, expected %016x", actualClusterID, clusterID)
	}
	return position, nil
}

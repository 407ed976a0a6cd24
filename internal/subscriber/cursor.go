package subscriber

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const cursorVersion = 1

// Cursor says up to which stamp its holder has the changes of each key.
type Cursor struct {
	// Stamp applies to all keys.
	Stamp stamp.Stamp
	// detail, if not nil, has later stamps for some of them.
	detail *cursorDetail
}

// advance returns the cursor of a holder that also has all changes up to a stamp.
func (c Cursor) advance(after stamp.Stamp) Cursor {
	c.Stamp = stamp.Max(c.Stamp, after)
	if c.detail != nil && !c.Stamp.Before(c.detail.latest) {
		c.detail = nil
	}
	return c
}

func (c Cursor) getPosition(rangeIndex uint32) position {
	if c.detail == nil {
		return position{after: c.Stamp}
	}
	return c.detail.getPosition(rangeIndex).advance(c.Stamp)
}

// GetStamp returns the stamp up to which the holder has the changes of one time of a stream.
func (c Cursor) GetStamp(rangeIndex uint32, id series.StreamID, time int64) stamp.Stamp {
	reached := c.getPosition(rangeIndex)
	if reached.catchUp != nil && reached.catchUp.includesKey(id, time) {
		return reached.catchUp.stamp
	}
	return reached.after
}

func formatCursor(clusterID uint64, cursor Cursor) string {
	encoded := binary.LittleEndian.AppendUint64([]byte{cursorVersion}, clusterID)
	encoded = appendStamp(encoded, cursor.Stamp)
	if cursor.detail != nil {
		encoded = append(encoded, cursor.detail.encoded...)
	}
	return base64.RawURLEncoding.EncodeToString(wire.AppendChecksum(encoded, 0))
}

// ParseCursor parses the text that a subscription to the cluster has returned.
func ParseCursor(clusterID uint64, text string) (Cursor, error) {
	cursor, actualClusterID, err := decodeCursor(text)
	if err == nil && actualClusterID != clusterID {
		return Cursor{}, series.Errorf(series.CodeInvalid,
			"the cursor belongs to cluster %016x, expected %016x", actualClusterID, clusterID)
	}
	return cursor, err
}

func decodeCursor(text string) (_ Cursor, clusterID uint64, _ error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	decoder := wire.NewCheckedDecoder(encoded, cursorVersion)
	clusterID = decoder.ReadUint64()
	cursor := Cursor{Stamp: readStamp(decoder)}
	if decoder.HasMore() && len(text) <= maxCursorLength {
		cursor.detail = readDetail(decoder)
	}
	if err != nil || decoder.Finish() != nil || cursor.Stamp.IsZero() {
		return Cursor{}, 0, series.Errorf(series.CodeInvalid, "cursor %.64q is not one that a subscription returned", text)
	}
	return cursor, clusterID, nil
}

// HasReached reports whether text and targetText are cursors of one cluster, and text has reached the latest stamp of targetText for all keys.
func HasReached(text, targetText string) bool {
	cursor, clusterID, err := decodeCursor(text)
	target, targetClusterID, targetError := decodeCursor(targetText)
	if target.detail != nil {
		target.Stamp = stamp.Max(target.Stamp, target.detail.latest)
	}
	return err == nil && targetError == nil && clusterID == targetClusterID && !cursor.Stamp.Before(target.Stamp)
}

func appendStamp(buffer []byte, value stamp.Stamp) []byte {
	buffer = binary.AppendUvarint(buffer, value.EpochSum)
	return binary.LittleEndian.AppendUint64(buffer, uint64(value.Time))
}

func readStamp(decoder *wire.Decoder) stamp.Stamp {
	return stamp.Stamp{EpochSum: decoder.ReadUvarint(), Time: int64(decoder.ReadUint64())}
}
